// A validator and a hidden index hold on every shard, whatever happens to their collection.
import assert from 'node:assert/strict';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';
import { listRanges, listShardNames, moveRange } from '../harness/sharding.js';

const validator = { $jsonSchema: { properties: { size: { properties: { kg: { minimum: 1 } } } } } };
let cluster, client, database;

before(async () => {
  const settings = { cache_bytes: '64MiB', enable_test_commands: true };
  cluster = await startCluster({ shards: 2, routers: 1, settings });
  client = await cluster.connect();
  await client.db('admin').command({ balancerStop: 1 });
  database = client.db('options');
});
after(() => cluster.destroy());

/** Checks both ranges of the collection `name`. */
async function assertOptionsHold(name, expectedCount) {
  const parcels = database.collection(name);
  for (const lane of [0, 9]) {
    await assert.rejects(parcels.insertOne({ lane, size: { kg: 0 } }), { code: 121 });
    await assert.rejects(parcels.find({ lane }, { hint: 'time_1' }).toArray(), { code: 2 });
  }
  assert.equal(await parcels.countDocuments(), expectedCount);
  assert.deepEqual((await parcels.options()).validator, validator);
}

test('the options survive sharding, a move, a failover, a rename and a restore', async () => {
  const parcels = await database.createCollection('parcels', { validator });
  await parcels.createIndex({ time: 1 });
  await database.command({ collMod: 'parcels', index: { name: 'time_1', hidden: true } });
  // Copies of an invalid document are no client's writes.
  await parcels.insertMany(
    [0, 9].map((lane) => ({ lane, size: { kg: 0 } })),
    { bypassDocumentValidation: true },
  );
  const admin = client.db('admin');
  await admin.command({ shardCollection: parcels.namespace, key: { lane: 1 } });
  await admin.command({ split: parcels.namespace, middle: { lane: 5 } });
  const [range] = await listRanges(client, parcels.namespace);
  const recipient = (await listShardNames(client)).find((name) => name !== range.shard);
  await moveRange(client, parcels.namespace, range, recipient);
  await assertOptionsHold('parcels', 2);
  await cluster.stepDownPrimary(recipient);
  await parcels.rename('renamed');
  await assertOptionsHold('renamed', 2);

  const runTool = (...argumentList) =>
    runProcess(waybillBinary, [...argumentList, '--directory', cluster.directory]);
  const backup = path.join(cluster.directory, 'backup');
  await runTool('backup', '--output', backup);
  await database.dropCollection('renamed');
  await runTool('restore', '--input', backup);
  await assertOptionsHold('renamed', 2);
  await database.dropCollection('renamed');
  await database.collection('renamed').insertOne({ size: { kg: 0 } });
});

test('the writes of a transaction are validated, and its joins see them', async () => {
  const pallets = await database.createCollection('pallets', { validator });
  await pallets.insertOne({ _id: 1 });
  const runTransaction = (callback) =>
    client.withSession((session) => session.withTransaction(() => callback({ session })));
  const invalid = { size: { kg: 0 } };
  for (const write of [
    (options) => pallets.insertOne({ ...invalid }, options),
    (options) => pallets.updateMany({}, { $set: invalid }, options),
  ]) {
    await assert.rejects(runTransaction(write), { code: 121 });
  }
  await runTransaction(async (options) => {
    await pallets.insertOne(
      { _id: 2, parent: 1, ...invalid },
      { ...options, bypassDocumentValidation: true },
    );
    const $lookup = { from: 'pallets', localField: '_id', foreignField: 'parent', as: 'children' };
    const countChildren = async (readOptions) =>
      (await pallets.aggregate([{ $lookup }, { $unwind: '$children' }], readOptions).toArray())
        .length;
    assert.deepEqual([await countChildren(options), await countChildren({})], [1, 0]);
  });
});

test('one collMod changes a TTL and the validator', async () => {
  const scans = database.collection('scans');
  await scans.createIndex({ time: 1 }, { expireAfterSeconds: 60 });
  const index = { name: 'time_1', expireAfterSeconds: 90, hidden: true };
  await database.command({ collMod: 'scans', index, validator });
  await assertOptionsHold('scans', 0);
  assert.equal((await scans.indexes())[1].expireAfterSeconds, 90);
});

test('a refusal names the field and the rule, and a time-dependent validator is refused', async () => {
  const parcels = await database.createCollection('described', { validator });
  const details = {
    path: 'size.kg',
    operatorName: '$jsonSchema',
    keyword: 'minimum',
    specifiedAs: 1,
  };
  await assert.rejects(parcels.insertOne({ _id: 7, size: { kg: 0 } }), {
    message: /'size.kg' does not satisfy 'minimum': 1/,
    errInfo: { failingDocumentId: 7, details },
  });
  const byTime = { $expr: { $lt: ['$time', '$$NOW'] } };
  await assert.rejects(database.command({ collMod: 'described', validator: byTime }), /\$\$NOW/);
});

test('$indexStats counts the queries and writes of each index, also across a change', async () => {
  const parcels = database.collection('counted');
  await parcels.createIndexes([{ key: { a: 1 } }, { key: { b: 1 } }]);
  await parcels.insertMany([0, 1, 2].map((b) => ({ a: 1, b })));
  await parcels.find({ a: 1 }, { batchSize: 1 }).toArray();
  await parcels.updateOne({ a: 1 }, { $set: { c: 1 } });
  await database.command({ collMod: 'counted', index: { name: 'b_1', hidden: true } });
  await parcels.find({ b: 1 }).toArray();
  const statistics = await parcels.aggregate([{ $indexStats: {} }]).toArray();
  assert.deepEqual(
    statistics.map(({ name, accesses }) => [name, accesses.ops]),
    [
      ['_id_', 0],
      ['a_1', 2],
      ['b_1', 0],
    ],
  );
  assert.ok(statistics.every(({ accesses }) => Date.now() - accesses.since < 3_600_000));
  assert.equal((await database.command({ dataSize: parcels.namespace })).numObjects, 3);
});

test('the diagnostic commands of the shell answer', async () => {
  const admin = client.db('admin');
  assert.equal((await admin.command({ isdbgrid: 1 })).isdbgrid, 1);
  assert.equal((await admin.command({ hostInfo: 1 })).os.type, 'Linux');
  assert.equal((await admin.command({ getDefaultRWConcern: 1 })).defaultWriteConcern.w, 'majority');
  assert.equal((await database.command({ profile: -1 })).was, 0);
  await assert.rejects(database.command({ profile: 2 }), { code: 115 });
});
