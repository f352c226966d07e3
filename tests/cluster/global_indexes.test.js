import assert from 'node:assert/strict';
import { rm } from 'node:fs/promises';
import path from 'node:path';
import { after, before, beforeEach, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { createShardedCollection, listRanges } from '../harness/sharding.js';

const duplicateKey = 11000;
const rangeLost = 9001440;
const documentCount = 300;
let cluster, client, otherClient, parcels;
let collectionCount = 0;

const makeParcel = (_id) => ({
  _id,
  code: `C${_id}`,
  phones: [_id % 5, 100 + _id],
  rank: (_id * 37) % documentCount,
});
const listIds = (cursor) => cursor.map(({ _id }) => _id).toArray();
const getStalePeer = () => otherClient.db('depot').collection(parcels.collectionName);
const verifyIndex = (index) =>
  client.db('depot').command({ verifyGlobalIndex: parcels.collectionName, index });

// The driver's createIndex drops the options that it does not know.
function createGlobalIndex(key, options = {}, createIndexes = parcels.collectionName) {
  const indexes = [{ key, name: 'refused', global: true, ...options }];
  return client.db('depot').command({ createIndexes, indexes });
}

async function findIndexName(cursor) {
  const { queryPlanner } = await cursor.explain('queryPlanner');
  return queryPlanner.winningPlan.inputStage?.indexName;
}

function listEntryCollections() {
  return listIds(
    client
      .db('config')
      .collection('collections')
      .find({ _id: /^config\.globalIndex/ }),
  );
}

before(async () => {
  cluster = await startCluster({
    shards: 3,
    settings: { cache_bytes: '64MiB', ttl_interval_ms: 200 },
  });
  client = await cluster.connect({ router: 0 });
  otherClient = await cluster.connect({ router: 1 });
});
after(() => cluster.destroy());

beforeEach(async () => {
  await client.db('depot').dropDatabase();
  const middles = [{ _id: 100 }, { _id: 200 }];
  const namespace = `depot.parcels${++collectionCount}`;
  parcels = await createShardedCollection(client, namespace, { _id: 1 }, middles);
  await parcels.insertMany(Array.from({ length: documentCount }, (_, _id) => makeParcel(_id)));
  await createGlobalIndex({ code: 1 }, { name: 'code', unique: true });
  await createGlobalIndex({ phones: 1, rank: -1 }, { name: 'phones' });
});

test('queries have the results of a scan', async () => {
  const partialFilterExpression = { rank: { $gte: 100 } };
  await parcels.updateMany({ _id: { $lt: 50 } }, { $set: { tag: 'early' } });
  await createGlobalIndex({ tag: 1 }, { name: 'tag', partialFilterExpression });
  const queries = [
    ['code', { code: 'C7' }],
    ['code', { code: 'none' }],
    ['code', { code: { $in: ['C7', 'C170', 'C270', 'none'] } }],
    ['phones', { phones: 2.0 }],
    ['phones', { $and: [{ phones: 2 }, { phones: 107 }] }],
    ['phones', { phones: 3, rank: { $gt: 20, $lte: 111 } }],
    ['phones', { phones: 3 }, { sort: { rank: 1 }, limit: 5 }],
    ['phones', { phones: 3, _id: { $mod: [20, 3] } }, { sort: { rank: -1 }, limit: 9 }],
    ['tag', { tag: 'early', rank: { $gt: 200 } }],
    [undefined, { tag: 'early' }],
    [undefined, { phones: [2, 102] }],
    [undefined, { code: null }],
  ];
  for (const [name, filter, options = { sort: { _id: 1 } }] of queries) {
    assert.equal(await findIndexName(parcels.find(filter, options)), name);
    assert.deepEqual(
      await listIds(parcels.find(filter, options)),
      await listIds(parcels.find(filter, { ...options, hint: { $natural: 1 } })),
    );
  }
  assert.equal(await parcels.countDocuments({ phones: 4 }), documentCount / 5);
  assert.equal(
    (await parcels.updateMany({ phones: 4 }, { $set: { phones: 9 } })).modifiedCount,
    60,
  );
  assert.equal((await parcels.findOneAndDelete({ phones: 9 }, { sort: { _id: -1 } }))._id, 299);
  assert.equal((await parcels.deleteMany({ phones: 9 })).deletedCount, 59);
});

test('one of concurrent inserts gets a unique value, and a transaction can hand it over', async () => {
  const results = await Promise.allSettled(
    Array.from({ length: 30 }, (_, index) =>
      getStalePeer().insertOne({ _id: 10 * index + 0.5, code: 'contested' }),
    ),
  );
  assert.deepEqual(
    results.filter(({ status }) => status === 'rejected').map((result) => result['reason'].code),
    Array(29).fill(duplicateKey),
  );
  await client.withSession((session) =>
    session.withTransaction(async () => {
      await parcels.deleteOne({ code: 'C1' }, { session });
      await parcels.updateOne({ code: 'C250' }, { $set: { code: 'C1' } }, { session });
    }),
  );
  assert.equal((await parcels.findOne({ code: 'C1' }))._id, 250);
  await parcels.insertOne({ _id: 1, code: 'C250' });
  assert.equal((await verifyIndex('code')).valid, true);
});

test('bad indexes and documents are refused', async () => {
  await assert.rejects(createGlobalIndex({ rank: 1 }, { hidden: true }), /be hidden/);
  await assert.rejects(createGlobalIndex({ a: 'hashed' }), /hashed field/);
  await assert.rejects(createGlobalIndex({ phones: 1 }, { unique: true }), { code: duplicateKey });
  await assert.rejects(createGlobalIndex({ a: 1 }, {}, 'unsharded'), /needs a sharded collection/);
  await assert.rejects(parcels.insertOne({ phones: 1, rank: [1] }), /only in its first field/);
  const collMod = (await verifyIndex('code')).entryCollection.slice('config.'.length);
  await assert.rejects(
    client.db('config').command({ collMod, validator: { a: 1 } }),
    /reserved collection/,
  );
});

test('a stale router is right after a drop of the index, and after a rename', async () => {
  const stale = getStalePeer();
  assert.equal(await findIndexName(stale.find({ phones: 500 })), 'phones');
  await parcels.dropIndex('phones');
  await parcels.insertOne({ _id: 500, code: 'new', phones: 500 });
  assert.deepEqual(await listIds(stale.find({ phones: 500 })), [500]);

  const renamed = await parcels.rename('renamed');
  await parcels.insertOne({ _id: 501, code: 'newer' });
  assert.deepEqual(await listIds(stale.find({ code: 'newer' })), [501]);
  await assert.rejects(renamed.insertOne({ code: 'C7' }), { code: duplicateKey });
  await renamed.drop();
  await waitUntil(
    'no entry collection is left',
    async () => !(await listEntryCollections()).length,
  );
});

test('the entries of expired documents are removed', async () => {
  const { entryCollection } = await verifyIndex('code');
  const countEntries = async () =>
    (await client.db('admin').command({ dataSize: entryCollection })).numObjects;
  assert.equal(await countEntries(), documentCount);
  assert.equal((await listRanges(client, entryCollection)).length, 6);
  await parcels.updateMany({ phones: 0 }, { $set: { expiresAt: new Date(0) } });
  await parcels.createIndex({ expiresAt: 1 }, { expireAfterSeconds: 0 });
  await waitUntil('a fifth of the entries are gone', async () => (await countEntries()) === 240);
});

const runTool = (...flags) =>
  runProcess(waybillBinary, [...flags, '--directory', cluster.directory]);

/**
 * Takes a backup, gives the codes of the documents from 100 to 139 to those from 0 to 39, and resets
 * the shard of the former. That shard had some of the entries of those codes.
 */
async function loseShardAfterHandover() {
  const backup = path.join(cluster.directory, `backup${collectionCount}`);
  await runTool('backup', '--output', backup);
  const [, { shard }] = await listRanges(client, parcels.namespace);
  await parcels.updateMany({ _id: { $gte: 100, $lte: 151 } }, [{ $set: { code: '$_id' } }]);
  await parcels.updateMany({ _id: { $lt: 40 } }, [
    { $set: { code: { $concat: ['C', { $toString: { $add: ['$_id', 100] } }] } } },
  ]);
  const members = await cluster.getMembers(shard);
  await cluster.killNodes(...members);
  await cluster.removeMarkers(...members);
  for (const member of members) await rm(member.data_directory, { recursive: true });
  for (const member of members) await cluster.startNode(member);
  await cluster.waitForPrimary(shard);
  await cluster.runCommand('reset-shard', shard, '--yes');
  const restoreShard = () => runTool('restore', '--input', backup, '--shard', shard);
  await assert.rejects(restoreShard(), /40 documents were refused, first with: E11000.*code/);
  await assert.rejects(parcels.findOne({ _id: 151 }), { code: rangeLost });
  return { shard, restoreShard };
}

async function checkRebuiltIndexes(expectedCount) {
  assert.deepEqual(await listIds(getStalePeer().find({ code: 'C151' })), [151]);
  for (const name of ['code', 'phones']) {
    await waitUntil('the index is rebuilt', async () => (await verifyIndex(name)).complete);
    const { valid, documentCount } = await verifyIndex(name);
    assert.deepEqual([valid, documentCount], [true, expectedCount]);
  }
  assert.equal(await findIndexName(parcels.find({ code: 'C151' })), 'code');
  assert.deepEqual(await listIds(parcels.find({ code: 'C151' })), [151]);
  await assert.rejects(parcels.insertOne({ code: 'C151' }), { code: duplicateKey });
}

test('restore --shard refuses the keys of other documents until those are gone', async () => {
  const { restoreShard } = await loseShardAfterHandover();
  await parcels.deleteMany({ _id: { $lt: 40 } });
  await restoreShard();
  await checkRebuiltIndexes(documentCount - 40);
  assert.deepEqual(await listIds(parcels.find({ code: 'C100' })), [100]);
});

test('accept-loss after that refusal serves only the other documents', async () => {
  const { shard } = await loseShardAfterHandover();
  await cluster.runCommand('accept-loss', shard, '--ranges', '--yes');
  await checkRebuiltIndexes(documentCount - 40);
  assert.deepEqual(await listIds(parcels.find({ code: 'C100' })), [0]);
});
