// Geospatial and text indexes in a changing cluster. tests/differential checks their semantics.
import assert from 'node:assert/strict';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';
import { createShardedCollection, listRanges } from '../harness/sharding.js';

const lockerCount = 2000;
let cluster, client;

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
  client = await cluster.connect();
});
after(() => cluster.destroy());

/** The lockers are about 111 m apart, from south to north. */
const makePoint = (index) => ({ type: 'Point', coordinates: [10, index / 1000] });

async function assertIndexesServe(lockers) {
  const near = { place: { $near: { $geometry: makePoint(999.6), $maxDistance: 200 } } };
  const text = { $text: { $search: 'jam' } };
  const listIds = (filter, options) =>
    lockers
      .find(filter, options)
      .map(({ _id }) => _id)
      .toArray();
  assert.deepEqual(await listIds(near, { batchSize: 1 }), [1000, 999, 1001, 998]);
  assert.deepEqual(await listIds({ place: { $near: makePoint(-500) } }, { limit: 2 }), [0, 1]);
  assert.deepEqual(await listIds(text, { sort: { _id: 1 } }), [0, 500, 1000, 1500]);
  for (const filter of [near, text]) {
    const { executionStats } = await lockers.find(filter).explain('executionStats');
    assert.ok(
      executionStats.totalDocsExamined < 20,
      `${executionStats.totalDocsExamined} documents`,
    );
  }
}

test('both indexes survive sharding, a move, a failover, a rename and a restore', async () => {
  const lockers = client.db('search').collection('lockers');
  await lockers.createIndexes([{ key: { place: '2dsphere' } }, { key: { note: 'text' } }]);
  await lockers.insertMany(
    Array.from({ length: lockerCount }, (_, _id) => ({
      _id,
      zone: _id,
      place: makePoint(_id),
      note: _id % 500 === 0 ? 'door jammed' : 'door opens',
    })),
  );
  await createShardedCollection(client, lockers.namespace, { zone: 1 }, [{ zone: 1000 }]);
  await assertIndexesServe(lockers);
  await cluster.stepDownPrimary((await listRanges(client, lockers.namespace))[0].shard);
  const renamed = await lockers.rename('renamed');
  const runTool = (...argumentList) =>
    runProcess(waybillBinary, [...argumentList, '--directory', cluster.directory]);
  const backup = path.join(cluster.directory, 'backup');
  await runTool('backup', '--output', backup);
  await renamed.drop();
  await runTool('restore', '--input', backup);
  await assertIndexesServe(renamed);

  await client.withSession((session) =>
    session.withTransaction(async () => {
      const near = { place: { $near: makePoint(999.6) } };
      const update = { $set: { note: 'reserved' } };
      assert.equal((await renamed.findOneAndUpdate(near, update, { session }))._id, 1000);
      assert.equal(
        (await renamed.deleteMany({ $text: { $search: 'reserve' } }, { session })).deletedCount,
        1,
      );
    }),
  );
});
