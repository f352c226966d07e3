// request_timeout_ms limits the time without progress, and not the duration of one statement.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { useCappedCluster } from './capped_cluster.js';
import { makeList } from './generated_values.js';

const timeoutMs = 2000;
const cluster = useCappedCluster({
  shards: 2,
  routers: 1,
  settings: { request_timeout_ms: timeoutMs },
});

const documentCount = 300;
const repeat = (count, body) => ({
  $reduce: { input: { $range: [0, count] }, initialValue: 0, in: body },
});
/** Its value is 0, after 900,000 steps. */
const slowExpression = repeat(900, repeat(1000, '$$value'));
const lastDocumentFilter = {
  $expr: { $eq: [{ $add: [slowExpression, '$_id'] }, documentCount - 1] },
};

async function createCollection(name, shardKey) {
  const client = await cluster.connect({ retryWrites: false });
  if (shardKey)
    await client.db('admin').command({ shardCollection: `long.${name}`, key: shardKey });
  const collection = client.db('long').collection(name);
  await collection.insertMany(makeList(documentCount, (_id) => ({ _id })));
  return collection;
}

/** Returns the result of `write`, which must outlast the timeout. */
async function runLongWrite(write) {
  const startMs = performance.now();
  const result = await write();
  assert.ok(performance.now() - startMs > timeoutMs);
  return result;
}

test('an update completes after a long search for its document', async () => {
  const parcels = await createCollection('unsharded');
  const update = { $inc: { count: 1 } };
  await assert.rejects(parcels.updateOne(lastDocumentFilter, update, { maxTimeMS: timeoutMs }));
  await runLongWrite(() => parcels.updateOne(lastDocumentFilter, update));
  assert.deepEqual(await parcels.find({ count: { $gt: 0 } }).toArray(), [
    { _id: documentCount - 1, count: 1 },
  ]);
});

test('a delete without the shard key completes after a long search on each shard', async () => {
  const parcels = await createCollection('sharded', { _id: 'hashed' });
  assert.equal((await runLongWrite(() => parcels.deleteOne(lastDocumentFilter))).deletedCount, 1);
});

test('an update of many documents completes a long batch', async () => {
  const parcels = await createCollection('many');
  const result = await runLongWrite(() =>
    parcels.updateMany({}, [{ $set: { a: slowExpression } }]),
  );
  assert.equal(result.modifiedCount, documentCount);
});
