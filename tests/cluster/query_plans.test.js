// Whatever the order and the number of the indexes, a query examines about what it returns.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

const documentCount = 40_000;
const documents = Array.from({ length: documentCount }, (_, number) => ({
  _id: number,
  key: number,
  status: number % 3,
  phone: `+48${String(number).padStart(6, '0')}`,
  barcodes: [-number, -number - 0.5],
  time: number,
  depot: number % 40,
}));
let cluster;
let parcels;

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
  const client = await cluster.connect();
  await client.db('admin').command({ shardCollection: 'plans.parcels', key: { key: 'hashed' } });
  parcels = client.db('plans').collection('parcels');
  const keys = [['status'], ['phone'], ['barcodes'], ['time', '_id'], ['depot', 'time']];
  await parcels.createIndexes(
    keys.map((paths) => ({ key: Object.fromEntries(paths.map((path) => [path, 1])) })),
  );
  await parcels.insertMany(documents);
});
after(() => cluster.destroy());

/** Returns the documents that a command examines, those of its trials included. */
async function countExamined(collection, command) {
  const { executionStats, queryPlanner } = await collection.db.command({
    explain: command,
    verbosity: 'executionStats',
  });
  const trialCounts = queryPlanner.winningPlan.shards.map(
    ({ winningPlan }) => winningPlan.planSelection?.docsExamined ?? 0,
  );
  return trialCounts.reduce((sum, count) => sum + count, executionStats.totalDocsExamined);
}

const newest = [{ $sort: { time: -1 } }, { $limit: 20 }];
const phoneOrBarcode = { $or: [{ phone: '+48000009' }, { barcodes: -6 }] };
/** Each is a pipeline, and the most documents that it may examine. */
const cases = {
  'two equalities': [[{ $match: { status: 0, phone: '+48000009' } }], 1],
  'an equality and a narrow range': [[{ $match: { status: 0, time: { $gte: 99, $lt: 129 } } }], 30],
  'an equality and an escaped prefix': [[{ $match: { status: 0, phone: /^\+4800001/ } }], 10],
  'an equality, newest first': [[{ $match: { status: 0 } }, ...newest], 400],
  'a rare equality, newest first': [[{ $match: { phone: '+48000009' } }, ...newest], 1],
  'a wide range in another order': [
    [{ $match: { time: { $gte: 0 } } }, { $sort: { _id: 1 } }, { $limit: 20 }],
    80,
  ],
  'an $in, newest first': [[{ $match: { depot: { $in: [1, 2, 3] } } }, ...newest], 40],
  'a keyset page': [
    [
      { $match: { $or: [{ time: { $lt: 5000 } }, { time: 5000, _id: { $lt: 5000 } }] } },
      { $sort: { time: -1, _id: -1 } },
      { $limit: 20 },
    ],
    40,
  ],
  'an $or, newest first': [[{ $match: phoneOrBarcode }, ...newest], 2],
  'an $or and an equality': [[{ $match: { status: 0, ...phoneOrBarcode } }], 2],
  'an $expr on the shard key': [[{ $match: { $expr: { $eq: ['$key', 5] } } }], 1],
  'an $expr with a range': [[{ $match: { $expr: { $gt: [30, '$time'] } } }], 30],
  'a condition on an index key': [[{ $match: { phone: /9999$/ } }], 4],
  'a $match after $unwind': [[{ $unwind: '$barcodes' }, { $match: { key: 5 } }], 1],
  'a $match of a renamed field': [[{ $project: { at: '$time' } }, { $match: { at: 5 } }], 1],
  'a $match after $group': [[{ $group: { _id: '$time' } }, { $match: { _id: 5 } }], 1],
  'a $limit after $project': [[newest[0], { $project: { phone: 1 } }, newest[1]], 40],
  'a $group without accumulators': [[{ $group: { _id: '$depot' } }], 80],
};

for (const [name, [pipeline, maxCount]] of Object.entries(cases)) {
  test(`${name} examines at most ${maxCount} documents`, async () => {
    const read = async (options) => {
      const results = await parcels.aggregate(pipeline, options).toArray();
      const isSorted = pipeline.some((stage) => stage.$sort);
      return isSorted ? results : results.sort((left, right) => left._id - right._id);
    };
    const expected = await read({ hint: { $natural: 1 } });
    assert.notDeepEqual(expected, []);
    assert.deepEqual(await read({ batchSize: 3 }), expected);
    const count = await countExamined(parcels, { aggregate: 'parcels', pipeline, cursor: {} });
    assert.ok(count <= maxCount, `examined ${count}`);
  });
}

test('a write chooses its index as a read does', async () => {
  const filter = { status: 0, phone: '+48000009' };
  assert.equal((await parcels.updateMany(filter, { $set: { isSeen: true } })).modifiedCount, 1);
  const options = { sort: { time: -1 } };
  const update = { $set: { isSeen: true } };
  const claimed = await parcels.findOneAndUpdate({ depot: { $in: [1, 2] } }, update, options);
  assert.equal(claimed._id, documentCount - 38);
});

test('distinct skips through an index, and tells null from an absent field', async () => {
  const { client } = parcels.db;
  const values = await createShardedCollection(client, 'plans.values', { _id: 1 }, [{ _id: 500 }]);
  await values.createIndex({ value: -1 });
  await values.insertMany(
    Array.from({ length: 2000 }, (_, _id) => (_id < 20 ? { _id } : { _id, value: _id % 4 })),
  );
  const command = { distinct: 'values', key: 'value' };
  assert.deepEqual(await values.distinct('value'), [0, 1, 2, 3]);
  assert.equal(await countExamined(values, command), 20 + 2 * 4);
  await values.updateOne({ _id: 10 }, { $set: { value: null } });
  assert.deepEqual(await values.distinct('value'), [null, 0, 1, 2, 3]);
  await values.updateOne({ _id: 999 }, { $set: { value: [3, 7] } });
  assert.deepEqual(await values.distinct('value'), [null, 0, 1, 2, 3, 7]);
});

test('of two large ranges, the one with more matches in a sample is read', async () => {
  const large = parcels.db.collection('large');
  await large.createIndexes([{ key: { isValid: 1 } }, { key: { time: 1 } }]);
  await large.insertMany(documents.map(({ _id, time }) => ({ _id, time, isValid: true })));
  const filter = { isValid: true, time: { $gte: documentCount / 2 } };
  const count = await countExamined(large, { find: 'large', filter });
  assert.ok(count < 0.6 * documentCount, `examined ${count}`);
});
