// $merge into sharded collections. tests/differential checks its modes.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import {
  createShardedCollection,
  listRanges,
  listShardNames,
  moveRange,
} from '../harness/sharding.js';

const scanCount = 6000;
const addCounts = [{ $set: { count: { $add: ['$count', '$$new.count'] } } }];
let cluster, client, scans;

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
  client = await cluster.connect();
  await client.db('admin').command({ balancerStop: 1 });
  scans = await createShardedCollection(client, 'live.scans', { _id: 1 }, [{ _id: 3000 }]);
  await scans.insertMany(Array.from({ length: scanCount }, (_, _id) => ({ _id, depot: _id % 10 })));
});
after(() => cluster.destroy());

test('concurrent merges apply each result once while the target moves', async () => {
  const totals = await createShardedCollection(client, 'reports.totals', { depot: 1 }, [
    { depot: 5 },
  ]);
  const pipeline = [
    { $project: { _id: { $mod: ['$_id', 500] }, depot: 1, count: { $literal: 1 } } },
    { $merge: { into: { db: 'reports', coll: 'totals' }, whenMatched: addCounts } },
  ];
  const moveFirstRange = async () => {
    const [range] = await listRanges(client, totals.namespace);
    const recipient = (await listShardNames(client)).find((name) => name !== range.shard);
    await moveRange(client, totals.namespace, range, recipient);
  };
  const runMerge = () => scans.aggregate(pipeline).toArray();
  await Promise.all([runMerge(), runMerge(), moveFirstRange().then(moveFirstRange)]);
  assert.equal(await totals.countDocuments(), 500);
  assert.deepEqual(await totals.distinct('count'), [(2 * scanCount) / 500]);
});

test('the fields of `on` must include the shard key', async () => {
  await createShardedCollection(client, 'live.copies', { depot: 1 });
  const runMerge = (on) => scans.aggregate([{ $merge: { into: 'copies', on } }]).toArray();
  await assert.rejects(runMerge('_id'), { code: 51190 });
  await runMerge(['depot', '_id']);
  assert.equal(await client.db('live').collection('copies').countDocuments(), scanCount);
});

test('a merge into its own input updates each document once', async () => {
  await scans.aggregate([{ $set: { count: 1 } }, { $merge: 'scans' }]).toArray();
  await scans.aggregate([{ $merge: { into: 'scans', whenMatched: addCounts } }]).toArray();
  assert.equal(await scans.countDocuments({ count: 2 }), scanCount);
});
