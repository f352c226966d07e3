// Point-in-time restores from a backup and an archive that was written under load and faults.
import assert from 'node:assert/strict';
import { cp, mkdtemp, readFile, readdir, rm, writeFile } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { FakeClock } from '../harness/fake_clock.js';
import { reservePorts } from '../harness/ports.js';
import { runProcess, startProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';

const namespace = 'ravelo.shipments';

/** A cluster with an archiver and a backup of its one empty collection. */
async function startArchivedCluster(context, options) {
  const cluster = await startCluster({ shards: 2, routers: 1, ...options });
  const root = await mkdtemp(path.join(os.tmpdir(), 'waybill-archive-'));
  const ports = await reservePorts(1);
  const client = await cluster.connect();
  const run = (...argumentList) => runProcess(waybillBinary, argumentList);
  let archiver;
  let outputCount = 0;
  const fixture = {
    cluster,
    client,
    archive: path.join(root, 'archive'),
    shipments: await createShardedCollection(client, namespace, { depot: 1 }, [{ depot: 4 }]),
    startArchiver() {
      archiver = startProcess(waybillBinary, [
        ...['archive', '--directory', cluster.directory, '--output', fixture.archive],
        ...['--metrics-address', `127.0.0.1:${ports.basePort}`],
      ]);
    },
    async killArchiver() {
      archiver.child.kill('SIGKILL');
      await archiver.result;
    },
    async readMetric(name) {
      const text = await fetch(`http://127.0.0.1:${ports.basePort}/metrics`).then(
        (reply) => reply.text(),
        () => '',
      );
      return [...text.matchAll(new RegExp(`^${name}\\S* (.*)`, 'gm'))].map((match) =>
        Number(match[1]),
      );
    },
    /** Waits until the archive holds every write that has been acknowledged. */
    async waitForArchive() {
      const { operationTime } = await client.db('admin').command({ ping: 1 });
      await waitUntil('the archive has caught up', async () => {
        const times = await fixture.readMetric('waybill_archive_complete_timestamp_seconds');
        return times.length >= 3 && times.every((time) => !(time <= operationTime.t));
      });
    },
    listArchive: (archive = fixture.archive) =>
      run('roll-forward', '--input', `${root}/base`, '--archive', archive),
    /** Returns the directory of the new backup. */
    async rollForward(argumentList, archive = fixture.archive) {
      const output = `${root}/rolled${outputCount++}`;
      await run(
        'roll-forward',
        '--input',
        `${root}/base`,
        '--archive',
        archive,
        '--output',
        output,
        ...argumentList,
      );
      return output;
    },
    restore: (input, ...argumentList) =>
      run('restore', '--input', input, '--directory', cluster.directory, ...argumentList),
    takeBackup: () => run('backup', '--directory', cluster.directory, '--output', `${root}/base`),
  };
  fixture.startArchiver();
  context.after(async () => {
    await fixture.killArchiver();
    ports.release();
    await cluster.destroy();
    await rm(root, { recursive: true });
  });
  return fixture;
}

const findAll = (collection) => collection.find().sort({ _id: 1 }).toArray();
const formatTime = (timestamp) => `${timestamp.t}:${timestamp.i}`;

test('a collection that is dropped under load comes back with every acknowledged write', async (context) => {
  const fixture = await startArchivedCluster(context);
  const { cluster, client, shipments } = fixture;
  const keyCount = 8;
  // Large documents are logged as patches.
  await shipments.insertMany(
    Array.from({ length: keyCount }, (_, _id) => ({
      _id,
      depot: _id,
      scans: [],
      note: 'x'.repeat(_id % 2 ? 200_000 : 10),
    })),
  );
  const acknowledgedCounts = [0, 0, 0, 0];
  // Each writer appends to one document after another in a causal session, until the drop.
  const writers = acknowledgedCounts.map((_, writer) =>
    client.withSession(async (session) => {
      for (let sequence = 0; ; sequence++) {
        const _id = (writer + 3 * sequence) % keyCount;
        const update = { $push: { scans: [writer, sequence] } };
        const result = await shipments
          .updateOne({ _id, depot: _id }, update, { session })
          .catch((error) => assert.equal(error.code, 175));
        if (!result?.matchedCount) return;
        acknowledgedCounts[writer]++;
      }
    }),
  );
  const waitForWrites = () => {
    const goal = acknowledgedCounts[0] + 20;
    return waitUntil('writes continue', () => acknowledgedCounts[0] >= goal);
  };
  /** Returns how many of each writer's scans a restore holds, which must be its first ones. */
  const countScans = async (name) => {
    const scans = (await findAll(client.db('ravelo').collection(name))).flatMap(
      (document) => document.scans,
    );
    return acknowledgedCounts.map((_, writer) => {
      const sequences = scans.filter((scan) => scan[0] === writer).map((scan) => scan[1]);
      assert.deepEqual(
        sequences.toSorted((a, b) => a - b),
        [...sequences.keys()],
      );
      return sequences.length;
    });
  };

  await fixture.takeBackup();
  await shipments.createIndex({ status: 1 });
  for (const range of await listRanges(client, namespace)) {
    await moveRange(client, namespace, range, range.shard === 'shard0' ? 'shard1' : 'shard0');
    await waitForWrites();
  }
  const earlierCounts = [...acknowledgedCounts];
  await waitForWrites();
  const middleTime = (await client.db('admin').command({ ping: 1 })).operationTime;
  await fixture.killArchiver();
  await cluster.killNodes(await cluster.waitForPrimary('shard0'));
  await waitForWrites();
  fixture.startArchiver();
  await shipments.drop();
  await Promise.all(writers);
  await fixture.waitForArchive();

  const [, dropTime] = (await fixture.listArchive()).match(
    /ravelo.shipments was dropped at .* \((.*)\)/,
  );
  await fixture.restore(await fixture.rollForward(['--before', dropTime]));
  for (const [writer, count] of (await countScans('shipments')).entries()) {
    assert.ok([0, 1].includes(count - acknowledgedCounts[writer]), `writer ${writer} has ${count}`);
  }
  assert.ok(await shipments.indexExists('status_1'));

  const middle = await fixture.rollForward([
    '--before',
    formatTime(middleTime),
    '--collection',
    namespace,
  ]);
  await fixture.restore(middle, '--collection', namespace, '--as', 'ravelo.middle');
  for (const [writer, count] of (await countScans('middle')).entries()) {
    assert.ok(count >= earlierCounts[writer] && count < acknowledgedCounts[writer]);
  }
});

test('follows a creation, a re-keying and deletes, and stops before a mistaken update', async (context) => {
  const fixture = await startArchivedCluster(context);
  const { client } = fixture;
  await fixture.takeBackup();
  const pallets = client.db('ravelo').collection('pallets');
  await pallets.insertMany(Array.from({ length: 50 }, (_, _id) => ({ _id, depot: 0 })));
  await pallets.updateMany({ _id: { $gte: 20 } }, { $set: { depot: 1 } });
  await client.db('admin').command({ shardCollection: 'ravelo.pallets', key: { depot: 1 } });
  await pallets.insertOne({ _id: 100, depot: 2 });
  await pallets.deleteMany({ _id: { $gte: 40 } });
  await pallets.updateMany({ depot: 1 }, { $set: { status: 'loaded' } });
  const findPallets = (collection) => collection.find().sort({ depot: 1, _id: 1 }).toArray();
  const expected = await findPallets(pallets);
  const stream = pallets.watch();
  await stream.tryNext();
  await pallets.updateMany({}, { $set: { status: 'lost' } });
  const { clusterTime } = await stream.next();
  await stream.close();
  await fixture.waitForArchive();

  const backup = await fixture.rollForward(['--before', formatTime(clusterTime)]);
  await fixture.restore(backup, '--collection', 'ravelo.pallets', '--as', 'ravelo.copy');
  assert.deepEqual(await findPallets(client.db('ravelo').collection('copy')), expected);
  await assert.rejects(fixture.rollForward(['--before', '2001-01-01T00:00:00Z']), /later than/);
  await assert.rejects(
    fixture.rollForward(['--before', '2099-01-01T00:00:00Z']),
    /lacks the changes/,
  );
  await assert.rejects(fixture.rollForward(['--before', 'yesterday']), /expected whole seconds/);
});

test('a rename keeps apart the documents of different shards that have one _id', async (context) => {
  const fixture = await startArchivedCluster(context);
  const { client, shipments } = fixture;
  await fixture.takeBackup();
  await shipments.insertMany([1, 5].map((depot) => ({ _id: 1, depot })));
  await shipments.insertMany([1, 5].map((depot) => ({ _id: 2, depot })));
  await shipments.deleteOne({ _id: 2, depot: 5 });
  await shipments.rename('archived');
  await fixture.waitForArchive();

  const names = ['--collection', 'ravelo.archived', '--as', 'ravelo.copy'];
  await fixture.restore(await fixture.rollForward([]), ...names);
  const copy = client.db('ravelo').collection('copy');
  assert.deepEqual(await copy.find().sort({ depot: 1, _id: 1 }).toArray(), [
    { _id: 1, depot: 1 },
    { _id: 2, depot: 1 },
    { _id: 1, depot: 5 },
  ]);
});

test('a destroyed shard is restored while the other keeps its later writes', async (context) => {
  const fixture = await startArchivedCluster(context);
  const { cluster, client, shipments } = fixture;
  await fixture.takeBackup();
  await shipments.insertMany(Array.from({ length: 80 }, (_, _id) => ({ _id, depot: _id % 8 })));
  await shipments.deleteMany({ _id: { $lt: 8 } });
  await fixture.waitForArchive();
  const expected = await findAll(shipments);

  const [lostRange] = await listRanges(client, namespace);
  const members = await cluster.getMembers(lostRange.shard);
  await cluster.killNodes(...members);
  for (const member of members) await rm(member.data_directory, { recursive: true });
  await cluster.removeMarkers(...members);
  expected.push({ _id: 100, depot: 7 });
  await shipments.insertOne({ _id: 100, depot: 7 });
  for (const member of members) await cluster.startNode(member);
  await cluster.runCommand('reset-shard', lostRange.shard, '--yes');

  await waitUntil('the other sets are archived beyond the loss', async () =>
    (await fixture.listArchive()).includes(`lacks any later write to ${lostRange.shard}`),
  );
  await fixture.restore(await fixture.rollForward([]), '--shard', lostRange.shard);
  assert.deepEqual(await findAll(shipments), expected);
});

test('a shard that was removed while the archiver was down is archived to its end', async (context) => {
  const fixture = await startArchivedCluster(context);
  const { cluster, client, shipments } = fixture;
  await fixture.takeBackup();
  await fixture.waitForArchive();
  await fixture.killArchiver();
  await waitUntil('shard1 is removed', async () => {
    const reply = await client
      .db('admin')
      .command({ removeShard: 'shard1' })
      .catch((error) => error);
    return reply.state === 'completed' || reply.code === 70;
  });
  await shipments.insertMany([{ depot: 0 }, { depot: 7 }]);
  const members = await cluster.getMembers('shard1');
  await cluster.killNodes(...members);
  fixture.startArchiver();
  for (const member of members) await cluster.startNode(member);
  await fixture.waitForArchive();

  await fixture.restore(
    await fixture.rollForward([]),
    '--collection',
    namespace,
    '--as',
    'ravelo.copy',
  );
  assert.deepEqual(await findAll(client.db('ravelo').collection('copy')), await findAll(shipments));
});

test('a gap or damage in the archive is an error, and a gap raises its metric', async (context) => {
  const fixture = await startArchivedCluster(context, { settings: { log_window_bytes: 8 << 20 } });
  const { shipments } = fixture;
  await fixture.takeBackup();
  await fixture.waitForArchive();
  const fileName = (await readdir(fixture.archive, { recursive: true }))
    .sort()
    .findLast((name) => /^shard0.*changes$/.test(name));
  // The frame that starts here is later than the backup, so a roll-forward needs it.
  const frameOffset = (await readFile(path.join(fixture.archive, fileName))).length;
  await shipments.insertOne({ _id: 0, depot: 0 });
  await fixture.waitForArchive();
  await shipments.insertOne({ _id: 1, depot: 0 });
  await fixture.waitForArchive();
  await fixture.killArchiver();

  const damaged = `${fixture.archive}-damaged`;
  await cp(fixture.archive, damaged, { recursive: true });
  const bytes = await readFile(path.join(damaged, fileName));
  bytes[frameOffset + 20] ^= 1;
  await writeFile(path.join(damaged, fileName), bytes);
  await assert.rejects(fixture.rollForward([], damaged), /is damaged/);

  const { operationTime } = await fixture.client.db('admin').command({ ping: 1 });
  await waitUntil('every log is trimmed', async () => {
    await shipments.insertMany(
      Array.from({ length: 100 }, () => ({ depot: 0, note: 'x'.repeat(50_000) })),
    );
    const stream = shipments.watch([], { startAtOperationTime: operationTime });
    return stream.tryNext().then(
      () => stream.close(),
      (error) => error.code === 286,
    );
  });
  fixture.startArchiver();
  await fixture.waitForArchive();
  assert.ok((await fixture.readMetric('waybill_archive_gap_timestamp_seconds')).some(Boolean));
  await assert.rejects(fixture.rollForward([]), /has a gap/);
});

test('pruning deletes the hours before a backup, which still rolls forward', async (context) => {
  const fixture = await startArchivedCluster(context);
  const { cluster, shipments } = fixture;
  await fixture.waitForArchive();
  const oldBackup = path.join(path.dirname(fixture.archive), 'old');
  await runProcess(waybillBinary, [
    'backup',
    '--directory',
    cluster.directory,
    '--output',
    oldBackup,
  ]);
  await shipments.insertOne({ _id: 1, depot: 1 });
  await fixture.waitForArchive();
  const hourSeconds = 3600;
  const clock = new FakeClock(cluster, 'cluster', 3 * hourSeconds);
  await clock.restartNodes(...(await cluster.getNodes()));
  await waitUntil('the archive has passed two hours', async () => {
    const times = await fixture.readMetric('waybill_archive_complete_timestamp_seconds');
    return times.every((time) => time > Date.now() / 1000 + 2 * hourSeconds);
  });
  await shipments.insertOne({ _id: 2, depot: 5 });
  await fixture.waitForArchive();
  await fixture.takeBackup();
  await shipments.insertOne({ _id: 3, depot: 5 });
  await fixture.waitForArchive();

  const base = path.join(path.dirname(fixture.archive), 'base');
  const output = await runProcess(waybillBinary, [
    ...['prune-archive', '--archive', fixture.archive, '--oldest-backup', base],
  ]);
  assert.match(output, /^Deleted [1-9]\d* files/);
  const backup = await fixture.rollForward(['--resume']);
  await fixture.restore(backup, '--collection', namespace, '--as', 'ravelo.copy');
  const copy = fixture.client.db('ravelo').collection('copy');
  assert.deepEqual(await findAll(copy), await findAll(shipments));
  await assert.rejects(
    runProcess(waybillBinary, [
      ...['roll-forward', '--input', oldBackup, '--archive', fixture.archive],
      ...['--output', `${oldBackup}-rolled`],
    ]),
    /lacks the changes/,
  );
});

test('a restore outlasts a killed primary, and the archive holds its documents', async (context) => {
  const fixture = await startArchivedCluster(context);
  const { cluster, client, shipments } = fixture;
  const documentCount = 12_000;
  const label = 'fragile '.repeat(250);
  await shipments.insertMany(
    Array.from({ length: documentCount }, (_, _id) => ({ _id, depot: _id % 8, label })),
  );
  await fixture.waitForArchive();
  await fixture.takeBackup();
  const database = client.db('ravelo');
  const base = path.join(path.dirname(fixture.archive), 'base');
  const restore = fixture.restore(base, '--collection', namespace, '--as', 'ravelo.first');
  await waitUntil('the restore has begun', () => database.collection('first').findOne());
  await cluster.killNodes(await cluster.waitForPrimary('shard0'));
  await restore;
  await fixture.waitForArchive();

  const backup = await fixture.rollForward(['--collection', 'ravelo.first']);
  await fixture.restore(backup, '--collection', 'ravelo.first', '--as', 'ravelo.second');
  const expected = await findAll(shipments);
  for (const name of ['first', 'second']) {
    assert.deepEqual(await findAll(database.collection(name)), expected);
    assert.equal(await database.collection(name).estimatedDocumentCount(), documentCount);
  }
});
