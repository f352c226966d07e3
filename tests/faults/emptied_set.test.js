// All three members of a replica set restart with empty data directories.
import assert from 'node:assert/strict';
import { cp, readFile, rename, rm } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';
import { makeFixtureCluster, unpackDataFixture } from '../operations/data_fixture.js';

const namespace = 'tracking.shipments';
const lostSet = /A lost replica set/;
const lostRange = { code: 9001440, message: /waybill restore --shard shard1/ };

/** Returns a cluster with the documents 0 to 49 on shard0, and 50 to 99 on shard1. */
async function startLoadedCluster(context) {
  const cluster = await startCluster({ settings: { request_timeout_ms: 2000 } });
  context.after(() => cluster.destroy());
  const client = await cluster.connect({ router: 0, retryReads: false, retryWrites: false });
  const shipments = await createShardedCollection(client, namespace, { _id: 1 }, [{ _id: 50 }]);
  await shipments.createIndex({ depot: 1 });
  await shipments.insertMany(Array.from({ length: 100 }, (_, _id) => ({ _id, depot: _id % 2 })));
  return { cluster, client, shipments };
}

/** Reboots the set's members after `replaceData(member)` has changed their data directories. */
async function restartSet(cluster, setName, replaceData) {
  const members = await cluster.getMembers(setName);
  await cluster.killNodes(...members);
  await cluster.removeMarkers(...members);
  for (const member of members) await replaceData(member);
  for (const member of members) await cluster.startNode(member);
  await cluster.waitForPrimary(setName);
}

const removeData = (member) => rm(member.data_directory, { recursive: true });
const saveData = (member) =>
  cp(member.data_directory, `${member.data_directory}.saved`, { recursive: true });

async function restoreData(member) {
  await removeData(member);
  await cp(`${member.data_directory}.saved`, member.data_directory, { recursive: true });
}

/** Exchanges the member's data directory with the saved one. */
async function swapData({ data_directory: directory }) {
  await rename(directory, `${directory}.swapped`);
  await rename(`${directory}.saved`, directory);
  await rename(`${directory}.swapped`, `${directory}.saved`);
}

async function connectToRestartedRouter(cluster) {
  const router = await cluster.getRouter(1);
  await cluster.killNodes(router);
  await cluster.startNode(router);
  return cluster.connect({ router: 1, retryReads: false });
}

function runTool(cluster, tool, ...argumentList) {
  return runProcess(waybillBinary, [tool, '--directory', cluster.directory, ...argumentList]);
}

async function addShard(cluster, client, name) {
  const addresses = (await cluster.getMembers(name)).map(({ port }) => `127.0.0.1:${port}`);
  return client.db('admin').command({ addShard: `${name}/${addresses}` });
}

test('an emptied shard fails every path, until it is reset and restored', async (context) => {
  const { cluster, client, shipments } = await startLoadedCluster(context);
  const backup = path.join(cluster.directory, 'backup');
  await runTool(cluster, 'backup', '--output', backup);
  await shipments.deleteOne({ _id: 0 });
  await restartSet(cluster, 'shard1', removeData);

  await assert.rejects(runTool(cluster, 'backup', '--output', `${backup}2`), lostSet);
  await assert.rejects(runTool(cluster, 'compare-members'), lostSet);
  const fresh = (await connectToRestartedRouter(cluster)).db('tracking').collection('shipments');
  const ranges = await listRanges(client, namespace);
  await Promise.all([
    ...[shipments, fresh].flatMap((collection) =>
      [
        collection.countDocuments(),
        collection.estimatedDocumentCount(),
        collection.findOne({ _id: 70 }, { readPreference: 'secondary' }),
        collection.insertOne({ _id: 200 }),
      ].map((request) => assert.rejects(request, lostSet)),
    ),
    assert.rejects(addShard(cluster, client, 'shard1'), lostSet),
    assert.rejects(
      client
        .db('admin')
        .command({ moveRange: namespace, min: ranges[1].min, toShard: 'shard0', maxTimeMS: 2000 }),
    ),
  ]);
  assert.deepEqual(await fresh.findOne({ _id: 1 }), { _id: 1, depot: 1 });

  await cluster.runCommand('reset-shard', 'shard1', '--yes');
  await assert.rejects(shipments.countDocuments(), lostRange);
  await assert.rejects(fresh.insertOne({ _id: 50, depot: 'new' }), lostRange);
  assert.equal(await shipments.countDocuments({ _id: { $lt: 50 } }), 49);
  const output = await runTool(cluster, 'restore', '--input', backup, '--shard', 'shard1');
  assert.match(output, /inserted 50 documents on shard1/);
  assert.match(output, /Lost: the writes to the ranges of shard1/);
  // Writes after the backup survive on the other shard.
  assert.equal(await fresh.countDocuments({}, { hint: { depot: 1 } }), 99);
  assert.equal(await fresh.findOne({ _id: 0 }), null);
  await assert.rejects(
    runTool(cluster, 'restore', '--input', backup, '--shard', 'shard1'),
    /has no lost ranges/,
  );
  await moveRange(client, namespace, ranges[1], 'shard0');
  await runTool(cluster, 'compare-members');
});

test('reset-shard and addShard name a shard whose markers prevent an election', async (context) => {
  const cluster = await startCluster();
  context.after(() => cluster.destroy());
  const client = await cluster.connect();
  const members = await cluster.getMembers('shard1');
  await cluster.killNodes(...members);
  for (const member of members) await removeData(member);
  for (const member of members) await cluster.startNode(member);
  await Promise.all([
    assert.rejects(
      cluster.runCommand('reset-shard', 'shard1', '--yes'),
      /shard1 has no primary[^]*shard1-0 is recovering[^]*delete their restart markers/,
    ),
    assert.rejects(
      addShard(cluster, client, 'shard1'),
      /Timeout: the primary of shard1 did not answer/,
    ),
  ]);
});

test('reset-shard leaves an intact shard alone, and lets a lost one be removed', async (context) => {
  const { cluster, client, shipments } = await startLoadedCluster(context);
  await assert.rejects(cluster.runCommand('reset-shard', 'shard1', '--yes'), /nothing was changed/);
  assert.equal(await shipments.countDocuments(), 100);

  await restartSet(cluster, 'shard1', removeData);
  await cluster.runCommand('reset-shard', 'shard1', '--yes');
  await assert.rejects(cluster.runCommand('accept-loss', 'shard1', '--ranges'), /--yes/);
  await cluster.runCommand('accept-loss', 'shard1', '--ranges', '--yes');
  const admin = client.db('admin');
  await admin.command({ balancerStart: 1 });
  await waitUntil(
    'the shard is removed',
    async () => (await admin.command({ removeShard: 'shard1' })).state === 'completed',
  );
  assert.equal(await shipments.countDocuments(), 50);
});

test('an emptied config service gives errors, and cannot adopt the old shards', async (context) => {
  const { cluster, client, shipments } = await startLoadedCluster(context);
  await restartSet(cluster, 'config', removeData);
  const fresh = await connectToRestartedRouter(cluster);

  await assert.rejects(fresh.db('tracking').collection('shipments').countDocuments(), lostSet);
  await assert.rejects(fresh.db('tracking').listCollections().toArray(), lostSet);
  await assert.rejects(fresh.db('admin').command({ listDatabases: 1 }), lostSet);
  await assert.rejects(addShard(cluster, fresh, 'shard0'), lostSet);
  await assert.rejects(client.db('tracking').listCollections().toArray(), lostSet);
  await assert.rejects(client.db('other').collection('unknown').findOne(), lostSet);
  const backup = path.join(cluster.directory, 'backup');
  await assert.rejects(runTool(cluster, 'backup', '--output', backup), lostSet);
  // A router that holds the collection's map goes on serving it.
  assert.equal(await shipments.countDocuments(), 100);
});

test('recover-config rebuilds the catalog with every write, and fences the former disks', async (context) => {
  const { cluster, client, shipments } = await startLoadedCluster(context);
  await client.db('tracking').command({ createUser: 'clerk', pwd: 'secret', roles: ['read'] });
  await client.db('tracking').collection('dropped').insertOne({});
  const backup = path.join(cluster.directory, 'backup');
  await runTool(cluster, 'backup', '--output', backup);
  // The backup knows none of this.
  await client.db('tracking').dropCollection('dropped');
  await client.db('admin').command({ moveRange: namespace, min: { _id: 25 }, toShard: 'shard1' });
  await client.db('admin').command({ shardCollection: 'depots.scans', key: { _id: 'hashed' } });
  await client
    .db('depots')
    .collection('scans')
    .insertMany(Array.from({ length: 100 }, () => ({})));
  await client.db('depots').collection('plain').createIndex({ code: 1 }, { unique: true });
  await client.db('depots').command({ collMod: 'plain', validator: { isLost: { $ne: true } } });
  await assert.rejects(cluster.runCommand('recover-config', '--yes'), /only an empty one/);
  await shipments.countDocuments();
  await restartSet(cluster, 'config', (member) => saveData(member).then(() => removeData(member)));
  await shipments.insertOne({ _id: 100, depot: 0 });

  const target = ['--settings', path.join(cluster.directory, 'run/router-0.toml')];
  const recover = (...options) =>
    runProcess(waybillBinary, ['cluster', 'recover-config', '--yes', ...target, ...options]);
  const [{ port }] = await cluster.getMembers('shard0');
  await assert.rejects(recover('--shard', `shard0/127.0.0.1:${port}`), /also had shard1/);
  await assert.rejects(
    recover('--shard', `shard0/127.0.0.1:${port}`, '--discard', 'shard1'),
    /shard1 is not lost/,
  );
  assert.equal(await shipments.countDocuments(), 101);
  const output = await recover('--backup', backup);
  assert.match(output, /Recovered 3 collections from 2 shards, and 1 users/);
  assert.match(output, /tracking.dropped is in the backup but on none/);

  await assert.rejects(shipments.insertOne({ _id: 101 }), lostSet);
  const fresh = await connectToRestartedRouter(cluster);
  const recovered = fresh.db('tracking').collection('shipments');
  const ranges = await listRanges(fresh, namespace);
  assert.deepEqual(
    ranges.map(({ shard }) => shard),
    ['shard0', 'shard1'],
  );
  assert.equal(await recovered.countDocuments({}, { hint: { depot: 1 } }), 101);
  assert.equal(await fresh.db('depots').collection('scans').countDocuments(), 100);
  await assert.rejects(fresh.db('depots').collection('plain').insertMany([{}, {}]), {
    code: 11000,
  });
  const invalid = { code: 'a', isLost: true };
  await assert.rejects(fresh.db('depots').collection('plain').insertOne(invalid), { code: 121 });
  assert.equal((await fresh.db('tracking').command({ usersInfo: 'clerk' })).users.length, 1);
  await moveRange(fresh, namespace, ranges[1], 'shard0');
  await recovered.createIndex({ code: 1 });
  await fresh.db('depots').dropDatabase();
  await runTool(cluster, 'backup', '--output', `${backup}2`);
  await cluster.runCommand('status');

  await restartSet(cluster, 'config', swapData);
  const former = await connectToRestartedRouter(cluster);
  await assert.rejects(former.db('tracking').command({ drop: 'shipments', maxTimeMS: 1500 }));
  await restartSet(cluster, 'config', swapData);
  const last = await connectToRestartedRouter(cluster);
  assert.equal(await last.db('tracking').collection('shipments').countDocuments(), 101);
});

test('recover-config keeps collations, views, and text and geospatial indexes', async (context) => {
  const { cluster, client } = await startLoadedCluster(context);
  const place = { type: 'Point', coordinates: [10, 50] };
  const collation = { locale: 'de', strength: 1 };
  const depots = await client.db('tracking').createCollection('depots', { collation });
  await depots.createIndexes([
    { key: { city: 1 }, unique: true },
    { key: { place: '2dsphere' } },
    { key: { note: 'text' }, collation: { locale: 'simple' } },
  ]);
  await depots.insertOne({ city: 'Köln', place, note: 'door jammed' });
  const pipeline = [{ $match: { depot: 1 } }];
  await client.db('tracking').createCollection('odd', { viewOn: 'shipments', pipeline });
  await restartSet(cluster, 'config', removeData);
  const target = ['--settings', path.join(cluster.directory, 'run/router-0.toml')];
  for (const name of ['shard0', 'shard1']) {
    const [{ port }] = await cluster.getMembers(name);
    target.push('--shard', `${name}/127.0.0.1:${port}`);
  }
  await runProcess(waybillBinary, ['cluster', 'recover-config', '--yes', ...target]);

  const database = (await connectToRestartedRouter(cluster)).db('tracking');
  const recovered = database.collection('depots');
  const filters = [
    { city: 'KOLN' },
    { place: { $near: { $geometry: place } } },
    { $text: { $search: 'jam' } },
  ];
  for (const filter of filters) assert.equal((await recovered.find(filter).toArray()).length, 1);
  await assert.rejects(recovered.insertOne({ city: 'koln' }), { code: 11000 });
  assert.equal(await database.collection('odd').countDocuments(), 50);
});

test('a config service that was rolled back creates no collection', async (context) => {
  const { cluster, client } = await startLoadedCluster(context);
  const createCollection = async (owner, database) => {
    await owner.db('admin').command({ enableSharding: database, primaryShard: 'shard0' });
    return owner.db(database).createCollection('parcels');
  };
  await restartSet(cluster, 'config', saveData);
  await (await createCollection(client, 'first')).insertOne({ _id: 'first' });
  await restartSet(cluster, 'config', restoreData);

  const fresh = await connectToRestartedRouter(cluster);
  await assert.rejects(createCollection(fresh, 'second'), /catalog is outdated/);
  await assert.rejects(fresh.db('second').collection('parcels').findOne(), /catalog is outdated/);
  await assert.rejects(cluster.runCommand('status'), /catalog is outdated/);
});

test('format 1 sets get identifiers, unless one was emptied before the upgrade', async (context) => {
  const cluster = await makeFixtureCluster();
  context.after(() => cluster.destroy());
  await unpackDataFixture('format_1.tar.xz', cluster);
  for (const index of [0, 1, 2])
    await rm(path.join(cluster.directory, `shard1-${index}`), { recursive: true });
  await cluster.start();
  const { log_file: logFile } = await cluster.waitForPrimary('config');
  await waitUntil('the config primary refuses the shard', async () =>
    /shard_identity_mismatch.*shard1 has lost its ranges/.test(await readFile(logFile, 'utf8')),
  );
  const shipments = (await cluster.connect({ retryReads: false }))
    .db('tracking')
    .collection('shipments');
  await assert.rejects(shipments.countDocuments({}, { maxTimeMS: 500 }));
  await assert.rejects(cluster.runCommand('status'), /has not confirmed the identity of shard1/);

  await assert.rejects(cluster.runCommand('reset-shard', 'shard1', '--yes'), /finalize-upgrade/);
  await cluster.runCommand('finalize-upgrade', '--lost-shard', 'shard1');
  await cluster.runCommand('reset-shard', 'shard1', '--yes');
  await cluster.runCommand('accept-loss', 'shard1', '--ranges', '--yes');
  await runTool(cluster, 'backup', '--output', path.join(cluster.directory, 'backup'));
  await restartSet(cluster, 'shard0', removeData);
  await assert.rejects(runTool(cluster, 'compare-members'), lostSet);
});

test('a disk of the lost set cannot join its successor', async (context) => {
  const { cluster, shipments } = await startLoadedCluster(context);
  await restartSet(cluster, 'shard1', (member) => saveData(member).then(() => removeData(member)));
  await cluster.runCommand('reset-shard', 'shard1', '--yes');
  await cluster.runCommand('accept-loss', 'shard1', '--ranges', '--yes');
  await shipments.insertOne({ _id: 500 });
  const member = (await cluster.getMembers('shard1')).find(({ state }) => state !== 'primary');
  await cluster.killNodes(member);
  await restoreData(member);
  await cluster.startNode(member);

  for (let _id = 501; _id < 700; _id++) await shipments.insertOne({ _id });
  const filter = { _id: { $gte: 50 } };
  for (const readPreference of ['primary', 'secondaryPreferred', 'secondaryPreferred']) {
    assert.equal(await shipments.findOne({ _id: 70 }, { readPreference }), null);
  }
  assert.equal(await shipments.countDocuments(filter), 200);
  await assert.rejects(runTool(cluster, 'compare-members'), lostSet);
});
