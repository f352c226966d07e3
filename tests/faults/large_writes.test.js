// Documents whose index entries or changes exceed one log entry.
import assert from 'node:assert/strict';
import path from 'node:path';
import { afterEach, beforeEach, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';

let cluster;
let client;

// A test that aborts a shard must not leave the next one's index build waiting for it.
beforeEach(async () => {
  cluster = await startCluster({ routers: 1, settings: { election_timeout_ms: 2000 } });
  client = await cluster.connect();
});
afterEach(() => cluster?.destroy());

const makeNumbers = (count, first = 0) =>
  Array.from({ length: count }, (_, index) => first + index);
const longId = 'x'.repeat(15_000);

async function moveToOtherShard(namespace) {
  const [range] = await listRanges(client, namespace);
  await moveRange(client, namespace, range, range.shard === 'shard0' ? 'shard1' : 'shard0');
}

function assertMembersAgree() {
  const settings = path.join(cluster.directory, 'run', 'router-0.toml');
  return runProcess(waybillBinary, ['compare-members', '--settings', settings]);
}

test('indexes built one at a time leave a document movable and deletable', async () => {
  const scans = await createShardedCollection(client, 'ravelo.built', { _id: 1 });
  await scans.insertOne({ _id: longId, stops: makeNumbers(1000) });
  const codes = [];
  for (let index = 0; index < 7; ++index) {
    await scans
      .createIndex({ stops: 1, [`field${index}`]: 1 })
      .catch(({ code }) => codes.push(code));
  }
  assert.equal((await scans.deleteOne({ _id: longId })).deletedCount, 1);
  assert.deepEqual(codes, Array(6).fill(146));

  await scans.insertOne({ _id: longId, stops: makeNumbers(1000) });
  await moveToOtherShard('ravelo.built');
  assert.equal(await scans.countDocuments({ stops: 999 }), 1);
  await assertMembersAgree();
});

test('updates cannot grow the index entries of a document past the limit', async () => {
  const scans = client.db('ravelo').collection('grown');
  await scans.createIndex({ stops: 1 });
  await scans.insertOne({ _id: longId, stops: makeNumbers(1000) });
  const push = { $push: { stops: { $each: makeNumbers(1000, 1000) } } };
  await assert.rejects(scans.updateOne({ _id: longId }, push), { code: 146 });
});

test('a document has any number of keys in a unique index', async () => {
  const scans = client.db('ravelo').collection('unique');
  await scans.createIndex({ stops: 1 }, { unique: true });
  const inserts = [0, 1].map((_id) =>
    scans.insertOne({ _id, stops: makeNumbers(5000, 4999 * _id) }),
  );
  const results = await Promise.allSettled(inserts);
  const refusals = results.filter(({ status }) => status === 'rejected');
  assert.deepEqual(
    refusals.map(({ reason }) => reason.keyValue),
    [{ stops: 4999 }],
  );
  await scans.deleteMany({});
  await scans.insertOne({ stops: makeNumbers(10_000) });
  assert.equal(await scans.countDocuments({ stops: 4999 }), 1);
});

test('concurrent updates of a large document each apply once through a failover', async () => {
  const scans = await createShardedCollection(client, 'ravelo.large', { _id: 1 });
  await scans.insertOne({ _id: 1, stops: [] });
  const runWriter = async (writer) => {
    for (let round = 0; round < 5; ++round) {
      const padding = `${writer}-${round}:${Math.random()}`.repeat(100_000);
      await scans.updateOne(
        { _id: 1 },
        { $set: { padding }, $push: { stops: writer * 5 + round } },
      );
    }
  };
  const [{ shard }] = await listRanges(client, 'ravelo.large');
  await Promise.all([...makeNumbers(4).map(runWriter), cluster.stepDownPrimary(shard)]);
  const { stops } = await scans.findOne();
  assert.deepEqual(
    stops.sort((left, right) => left - right),
    makeNumbers(20),
  );
  await assertMembersAgree();
});

test('concurrent large writes reach a shard one at a time, and all take effect', async () => {
  const collection = client.db('ravelo').collection('scans');
  await collection.insertOne({ _id: -1 });
  const text = 'x'.repeat(5 << 20);
  const ids = makeNumbers(12);
  // The router moves each `_id` to the front.
  let isWriting = true;
  const writes = Promise.all(ids.map((_id) => collection.insertOne({ text, _id })))
    .then(() => Promise.all(ids.map((_id) => collection.replaceOne({ _id }, { text, n: _id }))))
    .finally(() => (isWriting = false));
  const sentCounts = [];
  while (isWriting) {
    const filter = { op: { $in: ['insert', 'update'] }, shards: { $ne: [] } };
    sentCounts.push((await client.db('admin').command({ currentOp: 1, ...filter })).inprog.length);
  }
  await writes;
  assert.equal(Math.max(...sentCounts), 1);
  const stored = await collection.find({ _id: { $gte: 0 } }, { sort: { _id: 1 } }).toArray();
  assert.ok(stored.every((document) => document.text === text));
  assert.deepEqual(
    stored.map(({ n }) => n),
    ids,
  );
});
