// Writes whose filters or index keys are slow to compute leave the event loops free.
import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { useCappedCluster } from './capped_cluster.js';
import { makeFields, makeList } from './generated_values.js';

const cluster = useCappedCluster({ shards: 1, routers: 1 });
const documentCount = 100;
const maxLoopShare = 0.2;

async function createCollection(name, shardKey = undefined) {
  const client = await cluster.connect();
  if (shardKey) {
    await client.db('admin').command({ shardCollection: `limits.${name}`, key: shardKey });
  }
  const parcels = client.db('limits').collection(name);
  await parcels.createIndexes([{ key: { a: 1, b: 1 } }, { key: { f1: 1 } }, { key: { c: 1 } }]);
  await parcels.insertMany(makeList(documentCount, (_id) => ({ _id, a: _id, b: _id, n: 0 })));
  return parcels;
}

/** Returns the CPU time of the node's event loop, which is its first thread, and of all threads. */
function readCpuTimes({ pid }) {
  const readTime = (thread) =>
    Number.parseInt(readFileSync(`/proc/${pid}/task/${thread}/schedstat`, 'utf8'));
  const times = readdirSync(`/proc/${pid}/task`).map(readTime);
  return { loopNs: readTime(pid), totalNs: times.reduce((sum, time) => sum + time) };
}

/** Returns the result of `runCommand`, whose CPU time on `node` must be in background threads. */
async function runOffLoop(node, runCommand) {
  const before = readCpuTimes(node);
  const result = await runCommand();
  const after = readCpuTimes(node);
  const loopShare = (after.loopNs - before.loopNs) / (after.totalNs - before.totalNs);
  assert.ok(loopShare < maxLoopShare, `the loop took ${loopShare} of the time of ${runCommand}`);
  return result;
}

test('a filter of 440,000 conditions is planned in the background', async () => {
  const parcels = await createCollection('conditions');
  const filter = { $and: Array(334).fill(makeFields(1331, 1)) };
  const primary = await cluster.waitForPrimary('shard0');
  for (const runCommand of [
    async () => (await parcels.deleteMany(filter)).deletedCount,
    async () => (await parcels.deleteOne(filter)).deletedCount,
    async () => (await parcels.updateMany(filter, { $inc: { n: 1 } })).matchedCount,
    async () => Number(await parcels.findOneAndDelete(filter, { sort: { c: 1 } })),
    () => parcels.countDocuments(filter),
  ]) {
    assert.equal(await runOffLoop(primary, runCommand), 0);
  }
  await assert.rejects(parcels.deleteMany(filter, { hint: 'absent' }), { code: 2 });
  await assert.rejects(parcels.deleteOne(filter, { hint: 'absent' }), { code: 2 });
  const createIndex = () =>
    assert.rejects(parcels.createIndex({ d: 1 }, { partialFilterExpression: filter }), {
      code: 67,
    });
  await runOffLoop(await cluster.getRouter(0), createIndex);
});

test('a long list of keys that cannot be divided is not copied by the loops', async () => {
  const parcels = await createCollection('listed', { _id: 'hashed' });
  const filter = { $or: makeList(200_000, (index) => ({ _id: 3 * index, n: 0 })) };
  const matchCount = Math.ceil(documentCount / 3);
  const remove = () => parcels.findOneAndDelete(filter, { sort: { a: -1 } });
  assert.equal((await runOffLoop(await cluster.getRouter(0), remove))._id, 99);
  const result = await parcels.updateMany(filter, { $inc: { n: 1 } });
  assert.equal(result.modifiedCount, matchCount - 1);
  const list = { _id: { $in: makeList(20_000, (index) => 2 * index) } };
  assert.equal(await parcels.countDocuments(list, { hint: { $natural: 1 } }), documentCount / 2);
});

test('the branches of an $or share the limit on combinations of values', async () => {
  const parcels = await createCollection('combined', { a: 1, b: 1 });
  const makeValues = (first) => ({ $in: makeList(100, (index) => first + index) });
  const filter = {
    $or: makeList(2000, (index) => ({ a: makeValues(100 * index), b: makeValues(50) })),
  };
  assert.equal(await parcels.countDocuments(filter), 50);
  assert.equal((await parcels.deleteMany(filter)).deletedCount, 50);
});

test('a slow filter is evaluated in the background on documents that have just changed', async () => {
  const parcels = await createCollection('changed');
  // Finding a document's entries in this index evaluates a filter too.
  const hint = await parcels.createIndex({ b: 1 }, { partialFilterExpression: { b: { $gte: 0 } } });
  const sum = { $reduce: { input: { $range: [0, 100_000] }, initialValue: '$n', in: '$$value' } };
  const slow = { $expr: { $eq: [sum, 1] } };
  const primary = await cluster.waitForPrimary('shard0');

  // The search begins while the increments of its own request are uncommitted.
  const increments = makeList(documentCount / 2, (index) => ({
    updateOne: { filter: { _id: documentCount - 1 - index }, update: { $inc: { n: 1 } } },
  }));
  const write = () => parcels.bulkWrite([...increments, { deleteOne: { filter: slow, hint } }]);
  assert.equal((await runOffLoop(primary, write)).deletedCount, 1);

  let isFinished = false;
  const changeDocuments = async () => {
    while (!isFinished) {
      await parcels.updateMany({}, { $inc: { version: 1 } });
      await sleep(50);
    }
  };
  const changes = changeDocuments();
  const update = () => parcels.updateMany(slow, { $inc: { m: 1 } });
  const result = await runOffLoop(primary, update).finally(() => (isFinished = true));
  await changes;
  assert.equal(result.modifiedCount, documentCount / 2 - 1);
  assert.equal(await parcels.countDocuments({ n: 1, m: 1 }), documentCount / 2 - 1);
});

// Deriving every key again for each update would exceed the nodes' limit on CPU time.
test('a batch of long pushes derives only the index keys that change', async () => {
  const parcels = (await cluster.connect()).db('limits').collection('pushed');
  const keys = makeList(16, (index) => ({ a: index % 2 === 0 ? 1 : -1, [`f${index}`]: 1 }));
  await parcels.createIndexes(keys.map((key) => ({ key })));
  await parcels.insertOne({ _id: 1, a: [] });
  const updateCount = 200;
  const updates = makeList(updateCount, (first) => ({
    updateOne: {
      filter: { _id: 1 },
      update: { $push: { a: { $each: makeList(1023, (index) => first + index) } } },
    },
  }));
  assert.equal((await parcels.bulkWrite(updates)).modifiedCount, updateCount);
  await parcels.updateOne({ _id: 1 }, { $pull: { a: 7 } });
  for (const hint of keys.slice(0, 2)) {
    const countDocuments = (a) => parcels.countDocuments({ a }, { hint });
    const counts = await Promise.all([0, 7, 1221, 1222].map(countDocuments));
    assert.deepEqual(counts, [1, 0, 1, 0]);
  }
});
