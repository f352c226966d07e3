// A member with an empty disk copies a checkpoint of several table files.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { existsSync } from 'node:fs';
import { readdir, rm } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../harness/process.js';

test('the source releases a copied file before the copy has ended', async (context) => {
  const cluster = await startCluster({
    ...{ shards: 1, routers: 1 },
    settings: {
      log_window_bytes: '4MiB',
      maintenance_bytes_per_second: '2MiB',
      shutdown_timeout_ms: 10_000,
    },
  });
  context.after(() => cluster.destroy());
  // Each stop writes one table file.
  for (let fileIndex = 0; fileIndex < 3; fileIndex++) {
    const parcels = (await cluster.connect()).db('test').collection('parcels');
    await parcels.insertMany(Array.from({ length: 1000 }, () => ({ label: randomBytes(2000) })));
    await cluster.runCommand('stop');
    await cluster.start();
    await cluster.waitUntilHealthy();
  }
  const primary = await cluster.waitForPrimary('shard0');
  const getFollower = async () =>
    (await cluster.getMembers('shard0')).find(({ name }) => name !== primary.name);
  const follower = await getFollower();
  await cluster.killNodes(follower);
  await rm(follower.data_directory, { recursive: true });
  await cluster.startNode(follower);

  await waitUntil('the copy has begun', async () => (await getFollower()).rebuild_total_bytes);
  const directory = path.join(primary.data_directory, 'store/checkpoints/1');
  const fileCount = (await readdir(directory)).length;
  await waitUntil('a file is released', async () => (await readdir(directory)).length < fileCount);
  const status = await getFollower();
  assert.ok(status.rebuild_copied_bytes < status.rebuild_total_bytes, JSON.stringify(status));

  await cluster.waitUntilHealthy();
  await waitUntil('the checkpoint is removed', () => !existsSync(directory));
  await runProcess(waybillBinary, ['compare-members', '--directory', cluster.directory]);
});
