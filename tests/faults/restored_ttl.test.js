// A restored TTL index must not delete the restored documents unasked.
import assert from 'node:assert/strict';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../harness/process.js';

const documentCount = 200;
let cluster, database;

function runTool(tool, ...argumentList) {
  const backup = [tool === 'backup' ? '--output' : '--input', path.join(cluster.directory, 'copy')];
  return runProcess(waybillBinary, [
    ...[tool, '--directory', cluster.directory],
    ...[...backup, ...argumentList],
  ]);
}

/** Returns once a whole TTL pass over the shard has run after the call. */
async function waitForExpiryPass() {
  const sentinels = database.collection('sentinels');
  for (let count = 0; count < 3; count++) {
    await sentinels.insertOne({ time: new Date(0) });
    await waitUntil('TTL deletes the sentinel', async () => !(await sentinels.findOne()));
  }
}

async function getExpiry(name) {
  const indexes = await database.collection(name).indexes();
  return indexes.find((index) => index.name === 'time_1').expireAfterSeconds;
}

before(async () => {
  cluster = await startCluster({ shards: 1, routers: 1, settings: { ttl_interval_ms: 3_600_000 } });
  database = (await cluster.connect()).db('test');
  const times = { old: new Date(Date.now() - 7_200_000), recent: new Date(), sentinels: null };
  for (const [name, time] of Object.entries(times)) {
    const collection = database.collection(name);
    await collection.createIndex({ time: 1 }, { expireAfterSeconds: 3600 });
    if (time) await collection.insertMany(Array.from({ length: documentCount }, () => ({ time })));
  }
  await runTool('backup');
  await Promise.all(['old', 'recent'].map((name) => database.dropCollection(name)));
  await cluster.runCommand('stop');
  cluster.options.settings = { ttl_interval_ms: 50 };
  await cluster.start();
  database = (await cluster.connect()).db('test');
});

after(() => cluster?.destroy());

test('a copy under another name never expires', async () => {
  await runTool('restore', '--collection', 'test.old', '--as', 'test.old_copy');
  await waitForExpiryPass();
  assert.equal(await database.collection('old_copy').countDocuments(), documentCount);
  await runTool('restore', '--collection', 'test.recent', '--as', 'test.recent_copy');
  assert.equal(await getExpiry('recent_copy'), undefined);
});

test('a plain restore keeps expiry only if no document has expired', async () => {
  const output = await runTool('restore', '--collection', 'test.old');
  await waitForExpiryPass();
  assert.equal(await database.collection('old').countDocuments(), documentCount);
  assert.match(output, /test.old is restored without expiry; 200 documents have expired/);
  await runTool('restore', '--collection', 'test.recent');
  assert.equal(await getExpiry('recent'), 3600);
});

test('--keep-ttl lets the index delete what has expired', async () => {
  await runTool('restore', '--collection', 'test.old', '--as', 'test.expiring', '--keep-ttl');
  await waitForExpiryPass();
  assert.equal(await database.collection('expiring').countDocuments(), 0);
});

test('the collMod that a restore prints resumes expiry', async () => {
  const output = await runTool('restore', '--collection', 'test.old', '--as', 'test.resumed');
  const reply = await database.command(JSON.parse(output.match(/run (\{.*\})/)[1]));
  assert.equal(reply.expireAfterSeconds_new, 3600);
  await waitForExpiryPass();
  assert.equal(await database.collection('resumed').countDocuments(), 0);
});

test('collMod changes a TTL, and refuses what it cannot change', async () => {
  const scans = database.collection('scans');
  await scans.createIndexes([
    { key: { time: 1 }, expireAfterSeconds: 3600 },
    { key: { a: 1, b: 1 } },
  ]);
  const modify = (index) => database.command({ collMod: 'scans', index });
  const reply = await modify({ keyPattern: { time: 1 }, expireAfterSeconds: 86_400 });
  assert.deepEqual([reply.expireAfterSeconds_old, await getExpiry('scans')], [3600, 86_400]);
  await scans.insertOne({ time: new Date(Date.now() - 7_200_000) });
  await waitForExpiryPass();
  assert.equal(await scans.countDocuments({}, { hint: 'time_1' }), 1);

  await assert.rejects(modify({ name: 'absent', expireAfterSeconds: 1 }), { code: 27 });
  await assert.rejects(modify({ name: 'a_1_b_1', expireAfterSeconds: 1 }), { code: 72 });
  await assert.rejects(modify({ name: '_id_', expireAfterSeconds: 1 }), { code: 72 });
  await assert.rejects(modify({ name: 'time_1', expireAfterSeconds: -1 }), { code: 72 });
  await assert.rejects(modify({ name: 'time_1', unique: true }), /collMod.index.unique/);
  await assert.rejects(database.command({ collMod: 'scans', cappedMax: 1 }), /cappedMax/);
  await assert.rejects(database.command({ collMod: 'absent' }), { code: 26 });
});
