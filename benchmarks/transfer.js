#!/usr/bin/env node
// Measures the speed of range moves and of a rebuild of cold data, beside the checked main job.
//
// A collection that no request touches starts on one of two shards. All its ranges move to the other
// shard, from files in the order of their load, and return from files in key order. Then a follower
// of their shard starts on an empty disk, and that shard is drained. Every document is read at the end.
import { rm } from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { runProcess, waitUntil, waybillBinary } from '../tests/harness/process.js';
import { listRanges, listShardNames, moveRange } from '../tests/harness/sharding.js';
import {
  FigureTable,
  clusterFlags,
  getReport,
  readCpuMs,
  readThreads,
  startLoad,
  startMeasuredCluster,
} from './measurement.js';

const options = parseArgs({
  options: {
    ...clusterFlags,
    shards: { type: 'string', default: '2' },
    documents: { type: 'string', default: '100000' },
    binaries: { type: 'string', default: waybillBinary },
    'cold-mib': { type: 'string', default: '4096' },
    'range-mib': { type: 'string', default: '256' },
    // Ravelo's peak on each of two shards. Zero runs no main job.
    rate: { type: 'string', default: '25000' },
    // The number of secondary indexes of the cold collection, up to 2.
    indexes: { type: 'string', default: '0' },
    cases: { type: 'string', default: 'idle,move,return,rebuild,drain' },
    rounds: { type: 'string', default: '3' },
  },
}).values;
const mebibyte = 2 ** 20;
const documentBytes = 2048;
const coldMebibytes = Number(options['cold-mib']);
const coldNamespace = 'ravelo.cold';
const coldData = {
  collection: 'cold',
  documents: (coldMebibytes * mebibyte) / documentBytes,
  ranges: Math.ceil(coldMebibytes / Number(options['range-mib'])),
  'skip-spread': true,
  duration: 0,
};
const idleMs = 5000;
const transferTimeoutMs = 3_600_000;

/** @typedef {import('../tests/harness/cluster.js').Cluster} Cluster */
/** @typedef {Record<string, number>} Figures */

/**
 * Returns the CPU time of the state loops of `pids`.
 * @param {number[]} pids
 */
function readLoopCpuMs(pids) {
  const loops = readThreads(pids).filter(({ path }) => /^\/proc\/(\d+)\/task\/\1$/.test(path));
  return loops.reduce((sum, { cpuMs }) => sum + cpuMs, 0);
}

/**
 * Runs `action` beside the main job, and adds the job's latencies to its figures.
 * @param {Cluster} cluster
 * @param {() => Promise<Figures>} action
 * @returns {Promise<Figures>}
 */
async function measureBesideLoad(cluster, action) {
  if (Number(options.rate) === 0) return action();
  const flags = { 'skip-load': true, rate: options.rate, connections: 256, duration: 3600 };
  const bench = startLoad(cluster, options, { ...flags, warmup: 2 });
  let figures;
  try {
    await bench.waitUntilRunning();
    await sleep(2000);
    figures = await action();
  } finally {
    bench.stop();
  }
  const { latencies, totals } = await getReport(bench);
  return {
    ...figures,
    'Read p99, ms': latencies.all_reads.p99_us / 1000,
    'Write p99, ms': latencies.all_writes.p99_us / 1000,
    Errors: totals.errors,
  };
}

/**
 * @param {Cluster} cluster
 * @returns {Promise<Figures>}
 */
async function moveColdRanges(cluster) {
  const client = await cluster.connect();
  const ranges = await listRanges(client, coldNamespace);
  const [recipient] = (await listShardNames(client)).filter((name) => name !== ranges[0].shard);
  const primary = await cluster.waitForPrimary(recipient);
  const pids = await cluster.getPids();
  const [initialCpuMs, initialLoopMs] = [readCpuMs(pids), readLoopCpuMs(pids)];
  const startMs = performance.now();
  let budgetSum = 0;
  for (const range of ranges) {
    await moveRange(client, coldNamespace, range, recipient);
    budgetSum += await cluster.sumMetric([primary], 'waybill_maintenance_budget_bytes_per_second');
  }
  const elapsedMs = performance.now() - startMs;
  return {
    'MiB/s': (1000 * coldMebibytes) / elapsedMs,
    'I/O budget, MiB/s': budgetSum / ranges.length / mebibyte,
    Cores: (readCpuMs(pids) - initialCpuMs) / elapsedMs,
    'Loop cores': (readLoopCpuMs(pids) - initialLoopMs) / elapsedMs,
  };
}

/**
 * Lets the balancer move the cold ranges, and the main job's on the same shard.
 * @param {Cluster} cluster
 * @returns {Promise<Figures>}
 */
async function drainColdShard(cluster) {
  const client = await cluster.connect();
  const [{ shard }] = await listRanges(client, coldNamespace);
  const isRemoved = async () =>
    (await client.db('admin').command({ removeShard: shard })).state === 'completed';
  const startMs = performance.now();
  await waitUntil(`${shard} is removed`, isRemoved, transferTimeoutMs);
  return { 'MiB/s': (1000 * coldMebibytes) / (performance.now() - startMs) };
}

/**
 * Returns the follower that has been stopped and emptied.
 * @param {Cluster} cluster
 */
async function emptyFollower(cluster) {
  const [{ shard }] = await listRanges(await cluster.connect(), coldNamespace);
  const [follower] = (await cluster.getMembers(shard)).filter(({ state }) => state === 'follower');
  await cluster.killNodes(follower);
  await rm(follower.data_directory, { recursive: true });
  // The file system discards the blocks with its next commit, which stalls the other members.
  await runProcess('sync', ['--file-system', cluster.directory]);
  return follower;
}

/**
 * @param {Cluster} cluster
 * @param {import('../tests/harness/cluster.js').NodeStatus} follower
 * @returns {Promise<Figures>}
 */
async function rebuildFollower(cluster, follower) {
  const startMs = performance.now();
  await cluster.startNode(follower);
  const hasRebuilt = async () =>
    (await cluster.sumMetric([follower], 'waybill_snapshot_rebuilds_total').catch(() => 0)) > 0;
  await waitUntil(`${follower.name} has rebuilt`, hasRebuilt, transferTimeoutMs);
  await cluster.waitUntilHealthy();
  const seconds = (performance.now() - startMs) / 1000;
  const fileBytes = await cluster.sumMetric([follower], 'waybill_rebuild_transferred_bytes_total');
  return { 'MiB/s': coldMebibytes / seconds, 'File MiB/s': fileBytes / mebibyte / seconds };
}

/** @param {Cluster} cluster */
async function loadCollections(cluster) {
  const flags = { 'skip-verification': true, duration: 0 };
  await getReport(startLoad(cluster, options, { ...flags, ranges: 12 }));
  await getReport(startLoad(cluster, options, { ...coldData, ...flags }));
  const cold = (await cluster.connect()).db('ravelo').collection('cold');
  for (const field of ['status', 'created_at'].slice(0, Number(options.indexes)))
    await cold.createIndex({ [field]: 1 });
}

const table = new FigureTable();
const cases = options.cases.split(',');
for (let round = 0; round < Number(options.rounds); round++) {
  for (const binary of options.binaries.split(',')) {
    const settings = { cache_bytes: '1GiB', log_window_bytes: '512MiB' };
    const cluster = /** @type {Cluster} */ (
      await startMeasuredCluster(options, settings, { binary })
    );
    /** @type {(name: string, action: () => Promise<Figures>) => Promise<void>} */
    const measureCase = async (name, action) =>
      table.addFigures(`${binary} ${name}`, await measureBesideLoad(cluster, action));
    try {
      await loadCollections(cluster);
      if (cases.includes('idle')) await measureCase('idle', () => sleep(idleMs, {}));
      if (cases.includes('move')) await measureCase('move', () => moveColdRanges(cluster));
      if (cases.includes('return')) await measureCase('return', () => moveColdRanges(cluster));
      if (cases.includes('rebuild')) {
        const follower = await emptyFollower(cluster);
        await measureCase('rebuild', () => rebuildFollower(cluster, follower));
      }
      if (cases.includes('drain')) await measureCase('drain', () => drainColdShard(cluster));
      await getReport(startLoad(cluster, options, { ...coldData, 'skip-load': true }));
    } finally {
      await cluster.destroy();
    }
  }
}
console.log(table.formatMarkdown());
