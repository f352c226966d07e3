// Collations in a changing cluster. tests/differential checks their semantics.
import assert from 'node:assert/strict';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';
import { createShardedCollection, listRanges } from '../harness/sharding.js';

const collation = { locale: 'en', strength: 2 };
const simple = { locale: 'simple' };
let cluster, client, database;

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 2, settings: { cache_bytes: '64MiB' } });
  client = await cluster.connect({ router: 0 });
  database = client.db('collated');
});
after(() => cluster.destroy());

test('a default survives sharding, a move, a failover, a rename and a restore', async () => {
  const depots = await database.createCollection('depots', { collation });
  await depots.createIndex({ city: 1 });
  await depots.insertMany(['Oslo', 'oslo', 'bern'].map((name, _id) => ({ _id, name, city: name })));
  await depots.insertOne({ _id: 'x', name: 'y' });
  const shardBy = (key, options) =>
    createShardedCollection(client, depots.namespace, key, [{ name: 'a' }], options);
  await assert.rejects(shardBy({ name: 1 }), /locale: 'simple'/);
  await assert.rejects(shardBy({ _id: 1 }, { collation: simple }), /by _id alone/);
  await shardBy({ name: 1 }, { collation: simple });

  const assertCollationHolds = async (collection) => {
    const listNames = (filter, options) =>
      collection
        .find(filter, options)
        .map(({ name }) => name)
        .toArray();
    assert.deepEqual((await listNames({ name: 'OSLO' })).sort(), ['Oslo', 'oslo']);
    assert.equal((await listNames({ city: 'OSLO' }, { hint: 'city_1' })).length, 2);
    assert.deepEqual(await listNames({ name: 'oslo' }, { collation: simple }), ['oslo']);
    assert.deepEqual(await listNames({}, { sort: { name: 1 }, limit: 1 }), ['bern']);
    assert.equal(
      (await collection.updateMany({ name: 'OSLO' }, { $inc: { n: 1 } })).matchedCount,
      2,
    );
    await assert.rejects(collection.insertOne({ _id: 'X', name: 'z' }), { code: 11000 });
    await assert.rejects(
      collection.updateOne({ name: 'a' }, { $set: { n: 1 } }, { upsert: true }),
      { code: 61 },
    );
    await assert.rejects(collection.createIndex({ name: 1, n: 1 }, { unique: true }), /collation/);
  };
  await assertCollationHolds(depots);
  await cluster.stepDownPrimary((await listRanges(client, depots.namespace))[0].shard);
  const renamed = await depots.rename('renamed');
  await assertCollationHolds(renamed);

  const runTool = (...argumentList) =>
    runProcess(waybillBinary, [...argumentList, '--directory', cluster.directory]);
  const backup = path.join(cluster.directory, 'backup');
  await runTool('backup', '--output', backup);
  await renamed.drop();
  await runTool('restore', '--input', backup);
  await assertCollationHolds(renamed);
});

test('a router with the table of a dropped collection uses the new default', async () => {
  const stale = (await cluster.connect({ router: 1 })).db('collated').collection('replaced');
  const countMatches = {
    find: async () => (await stale.find({ _id: 'A' }).toArray()).length,
    distinct: async () => (await stale.distinct('_id', { _id: 'A' })).length,
    getMore: async () => {
      const stages = [{ $sort: { _id: 1 } }, { $skip: 0 }, { $match: { _id: 'A' } }];
      return (await stale.aggregate(stages, { batchSize: 0 }).toArray()).length;
    },
    update: async () => (await stale.updateOne({ _id: 'A' }, { $inc: { n: 1 } })).matchedCount,
  };
  for (const [name, count] of Object.entries(countMatches)) {
    for (const [options, expected] of [
      [{ collation }, 1],
      [{}, 0],
    ]) {
      await database.dropCollection('replaced');
      await (await database.createCollection('replaced', options)).insertOne({ _id: 'a' });
      assert.equal(await count(), expected, name);
    }
  }
});

test('a transaction and a $bucket use the collation', async () => {
  const users = database.collection('users');
  await client.withSession((session) =>
    session.withTransaction(async () => {
      await database.createCollection('users', { collation, session });
      await users.createIndex({ code: 1 }, { unique: true, collation: simple, session });
      await users.insertMany(
        [
          { _id: 'ann', code: 'a' },
          { _id: 'bob', code: 'A' },
        ],
        { session },
      );
      assert.equal(
        (await users.updateOne({ _id: 'ANN' }, { $set: { n: 1 } }, { session })).matchedCount,
        1,
      );
    }),
  );
  const $bucket = { groupBy: '$_id', boundaries: ['a', 'B', 'c'] };
  assert.deepEqual(await users.aggregate([{ $bucket }]).toArray(), [
    { _id: 'a', count: 1 },
    { _id: 'B', count: 1 },
  ]);
});
