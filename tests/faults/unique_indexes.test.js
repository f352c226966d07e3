// What unique indexes report, and which of them can be dropped.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Decimal128, Double, Long } from 'mongodb';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

let cluster;
let client;

before(async () => {
  cluster = await startCompatibleCluster();
  client = await cluster.connect();
});
after(() => cluster?.destroy());

test('keyValue of a duplicate key has the type of the refused value', async () => {
  const database = client.db('ravelo');
  await database.collection('types').createIndex({ weights: -1 }, { unique: true });
  await database.collection('types').insertOne({ weights: 5 });
  for (const weight of [new Double(5), Long.fromNumber(5), new Decimal128('5.0')]) {
    const { writeErrors } = await database.command(
      { insert: 'types', documents: [{ weights: [4, weight] }] },
      { promoteValues: false },
    );
    assert.deepEqual(writeErrors[0].keyValue, { weights: weight });
  }
});

test('a failed unique build names the duplicate key', async () => {
  const scans = client.db('ravelo').collection('built');
  await scans.insertMany([{ depot: 'north' }, { depot: 'north' }]);
  await assert.rejects(scans.createIndex({ depot: 1 }, { unique: true }), {
    code: 11000,
    keyPattern: { depot: 1 },
    keyValue: { depot: 'north' },
  });
});

test('an extra unique index on the shard key can be dropped, but not the last one', async () => {
  const scans = await createShardedCollection(client, 'ravelo.extra', { depot: 1 });
  await scans.createIndex({ depot: 1 }, { unique: true, name: 'extra' });
  await scans.dropIndex('extra');
  await scans.insertMany([{ depot: 'north' }, { depot: 'north' }]);
  await assert.rejects(scans.dropIndex('depot_1'), { code: 370 });
});

test('a key pattern that two indexes have selects neither', async () => {
  const database = client.db('ravelo');
  const parcels = database.collection('ambiguous');
  await parcels.createIndexes([
    { key: { sent: 1 }, name: 'plain' },
    { key: { sent: 1 }, name: 'unique', unique: true },
  ]);
  const indexes = await parcels.indexes();
  const index = { keyPattern: { sent: 1 }, expireAfterSeconds: 0 };
  await assert.rejects(database.command({ collMod: 'ambiguous', index }), { code: 181 });
  await assert.rejects(parcels.dropIndex({ sent: 1 }), { code: 181 });
  await assert.rejects(parcels.findOne({}, { hint: { sent: 1 } }), { code: 27 });
  assert.equal(await parcels.findOne({}, { hint: 'plain' }), null);
  assert.deepEqual(await parcels.indexes(), indexes);
});
