import assert from 'node:assert/strict';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection, listRanges } from '../harness/sharding.js';

test('allowPartialResults omits a shard that is down, and says so', async (context) => {
  const settings = { cache_bytes: '64MiB', request_timeout_ms: 2000 };
  const cluster = await startCluster({ shards: 2, routers: 1, settings });
  context.after(() => cluster.destroy());
  const client = await cluster.connect({ retryReads: false });
  await client.db('admin').command({ balancerStop: 1 });
  const parcels = await createShardedCollection(client, 'partial.parcels', { _id: 1 }, [
    { _id: 3 },
  ]);
  await parcels.insertMany([0, 1, 2, 3, 4, 5].map((_id) => ({ _id, kg: -_id })));
  await parcels.createIndex({ kg: 1 });
  const findIds = async (options) => {
    const { cursor } = await client
      .db('partial')
      .command({ find: 'parcels', allowPartialResults: true, ...options });
    return [cursor.firstBatch.map(({ _id }) => _id), cursor.partialResultsReturned];
  };
  assert.deepEqual(await findIds({ sort: { _id: 1 } }), [[0, 1, 2, 3, 4, 5], undefined]);

  const [{ shard }] = await listRanges(client, parcels.namespace);
  await cluster.killNodes(...(await cluster.getMembers(shard)));
  const results = await Promise.all([
    findIds({}),
    findIds({ sort: { _id: 1 }, limit: 2 }),
    findIds({ sort: { kg: 1 }, skip: 1 }),
    findIds({ sort: { absent: 1, _id: -1 } }),
    findIds({ filter: { _id: 1 } }),
    findIds({ filter: { _id: { $in: [1, 4] } } }),
    findIds({ filter: { _id: 4 } }),
    assert.rejects(findIds({ allowPartialResults: false })),
    assert.rejects(findIds({ filter: { $expr: { $divide: [1, { $subtract: ['$_id', 4] }] } } }), {
      code: 2,
    }),
  ]);
  assert.deepEqual(results.slice(0, 7), [
    [[3, 4, 5], true],
    [[3, 4], true],
    [[4, 3], true],
    [[5, 4, 3], true],
    [[], true],
    [[4], true],
    [[4], undefined],
  ]);
});
