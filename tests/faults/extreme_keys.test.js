// Cases that tests/hostile found, reduced.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { MaxKey } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';

let cluster;
let client;

before(async () => {
  cluster = await startCluster({ routers: 1 });
  client = await cluster.connect();
});
after(() => cluster?.destroy());

const listNumbers = (length) => Array.from({ length }, (_, index) => index);

for (const [name, value] of Object.entries({ maxKey: new MaxKey(), regex: /a/ })) {
  test(`a split at the median chooses no ${name}, so that every range can be named`, async () => {
    const collection = await createShardedCollection(client, `test.${name}`, { k: 1 });
    await collection.insertMany([{ k: 1 }, { k: 2 }, { k: value }]);
    await client.db('admin').command({ split: collection.namespace, find: { k: 1 } });
    const ranges = await listRanges(client, collection.namespace);
    assert.deepEqual(
      ranges.map(({ max }) => max.k),
      [2, new MaxKey()],
    );
    await moveRange(client, collection.namespace, ranges[1], 'shard1');
    assert.equal(await collection.countDocuments(), 3);
  });
}

test('statements without the shard key do not conflict with earlier ones of their batch', async () => {
  const collection = await createShardedCollection(client, 'test.keyless', { k: 1 }, [{ k: 0 }]);
  const updates = listNumbers(3000).map((n) => ({ q: { n }, u: { $set: { a: 1 } }, upsert: true }));
  const reply = await client
    .db('test')
    .command({ update: collection.collectionName, updates, ordered: false });
  assert.deepEqual(
    reply.writeErrors.map(({ code }) => code),
    updates.map(() => 61),
  );
});

test('a scan of a multikey index is not quadratic in the length of the arrays', async () => {
  const collection = client.db('test').collection('multikey');
  await collection.createIndex({ list: 1 });
  await collection.insertMany(listNumbers(3).map((_id) => ({ _id, list: listNumbers(100_000) })));
  for (const direction of [1, -1]) {
    const options = {
      hint: { list: 1 },
      sort: { list: direction },
      projection: { _id: 1 },
      maxTimeMS: 60_000,
    };
    const documents = await collection.find({ list: { $gte: 0 } }, options).toArray();
    assert.deepEqual(documents.map(({ _id }) => _id).sort(), [0, 1, 2]);
  }
});
