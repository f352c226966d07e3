// Batches of writes that name a shard key but no _id.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection, listShardNames } from '../harness/sharding.js';

let cluster;
let client;
before(async () => {
  cluster = await startCluster({ shards: 1, routers: 1 });
  client = await cluster.connect();
});
after(() => cluster.destroy());

const makeUpsert = (filter) => ({
  updateOne: { filter, update: { $inc: { count: 1 } }, upsert: true },
});

for (const kind of [1, 'hashed']) {
  test(`a statement sees the uncommitted documents of its key, with {tracking: ${kind}}`, async () => {
    const name = `pending.shipments_${kind}`;
    const shipments = await createShardedCollection(client, name, { tracking: kind }, []);
    await shipments.insertOne({ tracking: 'b', leg: 1, count: 0 });
    const result = await shipments.bulkWrite([
      makeUpsert({ tracking: 'a' }),
      makeUpsert({ tracking: 'a' }),
      makeUpsert({ tracking: 'b', leg: 2 }),
      makeUpsert({ tracking: 'b', leg: 2 }),
      makeUpsert({ tracking: 'b', leg: 1 }),
      { updateOne: { filter: { tracking: 'a', leg: 9 }, update: { $inc: { count: 1 } } } },
      { updateOne: { filter: { tracking: 'c' }, update: { $inc: { count: 1 } } } },
    ]);
    assert.deepEqual([result.upsertedCount, result.modifiedCount], [2, 3]);
    const options = { projection: { _id: 0 }, sort: { tracking: 1, leg: 1 } };
    assert.deepEqual(await shipments.find({}, options).toArray(), [
      { tracking: 'a', count: 2 },
      { tracking: 'b', leg: 1, count: 1 },
      { tracking: 'b', leg: 2, count: 2 },
    ]);

    const deletes = [...'aabbb'].map((tracking) => ({ deleteOne: { filter: { tracking } } }));
    assert.equal((await shipments.bulkWrite(deletes)).deletedCount, 3);
    assert.equal(await shipments.countDocuments(), 0);
  });
}

test('the statements of a batch share log entries', async () => {
  const statementCount = 600;
  const shipments = await createShardedCollection(client, 'batch.shipments', { tracking: 1 }, []);
  const filters = Array.from({ length: statementCount }, (_, tracking) => ({ tracking }));
  await shipments.insertMany(filters.map((filter) => ({ ...filter })));
  const [shard] = await listShardNames(client);
  const primary = await cluster.waitForPrimary(shard);
  const countEntries = () => cluster.sumMetric([primary], 'waybill_log_entries_total');

  const initialCount = await countEntries();
  const result = await shipments.bulkWrite(filters.map((filter) => ({ deleteOne: { filter } })));
  assert.equal(result.deletedCount, statementCount);
  const entryCount = (await countEntries()) - initialCount;
  assert.ok(entryCount < statementCount, `${entryCount} entries`);
});
