import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { getPeerProgram, runProcess } from '../harness/process.js';
import { mkdir, writeFile } from 'node:fs/promises';
import path from 'node:path';

let cluster;
let home;
before(async () => {
  cluster = await startCompatibleCluster();
  home = path.join(cluster.directory, 'home');
  const settingsDirectory = path.join(home, '.mongodb/mongosh');
  await mkdir(settingsDirectory, { recursive: true });
  const settings = { enableTelemetry: false, disableGreetingMessage: true, updateURL: '' };
  await writeFile(path.join(settingsDirectory, 'config'), JSON.stringify(settings));
  await runShell(`
    sh.stopBalancer();
    sh.enableSharding('ravelo');
    sh.shardCollection('ravelo.shipments', { _id: 1 });
    db.shipments.insertMany(Array.from({ length: 100 }, (_, _id) => ({ _id, depot: _id % 4 })));
    sh.splitAt('ravelo.shipments', { _id: 50 });
    const { shards } = db.adminCommand({ listShards: 1 });
    sh.moveChunk('ravelo.shipments', { _id: 0 }, shards[0]._id);
    sh.moveChunk('ravelo.shipments', { _id: 50 }, shards[1]._id);
  `);
});
after(() => cluster?.destroy());

function runShell(...scripts) {
  const argumentList = [`${cluster.uri}ravelo`, '--quiet', '--norc'];
  argumentList.push(...scripts.flatMap((script) => ['--eval', script]));
  return runProcess(getPeerProgram('mongosh', 'mongosh'), argumentList, { env: { HOME: home } });
}

test('reads, writes and aggregates', async () => {
  const output = await runShell(`
    db.shipments.createIndex({ depot: 1 });
    db.shipments.updateMany({ depot: 1 }, { $set: { late: true } });
    JSON.stringify([
      db.shipments.findOne({ _id: 53 }),
      db.shipments.countDocuments({ late: true }),
      db.shipments.aggregate([{ $group: { _id: null, sum: { $sum: '$depot' } } }]).next().sum,
      db.shipments.getIndexes().map((index) => index.name).sort(),
    ]);
  `);
  assert.deepEqual(JSON.parse(output), [
    { _id: 53, depot: 1, late: true },
    25,
    150,
    ['_id_', 'depot_1'],
  ]);
});

test('shows databases and collections', async () => {
  assert.match(await runShell('show dbs'), /ravelo/);
  assert.match(await runShell('show collections'), /shipments/);
});

test('sh.status() shows the ranges and their owners', async () => {
  const output = await runShell('sh.status()');
  assert.match(output, /ravelo\.shipments/);
  assert.match(output, /min: \{ _id: 50 \}, max: \{ _id: MaxKey\(\) \}, 'on shard': 'shard1'/);
  assert.match(output, /'Migration Results for the last 24 hours': \{ '[1-9]': 'Success' \}/);
});

test('getShardDistribution() and stats() show both shards', async () => {
  const output = await runShell('db.shipments.getShardDistribution()');
  assert.match(output, /Shard shard0[^]*Totals/);
  assert.match(output, /Shard shard1[^]*Totals/);
  const shards = await runShell('Object.keys(db.shipments.stats().shards).sort().join()');
  assert.equal(shards.trim(), 'shard0,shard1');
});

test('db.currentOp() lists itself', async () => {
  const output = await runShell('db.currentOp({ ns: /^admin/ }).inprog.length');
  assert.ok(Number(output) >= 1, output);
});
