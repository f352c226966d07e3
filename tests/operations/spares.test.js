import assert from 'node:assert/strict';
import { readFile, rm } from 'node:fs/promises';
import { test } from 'node:test';
import { startBench } from '../harness/bench.js';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';

const setNames = ['shard0', 'config'];
const replacementTimeoutMs = 60_000;

/** @typedef {import('../harness/cluster.js').Cluster} Cluster */

/**
 * @param {Cluster} cluster
 * @param {string} setName
 */
async function listServingNames(cluster, setName) {
  const members = await cluster.getMembers(setName);
  return members.filter(({ state }) => /primary|follower/.test(state)).map(({ name }) => name);
}

/**
 * @param {Cluster} cluster
 * @param {string} name
 */
async function findNode(cluster, name) {
  return (await cluster.getNodes()).find((node) => node.name === name);
}

/**
 * Destroys the member's process, disk and marker, and waits until a spare has taken its place.
 * @param {Cluster} cluster
 * @param {string} setName
 * @param {import('../harness/cluster.js').NodeStatus} member
 */
async function destroyMember(cluster, setName, member) {
  await cluster.killNodes(member);
  await cluster.removeMarkers(member);
  await rm(member.data_directory, { recursive: true });
  await waitUntil(
    `a spare has replaced ${member.name}`,
    async () =>
      (await findNode(cluster, member.name))?.state === 'retired' &&
      (await listServingNames(cluster, setName)).length === 3,
    replacementTimeoutMs,
  );
}

test('spares replace every member of a shard and of the config service', async (context) => {
  const cluster = await startCluster({
    shards: 1,
    routers: 1,
    isSecure: true,
    settings: { dead_member_timeout_ms: 1000, cache_bytes: '64MiB' },
    extraArguments: ['--spares', '6'],
  });
  context.after(() => cluster.destroy());
  const founders = (await cluster.getNodes()).filter(({ role }) => /shard|config/.test(role));
  const bench = startBench({ uri: cluster.uri, documents: 2000, rate: 200, duration: 600 });
  try {
    await bench.waitUntilRunning();
    for (const member of founders) await destroyMember(cluster, member.shard ?? 'config', member);
  } finally {
    bench.stop();
  }
  const { exitCode, stderr, report } = await bench.result;
  assert.equal(exitCode, 0, stderr);
  assert.equal(report.totals.errors, 0, stderr);
  const status = JSON.parse(await cluster.runCommand('status', '--json'));
  assert.deepEqual(status.problems, []);

  const markers = (await cluster.connect()).db('test').collection('markers');
  await markers.insertOne({ _id: 'before the restart' });
  const readSettings = () => readFile(`${cluster.directory}/run/router-0.toml`, 'utf8');
  const settings = await readSettings();
  await cluster.runCommand('stop');
  await cluster.start();
  assert.equal(await readSettings(), settings);
  for (const name of setNames) {
    assert.match((await listServingNames(cluster, name)).join(), /^spare-\d,spare-\d,spare-\d$/);
  }

  // With empty disks, the founders would otherwise form sets of their own at the listed addresses.
  await Promise.all(founders.map((founder) => cluster.startNode(founder)));
  for (const { name } of founders) {
    await waitUntil(`${name} is told that it is retired`, async () =>
      (await readFile(`${cluster.directory}/logs/${name}.log`, 'utf8')).includes('member_retired'),
    );
  }
  await cluster.runCommand('stop-node', 'router-0');
  await cluster.runCommand('start-node', 'router-0');
  const restarted = (await cluster.connect()).db('test').collection('markers');
  assert.deepEqual(await restarted.find().toArray(), [{ _id: 'before the restart' }]);
});
