// The statements of an unordered command that lack the shard key run concurrently.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import {
  createShardedCollection,
  listRanges,
  listShardNames,
  moveRange,
} from '../harness/sharding.js';

const ids = Array.from({ length: 600 }, (_, index) => index);
const increment = { $inc: { count: 1 } };
let cluster, client;

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
  client = await cluster.connect();
  await client.db('admin').command({ balancerStop: 1 });
});
after(() => cluster.destroy());

async function createParcels(name) {
  const parcels = await createShardedCollection(client, `batches.${name}`, { lane: 1 }, [
    { lane: 5 },
  ]);
  await parcels.insertMany(
    ids.map((_id) => ({ _id, lane: _id % 10, count: 0, tags: [_id, -_id - 1] })),
  );
  await parcels.createIndex({ tags: 1 });
  return parcels;
}

for (const operation of ['updateOne', 'updateMany']) {
  test(`each ${operation} applies once while ranges move`, async () => {
    const parcels = await createParcels(operation);
    const statements = ids.map((_id) => ({ [operation]: { filter: { _id }, update: increment } }));
    let isMoving = true;
    const moveRanges = async () => {
      for (const index of [0, 1, 0]) {
        const range = (await listRanges(client, parcels.namespace)).at(-index);
        const recipient = (await listShardNames(client)).find((name) => name !== range.shard);
        await moveRange(client, parcels.namespace, range, recipient);
      }
    };
    const moves = moveRanges().finally(() => (isMoving = false));
    let batchCount = 0;
    for (; isMoving; ++batchCount) {
      const result = await parcels.bulkWrite(statements, { ordered: false });
      assert.equal(result.modifiedCount, ids.length);
    }
    await moves;
    assert.deepEqual(await parcels.distinct('count'), [batchCount]);
  });
}

test('statements that share a document or fail get their own results', async () => {
  const parcels = await createParcels('shared');
  const tags = ids.slice(0, 50).flatMap((id) => [id, -id - 1]);
  const updates = tags.map((tag) => ({ q: { tags: tag, count: 0 }, u: increment }));
  updates.splice(
    10,
    0,
    { q: { tags: 100 }, u: { $inc: { tags: 1 } } },
    { q: { tags: 101, a: { $unknown: 1 } }, u: increment },
  );
  const reply = await client.db('batches').command({ update: 'shared', updates, ordered: false });
  assert.deepEqual(
    reply.writeErrors.map(({ index, code }) => [index, code]),
    [
      [10, 14],
      [11, 2],
    ],
  );
  assert.equal(reply.nModified, 50);
  assert.equal(await parcels.countDocuments({ count: 1 }), 50);
});
