// Queries that span several shards, batches or sorted runs.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

const documentCount = 24_000;
const makeLabel = (number) => String((number * 7919) % documentCount).padEnd(1000, '.');

let cluster;
let parcels;
before(async () => {
  cluster = await startCompatibleCluster();
  const client = await cluster.connect();
  parcels = await createShardedCollection(client, 'ravelo.parcels', { _id: 1 }, [{ _id: 20_000 }]);
  await parcels.insertMany(
    Array.from({ length: documentCount }, (_, _id) => ({ _id, label: makeLabel(_id) })),
  );
});
after(() => cluster?.destroy());

test('skip and limit hold across batches, in one shard and in two', async () => {
  for (const bounds of [{ $gte: 100, $lt: 19_000 }, { $gte: 15_000 }]) {
    const options = { sort: { _id: 1 }, skip: 7, limit: 6000, batchSize: 2500 };
    const stages = [{ $match: { _id: bounds } }, { $sort: { _id: 1 } }, { $limit: 6007 }];
    const expected = Array.from({ length: 6000 }, (_, index) => bounds.$gte + 7 + index);
    const listIds = (cursor) => cursor.map(({ _id }) => _id).toArray();
    assert.deepEqual(await listIds(parcels.find({ _id: bounds }, options)), expected);
    assert.deepEqual((await listIds(parcels.aggregate(stages))).slice(7), expected);
  }
});

test('$$NOW and a random variable have one value in a command', async () => {
  const options = { let: { drawn: { $rand: {} } } };
  const values = { time: '$$NOW', drawn: '$$drawn' };
  assert.equal(
    (await parcels.aggregate([{ $group: { _id: values } }], options).toArray()).length,
    1,
  );
  await parcels.updateMany({ _id: { $mod: [10, 0] } }, [{ $set: { values } }], options);
  assert.equal((await parcels.distinct('values')).length, 1);
});

test('an index of several sorted runs includes the writes made during its build', async () => {
  let isBuilding = true;
  const runWrites = async (firstId) => {
    for (let step = 0; isBuilding; step++) {
      const _id = (firstId + step * 4 * 97) % documentCount;
      if (step % 5 === 4) await parcels.deleteOne({ _id });
      else await parcels.updateOne({ _id }, { $set: { label: makeLabel(_id + step) } });
    }
  };
  const build = parcels.createIndex({ label: 1 }).finally(() => (isBuilding = false));
  await Promise.all([build, ...[0, 1, 2, 3].map(runWrites)]);
  const readLabels = (hint) =>
    parcels.find({ label: { $gt: '' } }, { hint, sort: { label: 1, _id: 1 } }).toArray();
  const expected = await readLabels({ _id: 1 });
  assert.deepEqual(await readLabels({ label: 1 }), expected);
  assert.equal(await parcels.countDocuments({ label: { $gt: '' } }), expected.length);
});
