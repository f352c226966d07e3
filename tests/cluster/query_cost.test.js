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
