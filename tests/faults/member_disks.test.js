// A set never continues from disks that lack what it has acknowledged.
import assert from 'node:assert/strict';
import { mkdtemp, readdir, rename, rm } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';

async function startShard(context) {
  const markerRoot = await mkdtemp('/dev/shm/waybill-test-');
  const settings = { marker_directory: markerRoot };
  const cluster = await startCluster({ shards: 1, routers: 1, settings });
  context.after(async () => {
    await cluster.destroy();
    await rm(markerRoot, { recursive: true, force: true });
  });
  const parcels = (await cluster.connect()).db('test').collection('parcels');
  await parcels.insertOne({ _id: 1 });
  const [clusterId] = await readdir(markerRoot);
  return { cluster, parcels, markerDirectory: path.join(markerRoot, clusterId) };
}

/** Waits until shard0 has a primary or a member waits for `pattern`, and fails in the first case. */
async function expectWait(cluster, pattern) {
  const members = await waitUntil(`shard0 has a primary or waits for ${pattern}`, async () => {
    const nodes = await cluster.getMembers('shard0');
    const isSettled = (node) => node.state === 'primary' || pattern.test(node.waiting_for ?? '');
    return nodes.some(isSettled) && nodes;
  });
  assert.deepEqual(
    members.filter(({ state }) => state === 'primary').map(({ name }) => name),
    [],
  );
}

test('a member that returns to its former host does not help to lose a write', async (context) => {
  const { cluster, parcels, markerDirectory } = await startShard(context);
  const primary = await cluster.waitForPrimary('shard0');
  const [moved, third] = (await cluster.getMembers('shard0')).filter(
    ({ name }) => name !== primary.name,
  );
  const hostPaths = [moved.data_directory, path.join(markerDirectory, moved.name)];

  await cluster.killNodes(moved);
  for (const hostPath of hostPaths) await rename(hostPath, `${hostPath}.former`);
  await cluster.startNode(moved);
  await cluster.waitUntilHealthy();
  await cluster.killNodes(third);
  await parcels.insertOne({ _id: 2 });

  await cluster.killNodes(...(await cluster.getMembers('shard0')));
  for (const hostPath of hostPaths) {
    await rm(hostPath, { recursive: true });
    await rename(`${hostPath}.former`, hostPath);
  }
  await Promise.all([cluster.startNode(moved), cluster.startNode(third)]);
  await expectWait(cluster, /another disk/);
  await cluster.startNode(primary);
  await cluster.waitUntilHealthy();
  assert.equal(await parcels.countDocuments(), 2);
});

test('emptied members whose markers name committed entries wait for trust-disk', async (context) => {
  const { cluster } = await startShard(context);
  const members = await cluster.getMembers('shard0');
  await cluster.killNodes(...members);
  for (const member of members) await rm(member.data_directory, { recursive: true });
  await Promise.all(members.map((member) => cluster.startNode(member)));
  await expectWait(cluster, /a disk with acknowledged entry/);
  await cluster.runCommand('trust-disk', members[0].name, '--yes');
  await cluster.waitForPrimary('shard0');
});
