// The work of a query, in documents examined, is proportional to what it selects.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

const documentCount = 40_000;
let cluster;
let client;
let parcels;

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 1 });
  client = await cluster.connect();
  parcels = await createShardedCollection(client, 'cost.parcels', { _id: 1 }, [{ _id: 100 }]);
  await parcels.createIndexes([{ key: { reference: 1 } }, { key: { tags: 1 } }]);
  await parcels.insertMany(
    Array.from({ length: documentCount }, (_, _id) => ({
      _id,
      reference: _id + 7,
      tags: [`pair-${_id >> 1}`, _id % 2 === 0 ? 'even' : 'odd'],
    })),
  );
});
after(() => cluster.destroy());

const findIds = (filter, options) =>
  parcels
    .find(filter, options)
    .map(({ _id }) => _id)
    .toArray();

test('an $or uses another index for each branch', async () => {
  const filter = {
    $or: [{ _id: 500 }, { reference: 500 }, { tags: 'pair-250' }, { tags: 'pair-1' }],
  };
  assert.deepEqual(
    await findIds(filter, { sort: { _id: -1 }, batchSize: 1 }),
    [501, 500, 493, 3, 2],
  );
  const { executionStats, queryPlanner } = await parcels.find(filter).explain('executionStats');
  assert.equal(executionStats.totalDocsExamined, 5);
  assert.equal(queryPlanner.winningPlan.shards[0].winningPlan.inputStage.stage, 'OR');
  assert.equal((await parcels.updateMany(filter, { $set: { seen: 1 } })).modifiedCount, 5);
});

test('an $or with an unselective branch finds every match', async () => {
  const filter = { $or: [{ _id: 501 }, { tags: 'even' }] };
  assert.equal(await parcels.countDocuments(filter), documentCount / 2 + 1);
});

test('a limited scan in key order asks only the owners of its first ranges', async () => {
  // Ranges of 10 keys alternate between the shards. The last four are empty.
  const middles = Array.from({ length: 12 }, (_, index) => ({ _id: 10 * (index + 1) }));
  const scans = await createShardedCollection(client, 'cost.scans', { _id: 1 }, middles);
  const ids = Array.from({ length: 90 }, (_, id) => id);
  await scans.insertMany(ids.map((_id) => ({ _id })));
  await scans.createIndex({ _id: 1, depot: 1 });
  const scanIds = async (filter, options) =>
    (await scans.find(filter, options).toArray()).map(({ _id }) => _id);
  for (const limit of [1, 10, 11, 46, 200]) {
    for (const [min, max] of [
      [0, 500],
      [5, 85],
      [10, 20],
      [19, 19],
      [95, 500],
    ]) {
      for (const direction of [1, -1]) {
        const selected = ids.filter((id) => id >= min && id <= max);
        assert.deepEqual(
          await scanIds(
            { _id: { $gte: min, $lte: max } },
            { sort: { _id: direction }, skip: limit % 2, limit, batchSize: 7 },
          ),
          (direction > 0 ? selected : selected.toReversed()).slice(limit % 2).slice(0, limit),
        );
      }
    }
  }

  const series = 'waybill_shard_request_duration_seconds_count{shard="shard1",kind="read"}';
  const countCalls = async () => cluster.sumMetric([await cluster.getRouter(0)], series);
  const initialCount = await countCalls();
  assert.deepEqual(await scanIds({ _id: { $gt: 22 } }, { sort: { _id: 1 }, limit: 2 }), [23, 24]);
  assert.deepEqual(await scanIds({ _id: { $lt: 43 } }, { sort: { _id: -1 }, limit: 2 }), [42, 41]);
  assert.equal(await countCalls(), initialCount);
  assert.deepEqual(await scanIds({ _id: { $gt: 28 } }, { sort: { _id: 1 }, limit: 2 }), [29, 30]);
  assert.equal(await countCalls(), initialCount + 1);
});

for (const key of [
  { _id: 1 },
  { _id: 'hashed' },
  { reference: 'hashed' },
  { reference: 1, _id: 1 },
]) {
  test(`a long list of keys is read and written under the shard key ${JSON.stringify(key)}`, async () => {
    const [[field, kind]] = Object.entries(key);
    const collection = await createShardedCollection(
      client,
      `cost.list_${field}_${kind}`,
      key,
      kind === 1 ? [{ ...key, [field]: 1000 }] : [],
    );
    const documents = Array.from({ length: 3000 }, (_, _id) => ({
      _id,
      reference: _id >> 1,
      rank: (_id * 7) % 3001,
    }));
    await collection.insertMany(documents);
    // With a cost that is quadratic in the list's length, each query takes minutes.
    const list = { [field]: { $in: Array.from({ length: 100_000 }, (_, index) => 3 * index) } };
    for (const filter of [list, { ...list, rank: { $gte: 100 } }]) {
      const matches = documents.filter(
        (document) => document[field] % 3 === 0 && (!filter.rank || document.rank >= 100),
      );
      const find = (options) =>
        collection.find(filter, { projection: { rank: 1 }, ...options }).toArray();
      const expected = matches.map(({ _id, rank }) => ({ _id, rank }));
      assert.deepEqual(
        (await find()).sort((left, right) => left._id - right._id),
        expected,
      );
      assert.deepEqual(await find({ sort: { [field]: -1, _id: -1 } }), expected.toReversed());
      assert.deepEqual(
        await find({ sort: { rank: 1 }, limit: 300 }),
        expected.toSorted((left, right) => left.rank - right.rank).slice(0, 300),
      );
      assert.equal(await collection.countDocuments(filter), matches.length);
      const { modifiedCount } = await collection.updateMany(filter, { $inc: { count: 1 } });
      assert.equal(modifiedCount, matches.length);
      const last = await collection.findOneAndUpdate(
        filter,
        { $set: { seen: 1 } },
        { sort: { _id: -1 } },
      );
      assert.equal(last._id, matches.at(-1)._id);
    }
  });
}
