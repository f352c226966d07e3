// The sizes of indexes in collStats, $collStats and dbStats.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';

const documentCount = 20_000;
const labelBytes = 200;

let cluster;
let database;
before(async () => {
  cluster = await startCluster({ routers: 1 });
  const client = await cluster.connect();
  database = client.db('ravelo');
  const middles = [{ _id: documentCount / 2 }];
  const parcels = await createShardedCollection(client, 'ravelo.parcels', { _id: 1 }, middles);
  await parcels.insertMany(
    Array.from({ length: documentCount }, (_, _id) => ({
      _id,
      label: String(_id).padEnd(labelBytes, '.'),
      notes: '.'.repeat(1000),
      ...(_id % 10 === 0 && { claim: String(_id).padEnd(labelBytes, '.') }),
    })),
  );
  await parcels.createIndexes([{ key: { label: 1 } }, { key: { claim: 1 }, sparse: true }]);
  await waitUntil('the shards have measured the collection', async () => {
    return (await database.command({ collStats: 'parcels' })).count === documentCount;
  });
});
after(() => cluster?.destroy());

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

test('collStats estimates the bytes of every index', async () => {
  const { indexSizes, totalIndexSize, totalSize, storageSize } = await database.command({
    collStats: 'parcels',
  });
  assert.deepEqual(Object.keys(indexSizes), ['_id_', 'label_1', 'claim_1']);
  // Documents are stored in the order of _id, so that index has no entries.
  assert.equal(indexSizes._id_, 0);
  const entryBytes = indexSizes.label_1 / documentCount;
  assert.ok(entryBytes > labelBytes && entryBytes < labelBytes + 50, `${entryBytes}`);
  const sparseShare = indexSizes.claim_1 / indexSizes.label_1;
  assert.ok(sparseShare > 0.09 && sparseShare < 0.11, `${sparseShare}`);
  assert.equal(totalIndexSize, sumValues(Object.values(indexSizes)));
  assert.equal(totalSize, storageSize + totalIndexSize);
});

test('$collStats and dbStats report the index sizes in the requested scale', async () => {
  const { totalIndexSize } = await database.command({ collStats: 'parcels' });
  const pipeline = [{ $collStats: { storageStats: { scale: 1024 } } }];
  const shards = await database.collection('parcels').aggregate(pipeline).toArray();
  const shardSizes = shards.flatMap(({ storageStats }) => Object.values(storageStats.indexSizes));
  const { indexSize } = await database.stats({ scale: 1024 });
  for (const kibibytes of [sumValues(shardSizes), indexSize]) {
    assert.ok(Math.abs((1024 * kibibytes) / totalIndexSize - 1) < 0.05, `${kibibytes}`);
  }
});
