// The balancer and changes of the topology, under checked load. The tests share one cluster and
// run in order.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startBench } from '../harness/bench.js';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { listRanges, listShardNames } from '../harness/sharding.js';

const namespace = 'ravelo.shipments';
const maxRangeBytes = 2 << 20;
const documents = 6000;

let cluster;
let client;
let admin;
let bench;
before(async () => {
  cluster = await startCluster({
    shards: 2,
    settings: { max_range_bytes: maxRangeBytes, balancer_min_size_difference_bytes: 65_536 },
  });
  client = await cluster.connect();
  admin = client.db('admin');
  bench = startBench({
    ...{ uri: cluster.uri, documents, ranges: 1, 'skip-spread': true, zipf: 0 },
    ...{ mix: 'read=80,update=20', threads: 1, connections: 8, rate: 150, duration: 3600 },
  });
  await bench.waitUntilRunning();
});
after(() => {
  bench?.stop();
  return cluster?.destroy();
});

function waitUntilBalanced(shardCount) {
  return waitUntil(`${shardCount} shards are within 10% of the mean size`, async () => {
    const [{ shards }] = await admin
      .aggregate([{ $shardedDataDistribution: {} }, { $match: { ns: namespace } }])
      .toArray();
    const mean = shards.reduce((sum, shard) => sum + shard.ownedSizeBytes, 0) / shardCount;
    const isEven = (shard) => Math.abs(shard.ownedSizeBytes - mean) <= mean / 10;
    return shards.length === shardCount && shards.every(isEven);
  });
}

test('the balancer splits and spreads a collection across a config failover', async () => {
  await waitUntil(
    'a range was split',
    async () => (await listRanges(client, namespace)).length > 1,
  );
  const primary = await cluster.waitForPrimary('config');
  await cluster.killNodes(primary);
  await cluster.startNode(primary);
  await waitUntilBalanced(2);
  assert.ok((await listRanges(client, namespace)).length >= (documents * 2000) / maxRangeBytes);
});

test('an added shard receives its share', async () => {
  await cluster.runCommand('add-shard');
  assert.deepEqual(await listShardNames(client), ['shard0', 'shard1', 'shard2']);
  await waitUntilBalanced(3);
});

test('addShard refuses an address at which no such shard runs', async () => {
  const [member] = await cluster.getMembers('shard0');
  await assert.rejects(admin.command({ addShard: `shard9/127.0.0.1:${member.port}` }), {
    codeName: 'OperationFailed',
  });
});

test('removeShard drains unsharded collections too, even with the balancer off', async () => {
  await admin.command({ balancerStop: 1 });
  await admin.command({ enableSharding: 'office', primaryShard: 'shard1' });
  await client.db('office').collection('depots').insertOne({ _id: 'Leeds' });
  await client.db('office').createCollection('empty');

  assert.equal((await admin.command({ removeShard: 'shard1' })).state, 'started');
  await waitUntil(
    'shard1 is removed',
    async () => (await admin.command({ removeShard: 'shard1' })).state === 'completed',
  );
  await cluster.killNodes(...(await cluster.getMembers('shard1')));

  assert.deepEqual(await listShardNames(client), ['shard0', 'shard2']);
  for (const router of [0, 1]) {
    const office = (await cluster.connect({ router })).db('office');
    assert.deepEqual(await office.collection('depots').findOne(), { _id: 'Leeds' });
  }
  // The drop does not wait for the removed shard.
  assert.equal(await client.db('office').dropDatabase(), true);
});

test('a new router finds a shard whose members have all been replaced', async () => {
  for (const member of await cluster.getMembers('shard0')) {
    await cluster.runCommand('replace-member', member.name);
  }
  const router = await cluster.getRouter(1);
  await cluster.killNodes(router);
  await cluster.startNode(router);
  const shipments = (await cluster.connect({ router: 1 })).db('ravelo').collection('shipments');
  assert.equal(await shipments.countDocuments(), documents);
});

test('no client saw an error or a wrong answer', async () => {
  bench.stop();
  const { exitCode, stderr, report } = await bench.result;
  assert.equal(exitCode, 0, stderr);
  assert.equal(report.totals.errors, 0, stderr);
  assert.equal(report.totals.verified_shipments, documents);
});
