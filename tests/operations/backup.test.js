// A backup taken under load, migrations and a failover, and restores from it.
import assert from 'node:assert/strict';
import { cp, mkdtemp, readFile, readdir, rm, writeFile } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { after, before, describe, test } from 'node:test';
import { Cluster, startCluster } from '../harness/cluster.js';
import { runProcess, startProcess, waitUntil, waybillBinary } from '../harness/process.js';
import {
  createShardedCollection,
  listRanges,
  listShardNames,
  moveRange,
} from '../harness/sharding.js';

const namespace = 'tracking.shipments';
const depotCount = 12;
const writerCount = 8;

/** A cluster that `waybill restore` creates. */
class RestoredCluster extends Cluster {
  async start() {
    const output = await runProcess(waybillBinary, [
      ...['restore', '--input', this.options.input, '--directory', this.directory],
      ...['--shards', this.options.shards, '--routers', 1, '--base-port', this.basePort],
    ]);
    this.uri = output.trim().split('\n').at(-1);
  }
}

/** Inserts documents one after another, each on another depot, and counts the acknowledged. */
async function runWriter(client, writer, load) {
  const shipments = client.db('tracking').collection('shipments');
  const session = client.startSession();
  while (load.isRunning) {
    const sequence = load.acknowledgedCounts[writer];
    const depot = (writer + 5 * sequence) % depotCount;
    const shipment = { _id: `${writer}-${sequence}`, depot, writer, sequence };
    await shipments.insertOne({ ...shipment, padding: 'x'.repeat(500) }, { session });
    load.acknowledgedCounts[writer]++;
  }
  await session.endSession();
}

async function runMoves(client, load) {
  const shards = await listShardNames(client);
  for (let attempt = 0; load.isRunning; attempt++) {
    const range = (await listRanges(client, namespace))[attempt % depotCount];
    const recipient = shards[(shards.indexOf(range.shard) + 1) % shards.length];
    // The failover may abort a migration.
    await moveRange(client, namespace, range, recipient).then(
      () => load.moveCount++,
      () => {},
    );
  }
}

function findAll(client, name) {
  return client.db('tracking').collection(name).find().sort({ _id: 1 }).toArray();
}

describe('backup and restore', () => {
  let source, sourceClient, restored, restoredClient, workDirectory, backupDirectory;
  let countsAtStart, countsAtEnd;

  function runRestore(...argumentList) {
    return startProcess(waybillBinary, ['restore', ...argumentList]).result;
  }

  before(async () => {
    workDirectory = await mkdtemp(path.join(os.tmpdir(), 'waybill-backup-'));
    backupDirectory = path.join(workDirectory, 'backup');
    source = await startCluster({ shards: 3 });
    sourceClient = await source.connect();
    const middles = Array.from({ length: depotCount - 1 }, (_, index) => ({ depot: index + 1 }));
    const shipments = await createShardedCollection(sourceClient, namespace, { depot: 1 }, middles);
    await shipments.createIndex({ writer: 1, sequence: -1 }, { name: 'by_writer' });
    const database = sourceClient.db('tracking');
    await database
      .collection('depots')
      .insertMany([{ _id: 1, map: 'x'.repeat(3_000_000) }, { _id: 2 }]);
    await database.collection('depots').createIndex({ code: 1 }, { unique: true, sparse: true });
    await sourceClient
      .db('admin')
      .command({ shardCollection: 'tracking.scans', key: { _id: 'hashed' } });
    await database
      .collection('scans')
      .insertMany(Array.from({ length: 3000 }, (_, _id) => ({ _id })));
    await database.command({ createUser: 'clerk', pwd: 'secret', roles: ['read'] });

    const load = { isRunning: true, acknowledgedCounts: Array(writerCount).fill(0), moveCount: 0 };
    const activities = Promise.all([
      runMoves(sourceClient, load),
      ...load.acknowledgedCounts.map((_, writer) => runWriter(sourceClient, writer, load)),
    ]);
    try {
      await waitUntil(
        'the load runs',
        () => load.moveCount > 2 && Math.min(...load.acknowledgedCounts) > 100,
      );
      const primary = await source.waitForPrimary('shard0');
      countsAtStart = [...load.acknowledgedCounts];
      const backup = startProcess(waybillBinary, [
        'backup',
        '--directory',
        source.directory,
        '--output',
        backupDirectory,
      ]);
      await waitUntil('the members hold the cut', () => backup.output.stderr !== '');
      await source.killNodes(primary);
      const { exitCode, stderr } = await backup.result;
      assert.equal(exitCode, 0, stderr);
      countsAtEnd = [...load.acknowledgedCounts];
    } finally {
      load.isRunning = false;
      await activities;
    }
    restored = await new RestoredCluster({ shards: 2, input: backupDirectory }).create();
    restoredClient = await restored.connect();
  });

  after(async () => {
    await Promise.all([source?.destroy(), restored?.destroy()]);
    await rm(workDirectory, { recursive: true, force: true });
  });

  test("holds a gapless prefix of each session's writes, with all acknowledged before it", async () => {
    const shipments = await findAll(restoredClient, 'shipments');
    for (let writer = 0; writer < writerCount; writer++) {
      const sequences = shipments
        .filter((shipment) => shipment.writer === writer)
        .map((shipment) => shipment.sequence)
        .sort((left, right) => left - right);
      assert.deepEqual(sequences, [...sequences.keys()]);
      assert.ok(sequences.length >= countsAtStart[writer]);
      assert.ok(sequences.length <= countsAtEnd[writer] + 1);
    }
  });

  test("jobs that start together do not release each other's cut", async () => {
    const target = ['--directory', restored.directory];
    await Promise.all([
      runProcess(waybillBinary, ['compare-members', ...target]),
      ...['first', 'second'].map((name) =>
        runProcess(waybillBinary, [
          'backup',
          ...target,
          '--output',
          path.join(workDirectory, name),
        ]),
      ),
    ]);
  });

  test('restores shard keys, ranges, indexes, users and other collections', async () => {
    const describeCatalog = async (client) => ({
      keys: (
        await client.db('config').collection('collections').find().sort({ _id: 1 }).toArray()
      ).map(({ _id, key }) => ({ _id, key })),
      indexes: [
        await client.db('tracking').collection('shipments').indexes(),
        await client.db('tracking').collection('depots').indexes(),
      ],
      users: (await client.db('tracking').command({ usersInfo: 1 })).users,
      documents: [await findAll(client, 'depots'), await findAll(client, 'scans')],
    });
    assert.deepEqual(await describeCatalog(restoredClient), await describeCatalog(sourceClient));
    const ranges = await listRanges(restoredClient, namespace);
    assert.equal(new Set(ranges.map((range) => range.shard)).size, 2);
  });

  test('restores one dropped collection into the running cluster, but overwrites none', async () => {
    const restoreScans = (...extra) =>
      runRestore(
        '--input',
        backupDirectory,
        '--directory',
        source.directory,
        '--collection',
        'tracking.scans',
        ...extra,
      );
    const expected = await findAll(sourceClient, 'scans');
    assert.match((await restoreScans()).stderr, /tracking.scans exists/);
    assert.match((await restoreScans('--as', 'config.scans')).stderr, /reserved collection/);
    assert.equal((await restoreScans('--as', 'tracking.copy')).exitCode, 0);
    assert.deepEqual(await findAll(sourceClient, 'copy'), expected);

    await sourceClient.db('tracking').collection('scans').drop();
    assert.equal((await restoreScans()).exitCode, 0);
    assert.deepEqual(await findAll(sourceClient, 'scans'), expected);
  });

  test('refuses a backup in which any file is damaged or cut short', async () => {
    assert.equal((await runRestore('--input', backupDirectory, '--verify-only')).exitCode, 0);
    const damagedDirectory = path.join(workDirectory, 'damaged');
    await cp(backupDirectory, damagedDirectory, { recursive: true });
    for (const name of await readdir(backupDirectory)) {
      const bytes = await readFile(path.join(backupDirectory, name));
      if (bytes.length === 0) continue;
      const flipped = Buffer.from(bytes);
      flipped[bytes.length - 5] ^= 1;
      for (const content of [flipped, bytes.subarray(0, -1)]) {
        await writeFile(path.join(damagedDirectory, name), content);
        const { exitCode, stderr } = await runRestore('--input', damagedDirectory, '--verify-only');
        assert.equal(exitCode, 1);
        assert.ok(stderr.includes(`${name} is damaged`), stderr);
      }
      await writeFile(path.join(damagedDirectory, name), bytes);
    }
  });

  test('refuses an output directory that is not empty', async () => {
    await assert.rejects(
      runProcess(waybillBinary, [
        'backup',
        '--directory',
        source.directory,
        '--output',
        backupDirectory,
      ]),
      /is not empty/,
    );
  });
});
