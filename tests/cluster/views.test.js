// Views and $out in a changing cluster. tests/differential checks their semantics.
import assert from 'node:assert/strict';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { createShardedCollection, listShardNames } from '../harness/sharding.js';

const selectLane = (lane) => ({ viewOn: 'parcels', pipeline: [{ $match: { lane } }] });
let cluster, client, database, otherDatabase, parcels;

before(async () => {
  const settings = { cache_bytes: '64MiB', enable_test_commands: true };
  cluster = await startCluster({ shards: 2, routers: 2, settings });
  client = await cluster.connect({ router: 0 });
  database = client.db('views');
  otherDatabase = (await cluster.connect({ router: 1 })).db('views');
  parcels = await createShardedCollection(client, 'views.parcels', { lane: 1 }, [{ lane: 5 }]);
  await parcels.insertMany([1, 9].map((lane) => ({ _id: lane, lane })));
});
after(() => cluster.destroy());

const listNames = async () =>
  (await database.listCollections({}, { nameOnly: true }).toArray()).map(({ name }) => name);

test('another router sees each change of a view at once', async () => {
  const stale = otherDatabase.collection('changing');
  const readLane = async () => (await stale.findOne({ _id: { $gt: 0 } }))?.lane;
  await database.createCollection('changing', selectLane(1));
  assert.equal(await readLane(), 1);
  await database.command({ collMod: 'changing', ...selectLane(9) });
  assert.equal(await readLane(), 9);
  await assert.rejects(stale.insertOne({}), { code: 166 });
  await assert.rejects(stale.watch().tryNext(), { code: 166 });
  await assert.rejects(
    client.db('admin').command({ shardCollection: stale.namespace, key: { a: 1 } }),
    { code: 166 },
  );
  await database.dropCollection('changing');
  await database.collection('changing').insertOne({ _id: 0 });
  await stale.insertOne({ _id: 3, lane: 3 });
  assert.equal(await readLane(), 3);
  await database.dropCollection('changing');
  await database.createCollection('changing', selectLane(1));
  assert.equal((await stale.findOne({ _id: 1 })).lane, 1);
  await database.dropCollection('changing');
});

test('a view selects shards, and survives a failover and a restore', async () => {
  const view = await database.createCollection('first_lane', selectLane(1));
  assert.equal((await view.find().explain()).queryPlanner.winningPlan.stage, 'SINGLE_SHARD');
  for (const shard of await listShardNames(client)) await cluster.stepDownPrimary(shard);
  await client.withSession((session) =>
    session.withTransaction(async () => {
      await parcels.insertOne({ _id: 2, lane: 1 }, { session });
      assert.equal(await view.countDocuments({}, { session }), 2);
    }),
  );
  const runTool = (...argumentList) =>
    runProcess(waybillBinary, [...argumentList, '--directory', cluster.directory]);
  const backup = path.join(cluster.directory, 'backup');
  await runTool('backup', '--output', backup);
  await database.dropDatabase();
  await runTool('restore', '--input', backup);
  assert.deepEqual(await view.distinct('_id'), [1, 2]);
  assert.deepEqual(await view.options(), selectLane(1));
});

test('views that join each other fail, and do not recurse', async () => {
  const pipeline = [{ $unionWith: 'circular' }];
  const view = await database.createCollection('circular', { viewOn: 'parcels', pipeline });
  await assert.rejects(view.find().toArray(), { code: 165 });
});

test('$out leaves a sharded target, and one whose indexes change, and no temporary collection', async () => {
  const writeTo = ($out) => parcels.aggregate([{ $out }]).toArray();
  await assert.rejects(writeTo('parcels'), { code: 28769 });
  await database.createCollection('tmp.agg_out.1000.abandoned');
  const copy = database.collection('copy');
  await copy.insertOne({ _id: 'old' });
  const isTemporary = (name) => name.startsWith('tmp.agg_out.');

  // The scan waits for this shard, after the temporary collection has been created on the other.
  const blocked = await createShardedCollection(client, 'blocked.input', { _id: 1 }, [{ _id: 5 }]);
  await blocked.insertMany([{ _id: 1 }, { _id: 9 }]);
  const { primary } = await client.db('config').collection('databases').findOne({ _id: 'views' });
  const nodes = await cluster.getNodes();
  const paused = nodes.filter(({ role, shard }) => role === 'shard' && shard !== primary);
  for (const { pid } of paused) process.kill(pid, 'SIGSTOP');
  let outcome;
  try {
    const $out = { db: 'views', coll: 'copy' };
    outcome = assert.rejects(blocked.aggregate([{ $out }], { maxTimeMS: 600_000 }).toArray(), {
      code: 125,
    });
    await waitUntil('the temporary collection exists', async () =>
      (await listNames()).some((name) => isTemporary(name) && !name.endsWith('abandoned')),
    );
    await copy.createIndex({ lane: 1 });
  } finally {
    for (const { pid } of paused) process.kill(pid, 'SIGCONT');
  }
  await outcome;
  assert.deepEqual(await copy.distinct('_id'), ['old']);
  await waitUntil('it is dropped', async () => !(await listNames()).some(isTemporary));
  await writeTo('copy');
  assert.equal(await otherDatabase.collection('copy').countDocuments(), 3);
});
