// A search for one document times out if concurrent writes keep invalidating its work.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { useCappedCluster } from './capped_cluster.js';
import { makeList } from './generated_values.js';

const timeoutMs = 2000;
const exceededTimeLimitCode = 262;
const cluster = useCappedCluster({
  shards: 2,
  routers: 1,
  settings: { request_timeout_ms: timeoutMs },
});

/** Its value is 0, after `count` evaluations of `body`. */
const repeat = (count, body = '$$value') => ({
  $reduce: { input: { $range: [0, count] }, initialValue: 0, in: body },
});

async function createCollection(name, shardKey) {
  const client = await cluster.connect({ retryWrites: false });
  if (shardKey) {
    await client.db('admin').command({ shardCollection: `limits.${name}`, key: shardKey });
  }
  const collection = client.db('limits').collection(name);
  await collection.insertMany(makeList(300, (_id) => ({ _id })));
  return collection;
}

/** Returns the result or the error of `write`, during which `count` of document 0 keeps falling. */
async function writeBesideUpdates(parcels, write) {
  let isFinished = false;
  const endMs = performance.now() + 10 * timeoutMs;
  const decrementCount = () => parcels.updateOne({ _id: 0 }, { $inc: { count: -1 } });
  const repeatUpdate = async () => {
    while (!isFinished && performance.now() < endMs) await decrementCount();
  };
  await decrementCount();
  const updates = Promise.all(makeList(4, repeatUpdate));
  const outcome = await write().catch((error) => error);
  isFinished = true;
  await updates;
  assert.ok(performance.now() < endMs, 'the write lasted as long as the updates');
  return outcome;
}

for (const shardKey of [undefined, { _id: 'hashed' }]) {
  const suffix = shardKey ? 'sharded' : 'unsharded';

  test(`evaluating a slow filter on each new version is no progress: ${suffix}`, async () => {
    const parcels = await createCollection(`changed_${suffix}`, shardKey);
    const filter = { $expr: { $cond: ['$_id', 0, repeat(900, repeat(1000))] } };
    const outcome = await writeBesideUpdates(parcels, () => parcels.deleteOne(filter));
    assert.ok(outcome.code === exceededTimeLimitCode || outcome.deletedCount === 0, outcome);
  });

  test(`restarting a search whose best match has changed is no progress: ${suffix}`, async () => {
    const parcels = await createCollection(`restarted_${suffix}`, shardKey);
    const filter = { $expr: { $eq: [{ $cond: ['$_id', repeat(50_000), 0] }, 0] } };
    const outcome = await writeBesideUpdates(parcels, () =>
      parcels.findOneAndUpdate(filter, { $set: { a: 1 } }, { sort: { count: -1 } }),
    );
    assert.ok(outcome.code === exceededTimeLimitCode || outcome._id === 0, outcome);
  });
}

test('consumers that sort without an index each claim another document', async () => {
  const jobs = await createCollection('claimed');
  // The search takes several batches, during which other consumers claim its best matches.
  const filter = { isClaimed: null, $expr: { $eq: [repeat(5000), 0] } };
  await jobs.updateMany({}, [{ $set: { due: '$_id' } }]);
  const claimJob = () =>
    jobs.findOneAndUpdate(filter, { $set: { isClaimed: true } }, { sort: { due: 1 } });
  const consumerCount = 24;
  const claimedJobs = await Promise.all(makeList(consumerCount, claimJob));
  assert.deepEqual(
    claimedJobs.map(({ _id }) => _id).sort((left, right) => left - right),
    makeList(consumerCount, (_id) => _id),
  );
});
