// A long checked run with migrations, failovers and drops. The shipments are only read and updated,
// and the caches and logs are small, so any lasting growth is a leak.
import assert from 'node:assert/strict';
import { runProcess } from '../../tests/harness/process.js';
import {
  getSum,
  printResult,
  readMemoryMegabytes,
  repeatUntil,
  summarizeReport,
} from './scale_cluster.js';

/** @typedef {import('./scale_cluster.js').ScaleCluster} ScaleCluster */

const scanCount = 2000;

/**
 * Drops and recreates a second collection, and checks that it holds only the new documents.
 * @param {import('mongodb').MongoClient} client
 * @param {number} generation
 */
async function recreateCollection(client, generation) {
  const scans = client.db('ravelo').collection('scans');
  await scans.drop();
  await client.db('admin').command({ shardCollection: 'ravelo.scans', key: { _id: 'hashed' } });
  await scans.insertMany(
    Array.from({ length: scanCount }, () => ({ generation, padding: 'x'.repeat(2000) })),
  );
  assert.equal(await scans.countDocuments({ generation }), scanCount);
  assert.equal(await scans.countDocuments(), scanCount);
}

/**
 * @param {import('./scale_cluster.js').NodeStatus[]} nodes
 * @param {string} suffix Appended to each data directory.
 */
async function readDiskMegabytes(nodes, suffix) {
  const directories = nodes.map((node) => node.data_directory + suffix);
  // du fails if a file vanishes while it runs, but still prints the total.
  const output = await runProcess('sh', ['-c', 'du -scB1 "$@" | tail -1', 'sh', ...directories]);
  return parseInt(output) / 1e6;
}

/**
 * @param {ScaleCluster} cluster
 * @param {import('mongodb').MongoClient} client
 */
async function readResources(cluster, client) {
  const { router, shard, config } = {
    router: await cluster.getNodesByRole('router'),
    shard: await cluster.getNodesByRole('shard'),
    config: await cluster.getNodesByRole('config'),
  };
  return {
    router_memory_mb: getSum(await readMemoryMegabytes(router)),
    shard_memory_mb: getSum(await readMemoryMegabytes(shard)),
    config_memory_mb: getSum(await readMemoryMegabytes(config)),
    shard_disk_mb: await readDiskMegabytes(shard, ''),
    shard_store_mb: await readDiskMegabytes(shard, '/store'),
    config_disk_mb: await readDiskMegabytes(config, ''),
    ranges: await client.db('config').collection('chunks').countDocuments(),
  };
}

/** @param {ScaleCluster} cluster */
export async function measureSoak(cluster) {
  await cluster.create({ cache_bytes: 16 << 20, log_window_bytes: 8 << 20 });
  await cluster.loadShipments();
  const client = await cluster.connect({ router: 0 });
  const { result } = await cluster.startWorkload({
    mix: 'read=80,update=20',
    'move-interval-ms': 1000,
  });
  let killCount = 0;
  let minute = 0;
  await Promise.all([
    repeatUntil(result, 20_000, () => cluster.restartRandomPrimary().then(() => killCount++)),
    repeatUntil(result, 60_000, async () => {
      await recreateCollection(client, ++minute);
      printResult({ minute, ...(await readResources(cluster, client)) });
    }),
  ]);
  const report = await cluster.finishWorkload();
  printResult({ killed_primaries: killCount, drops: minute, ...summarizeReport(report) });
}
