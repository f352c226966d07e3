// How evenly the balancer spreads data and load, how long it takes, and whether it then stays still.
import { setTimeout as sleep } from 'node:timers/promises';
import { getSum, namespace, printResult, summarizeReport } from './scale_cluster.js';

/** @typedef {import('./scale_cluster.js').ScaleCluster} ScaleCluster */

const addedShardCount = 6;
const stillSeconds = 30;
const loadWindowSeconds = 10;
// Every phase ends by stopping the generator.
const workload = { duration: 86_400, mix: 'read=80,update=20', zipf: 0, 'recent-share': 0 };

/**
 * Waits until no migration has committed for stillSeconds, or for --duration.
 * @param {ScaleCluster} cluster
 * @param {() => Promise<unknown>} disturb Gives the balancer its work.
 */
async function measureConvergence(cluster, disturb) {
  const configNodes = await cluster.getNodesByRole('config');
  const firstCount = await cluster.countMigrations(configNodes);
  const startTime = performance.now();
  const getSeconds = () => (performance.now() - startTime) / 1000;
  await disturb();
  let last = { count: firstCount, seconds: 0 };
  while (getSeconds() < Math.min(last.seconds + stillSeconds, cluster.parameters.duration)) {
    await sleep(1000);
    const count = await cluster.countMigrations(configNodes);
    if (count !== last.count) last = { count, seconds: getSeconds() };
  }
  return {
    migrations: last.count - firstCount,
    last_migration_s: last.seconds,
    still_for_s: getSeconds() - last.seconds,
  };
}

/**
 * Returns the lowest and the highest value as multiples of the mean.
 * @param {number[]} values
 */
function compareWithMean(values) {
  const mean = getSum(values) / values.length;
  return [Math.min(...values) / mean, Math.max(...values) / mean];
}

/**
 * @param {ScaleCluster} cluster
 * @param {import('mongodb').MongoClient} client
 */
async function measureDistribution(cluster, client) {
  const membersByShard = new Map();
  for (const node of await cluster.getNodesByRole('shard')) {
    membersByShard.set(node.shard, [...(membersByShard.get(node.shard) ?? []), node]);
  }
  const countRequests = () =>
    Promise.all(
      [...membersByShard.values()].map((members) =>
        cluster.sumMetric(members, 'waybill_shard_requests_total'),
      ),
    );
  const before = await countRequests();
  await sleep(1000 * loadWindowSeconds);
  const loads = (await countRequests()).map((count, index) => count - before[index]);
  const [{ shards }] = await client
    .db('admin')
    .aggregate([{ $shardedDataDistribution: {} }, { $match: { ns: namespace } }])
    .toArray();
  const sizes = [...membersByShard.keys()].map(
    (name) =>
      shards.find((/** @type {any} */ shard) => shard.shardName === name)?.ownedSizeBytes ?? 0,
  );
  return { size_to_mean: compareWithMean(sizes), load_to_mean: compareWithMean(loads) };
}

/** @param {ScaleCluster} cluster */
export async function measureBalancer(cluster) {
  await cluster.create({ log_window_bytes: 64 << 20 });
  await cluster.loadShipments({ 'skip-spread': true });
  const client = await cluster.connect({ router: 0 });
  const startBalancer = () => client.db('admin').command({ balancerStart: 1 });
  const addShards = async () => {
    for (let count = 0; count < addedShardCount; count++) await cluster.runCommand('add-shard');
  };
  const phases = {
    one_shard: { flags: {}, disturb: startBalancer },
    added_shards: { flags: {}, disturb: addShards },
    hot_interval: {
      flags: { 'hot-interval-share': 0.5, 'hot-interval-width': 0.01 },
      disturb: startBalancer,
    },
    // The hottest keys keep changing, so this phase lasts for the whole --duration.
    increasing_keys: {
      flags: { increasing: true, mix: 'main', zipf: 0.99, 'recent-share': 1 },
      disturb: startBalancer,
    },
  };
  for (const [phase, { flags, disturb }] of Object.entries(phases)) {
    if (disturb === startBalancer) await client.db('admin').command({ balancerStop: 1 });
    const bench = await cluster.startWorkload({ ...workload, ...flags });
    const before = await measureDistribution(cluster, client);
    const convergence = await measureConvergence(cluster, disturb);
    const after = await measureDistribution(cluster, client);
    bench.stop();
    const report = summarizeReport(await cluster.finishWorkload());
    printResult({ phase, before, ...convergence, after, ...report });
  }
}
