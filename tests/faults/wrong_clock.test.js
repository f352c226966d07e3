// One wrong wall clock, on a member, a router or the host of a tool.
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { statSync } from 'node:fs';
import { readdir } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { BSON, Timestamp } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { FakeClock } from '../harness/fake_clock.js';
import { runProcess, waitUntil, waybillBinary } from '../harness/process.js';

const hour = 3600;
const day = 24 * hour;

async function startTestCluster(context, options) {
  const cluster = await startCluster({ shards: 1, settings: { ttl_interval_ms: 50 }, ...options });
  context.after(() => cluster.destroy());
  return cluster;
}

/** Allows for a loaded host; every wrong clock here is off by at least an hour. */
function assertCurrent(unixSeconds, description) {
  const error = unixSeconds - Date.now() / 1000;
  assert.ok(Math.abs(error) < 60, `${description} is off by ${error} s`);
}

async function assertClusterTimeIsCurrent(client) {
  const reply = await client.db('test').command({ insert: 'probes', documents: [{}] });
  assertCurrent(reply.$clusterTime.clusterTime.t, 'cluster time');
}

/** Returns once a TTL pass that began after the call has deleted a document. */
async function waitForExpiryPass(collection) {
  for (let count = 0; count < 2; count++) {
    const { insertedId } = await collection.insertOne({ time: new Date(0) });
    await waitUntil('TTL deletes it', async () => !(await collection.findOne({ _id: insertedId })));
  }
}

/** Gives every member of shard0 a clock of its own. Returns that of the primary. */
async function takePrimaryClock(cluster) {
  const clocks = new Map();
  for (const member of await cluster.getMembers('shard0')) {
    clocks.set(member.name, new FakeClock(cluster, member.name));
    await clocks.get(member.name).restartNodes(member);
  }
  return clocks.get((await cluster.waitForPrimary('shard0')).name);
}

async function createExpiringCollection(client) {
  const scans = client.db('test').collection('scans');
  await scans.createIndex({ time: 1 }, { expireAfterSeconds: day });
  await scans.insertMany(Array.from({ length: 1000 }, (_, _id) => ({ _id, time: new Date() })));
  return scans;
}

async function assertPrimaryKeepsTime(client, scans) {
  await waitForExpiryPass(scans);
  assert.equal(await scans.countDocuments(), 1000);
  const update = { $currentDate: { time: true } };
  const scan = await scans.findOneAndUpdate({ _id: 0 }, update, { returnDocument: 'after' });
  assertCurrent(scan.time / 1000, '$currentDate');
  await assertClusterTimeIsCurrent(client);
}

test("a jump of the primary's clock expires nothing and does not move cluster time", async (context) => {
  const cluster = await startTestCluster(context);
  const clock = await takePrimaryClock(cluster);
  const client = await cluster.connect();
  const scans = await createExpiringCollection(client);
  for (const offset of [2 * day, -2 * day, 0, 400 * day]) {
    clock.setOffset(offset);
    await assertPrimaryKeepsTime(client, scans);
  }
  const members = await cluster.getMembers('shard0');
  await waitUntil(
    'the member reports its clock',
    async () => (await cluster.sumMetric(members, 'waybill_clock_error_seconds')) > 399 * day,
  );
});

test('a member that starts with a wrong clock does no harm as primary', async (context) => {
  const cluster = await startTestCluster(context);
  const client = await cluster.connect();
  const scans = await createExpiringCollection(client);
  const [member, ...others] = await cluster.getMembers('shard0');
  await new FakeClock(cluster, member.name, 2 * day).restartNodes(member);
  const isPrimary = async () => (await cluster.waitForPrimary('shard0')).name === member.name;
  for (let attempt = 0; !(await isPrimary()); attempt++) {
    await cluster.stepDownPrimary('shard0');
    assert.ok(attempt < 50, `${member.name} never became primary`);
  }
  await assertPrimaryKeepsTime(client, scans);
  // The two clocks that remain disagree, so the agreed time is carried forward.
  await cluster.killNodes(others[0]);
  await assertPrimaryKeepsTime(client, scans);
});

for (const offset of [400 * day, -400 * day]) {
  test(`a router whose clock is off by ${offset / day} days uses the cluster's time`, async (context) => {
    const cluster = await startTestCluster(context);
    await new FakeClock(cluster, 'router', offset).restartNodes(await cluster.getRouter(0));
    const clients = [await cluster.connect({ router: 0 }), await cluster.connect({ router: 1 })];
    const scans = clients[0].db('test').collection('scans');
    await scans.insertOne({ stamp: new Timestamp({ t: 0, i: 0 }) }, { forceServerObjectId: true });
    const scan = await scans.aggregate([{ $set: { now: '$$NOW' } }]).next();
    assertCurrent(scan.now / 1000, '$$NOW');
    assertCurrent(scan.stamp.t, 'an empty timestamp');
    assertCurrent(scan._id.getTimestamp() / 1000, 'a generated _id');
    await assertClusterTimeIsCurrent(clients[0]);

    for (const [index, writer] of clients.entries()) {
      const session = writer.startSession();
      await writer.db('test').collection('scans').insertOne({ _id: index }, { session });
      const reply = await clients[1 - index].db('test').command(
        {
          find: 'scans',
          filter: { _id: index },
          readConcern: { afterClusterTime: session.operationTime },
        },
        { readPreference: 'secondary' },
      );
      assert.deepEqual(reply.cursor.firstBatch, [{ _id: index }]);
    }
  });
}

test('causal follower reads work while cluster time is 400 days ahead', async (context) => {
  const cluster = await startTestCluster(context);
  const writer = await cluster.connect({ router: 0 });
  // The config service would pass the time on if it created the collection later.
  await writer.db('test').createCollection('scans');
  // Data of b21c06d can be in this state after a single wrong clock.
  const clock = new FakeClock(cluster, 'shard0', 400 * day);
  await clock.restartNodes(...(await cluster.getMembers('shard0')));
  const afterClusterTime = await waitUntil('the time is ahead', async () => {
    const { operationTime } = await writer.db('test').command({ insert: 'scans', documents: [{}] });
    return operationTime.t > Date.now() / 1000 + 399 * day && operationTime;
  });
  clock.setOffset(0);
  const reply = await (
    await cluster.connect({ router: 1 })
  )
    .db('test')
    .command(
      { count: 'scans', readConcern: { afterClusterTime } },
      { readPreference: 'secondary' },
    );
  assert.ok(reply.n > 0);
});

function runBackup(cluster, name, env) {
  const output = path.join(cluster.directory, name);
  const command = ['backup', '--directory', cluster.directory, '--output', output];
  return runProcess(waybillBinary, command, { env }).then(() => output);
}

test('a backup from a host with a wrong clock does not move cluster time', async (context) => {
  const cluster = await startTestCluster(context);
  const client = await cluster.connect();
  await assertClusterTimeIsCurrent(client);
  await runBackup(cluster, 'backup', new FakeClock(cluster, 'tool', hour).env);
  await assertClusterTimeIsCurrent(client);
});

/** Returns the `_id` of every document in the backup that has a string there. */
async function readIdentifiers(directory) {
  const identifiers = new Set();
  for (const name of (await readdir(directory)).filter((name) => name.endsWith('.zst'))) {
    if (statSync(path.join(directory, name)).size === 0) continue;
    const bytes = execFileSync('zstd', ['-dcf', path.join(directory, name)], {
      maxBuffer: 2 ** 30,
    });
    for (let offset = 0; offset < bytes.length; offset += bytes.readInt32LE(offset)) {
      const { _id } = BSON.deserialize(bytes.subarray(offset, offset + bytes.readInt32LE(offset)));
      if (typeof _id === 'string') identifiers.add(_id);
    }
  }
  return identifiers;
}

test('a backup is a causal cut even while cluster time is an hour ahead', async (context) => {
  const cluster = await startTestCluster(context, { shards: 2 });
  // Each router talks to one shard only, so nothing but the session orders the two shards.
  const clients = [await cluster.connect({ router: 0 }), await cluster.connect({ router: 1 })];
  const databases = ['early', 'late'].map((name, index) => clients[index].db(name));
  const admin = clients[0].db('admin');
  await admin.command({ balancerStop: 1 });
  for (const [index, { databaseName }] of databases.entries()) {
    await admin.command({ enableSharding: databaseName, primaryShard: `shard${index}` });
  }
  // These are copied first.
  for (let index = 0; index < 32; index++) {
    await databases[0].collection(`filler${index}`).insertOne({ text: 'x'.repeat(2_000_000) });
  }
  const clock = new FakeClock(cluster, 'shard0', hour);
  await clock.restartNodes(...(await cluster.getMembers('shard0')));
  await waitUntil('the time is ahead', async () => {
    const reply = await clients[1].db('early').command({ insert: 'scans', documents: [{}] });
    return reply.operationTime.t > Date.now() / 1000 + hour / 2;
  });
  clock.setOffset(0);

  let isRunning = true;
  const runWriter = async (writer) => {
    const sessions = clients.map((client) => client.startSession());
    for (let sequence = 0; isRunning; sequence++) {
      const session = sessions[sequence % 2];
      const scans = databases[sequence % 2].collection('scans');
      await scans.insertOne({ _id: `${writer}-${sequence}` }, { session });
      sessions[1 - (sequence % 2)].advanceClusterTime(session.clusterTime);
    }
  };
  const writers = Promise.all([0, 1, 2, 3].map(runWriter));
  const backup = await runBackup(cluster, 'backup').finally(() => (isRunning = false));
  await writers;

  const identifiers = await readIdentifiers(backup);
  assert.ok(identifiers.size > 0);
  for (const identifier of identifiers) {
    const [writer, sequence] = identifier.split('-');
    assert.ok(
      sequence === '0' || identifiers.has(`${writer}-${sequence - 1}`),
      `the backup holds ${identifier} without its predecessor`,
    );
  }
});
