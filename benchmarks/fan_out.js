#!/usr/bin/env node
// Measures the CPU time per operation of the main job at the fan-out of 60 shards and 200 routers, and
// the highest rates that one shard, one key and a dense cluster serve within the latency targets.
import os from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { runProcess, waybillBinary } from '../tests/harness/process.js';
import { IdleStreams } from './idle_streams.js';
import { MemoryGroup } from './large_data/memory_group.js';
import {
  FigureTable,
  getReport,
  parseSettings,
  readStolenCpuMs,
  readThreads,
} from './measurement.js';

/**
 * @typedef {object} Shape
 * @property {number} shards
 * @property {number} routers
 * @property {number[]} rates Operations per second, tried in order until one overloads the cluster.
 * Zero is a closed loop.
 * @property {number} [commandRate] Pings, which reach no shard, raise the commands per second to this.
 * @property {import('./measurement.js').BenchFlags} [traffic] Replaces the job's flags.
 * @property {string} [directory] Replaces $TMPDIR, where one disk cannot serve all members' logs.
 * @property {string} routerCpus
 * @property {string} memberCpus
 * @property {string} generatorCpus
 * @property {string[]} parts Those whose rate and fan-out are as at the design peak.
 */

const memberParts = ['Primaries', 'Followers', 'I/O threads', 'Other threads'];
const latencyTargetsMs = { 'Read p99 ms': 10, 'Write p99 ms': 25 };
// No higher rate is tried after a latency of this many times its target.
const overloadedLateness = 10;
// The default of a member with 8 CPUs. `cluster start` would divide the host among all nodes.
const ioThreadCount = 4;
const documentBytes = 2048;

// All three members share 8 CPUs. Pings would saturate the other CPUs at about 70,000 operations/s.
const oneShard = {
  ...{ shards: 1, routers: 200, parts: memberParts },
  ...{ routerCpus: '0-15', memberCpus: '16-23', generatorCpus: '24-31' },
};

// The peak does not fit on one host, so each slice gives one role its real rate and fan-out. The other
// role needs 1,000 requests/s per node to be paced, as it is at the peak.
/** @type {Record<string, Shape>} */
const shapes = {
  'router-slice': {
    ...{ shards: 60, routers: 20, rates: [75_000], parts: ['Routers'], directory: '/dev/shm' },
    ...{ routerCpus: '0-7', memberCpus: '8-27', generatorCpus: '28-31' },
  },
  'shard-slice': {
    ...{ shards: 2, routers: 200, rates: [25_000], commandRate: 285_000, parts: memberParts },
    ...{ routerCpus: '0-15', memberCpus: '16-21', generatorCpus: '22-31' },
  },
  fifth: {
    ...{ shards: 12, routers: 40, rates: [150_000], parts: ['Routers', ...memberParts] },
    ...{ routerCpus: '0-11', memberCpus: '12-25', generatorCpus: '26-31' },
  },
  'one-router': {
    ...{ shards: 60, routers: 1, rates: [0], parts: ['Routers'], directory: '/dev/shm' },
    ...{ routerCpus: '0', memberCpus: '4-27', generatorCpus: '28-31' },
  },
  'lone-client': {
    ...{ shards: 3, routers: 1, rates: [0], traffic: { connections: 1, threads: 1 } },
    ...{ routerCpus: '0-7', memberCpus: '8-19', generatorCpus: '20-31' },
    parts: ['Routers', ...memberParts],
  },
  'one-shard': {
    ...oneShard,
    rates: [20, 30, 50, 75, 85, 100, 125, 150].map((rate) => 1000 * rate),
  },
  'hot-key': {
    ...{ ...oneShard, rates: [25, 50, 75, 100, 150, 200].map((rate) => 1000 * rate) },
    traffic: { mix: 'read=100', 'hot-key-share': 1, 'max-key-share': 1 },
  },
  'dense-quarter': {
    ...{ shards: 3, routers: 6, rates: [93_750, 125_000, 156_250, 187_500] },
    ...{ routerCpus: '0-7', memberCpus: '8-19', generatorCpus: '20-31' },
    parts: ['Routers', ...memberParts],
  },
};

const flags = /** @type {const} */ ({
  binaries: { type: 'string', default: waybillBinary },
  shapes: { type: 'string', default: 'router-slice,shard-slice' },
  rounds: { type: 'string', default: '3' },
  documents: { type: 'string', default: '200000' },
  warmup: { type: 'string', default: '4' },
  duration: { type: 'string', default: '20' },
  mix: { type: 'string', default: 'main' },
  'rate-factor': { type: 'string', default: '1' },
  rates: { type: 'string' },
  'command-rate': { type: 'string' },
  'idle-streams': { type: 'string' },
  'data-per-memory': { type: 'string' },
  secure: { type: 'boolean', default: false },
  set: { type: 'string', multiple: true },
  variant: { type: 'string', multiple: true },
  help: { type: 'boolean', default: false },
});
const options = parseArgs({ options: flags }).values;

function printUsage() {
  console.log(`Usage: benchmarks/fan_out.js [options]

Each round starts a new cluster of each of --binaries in each of --shapes (${Object.keys(shapes).join(', ')}),
and runs the checked main job in an open loop while a range moves every 5 s. It requires 32 CPUs. The
two slices add up to the cost at 60 shards and 200 routers. The last three shapes raise the rate until
it overloads the cluster, and report the last rate that met the latency targets.

--rates replaces the shapes' rates, and --rate-factor multiplies them. Pings raise the commands per
second to --command-rate, which paces routers from 1,000 each.
--idle-streams COUNT repeats the first rate beside that many idle change streams, and then without.
--secure enables TLS and logins. --data-per-memory RATIO limits each shard member's memory, page cache
included, to its shard's data divided by RATIO. It requires root, and skips the shapes on tmpfs.
--set NAME=VALUE changes a setting, and each --variant NAME=VALUE adds a run with that setting.
The exit code is 1 if an answer was wrong.

Defaults:`);
  for (const [name, flag] of Object.entries(flags)) {
    console.log(`  --${name} ${'default' in flag && flag.type === 'string' ? flag.default : ''}`);
  }
}

/**
 * Returns the cumulative CPU milliseconds of each part of the cluster.
 * @param {import('../tests/harness/cluster.js').NodeStatus[]} nodes
 */
function readCpuMsByPart(nodes) {
  /** @type {Record<string, number>} */
  const cpuMs = Object.fromEntries(['Routers', ...memberParts].map((part) => [part, 0]));
  for (const { pid, role, state } of nodes) {
    for (const thread of readThreads([pid])) {
      const loopPart = state === 'primary' ? 'Primaries' : 'Followers';
      const threadPart = thread.name === 'io' ? 'I/O threads' : 'Other threads';
      const memberPart = thread.path.endsWith(`/${pid}`) ? loopPart : threadPart;
      cpuMs[role === 'router' ? 'Routers' : memberPart] += thread.cpuMs;
    }
  }
  return cpuMs;
}

/**
 * @typedef {(flags: import('./measurement.js').BenchFlags) => ReturnType<typeof startBench>} JobStarter
 * @param {JobStarter} startJob
 * @param {import('../tests/harness/cluster.js').NodeStatus[]} nodes
 * @param {Shape} shape
 * @param {number} rate
 * @returns {Promise<Record<string, number>>}
 */
async function measureRate(startJob, nodes, shape, rate) {
  const [warmup, duration] = [Number(options.warmup), Number(options.duration)];
  const [firstCpu, lastCpu] = shape.generatorCpus.split('-').map(Number);
  const generatorCpuCount = lastCpu - firstCpu + 1;
  const pingRate = Number(options['command-rate'] ?? shape.commandRate ?? 0) - rate;
  const pings =
    pingRate > 0
      ? startJob({
          ...{ collection: 'pings', documents: 1, ranges: 0, mix: 'ping=100', threads: 6 },
          ...{ rate: pingRate, connections: 12 * shape.routers, duration: 3600 },
        })
      : undefined;
  try {
    await pings?.waitUntilRunning();
    const job = startJob({
      ...{ 'skip-load': true, warmup, duration, mix: options.mix, 'move-interval-ms': 5000 },
      ...{
        rate,
        connections: 4000,
        threads: Math.max(4, Math.min(generatorCpuCount, Math.ceil(rate / 18_750))),
      },
      // A key gets the same share of its shard's load as with a share of 0.0005 at 60 shards.
      'max-key-share': 0.03 / shape.shards,
      ...shape.traffic,
    });
    await job.waitUntilRunning();
    await sleep(1000 * warmup);
    const [startMs, first, firstStolenMs] = [
      performance.now(),
      readCpuMsByPart(nodes),
      readStolenCpuMs(),
    ];
    await sleep(1000 * (duration - 1));
    const [endMs, last, lastStolenMs] = [
      performance.now(),
      readCpuMsByPart(nodes),
      readStolenCpuMs(),
    ];
    const report = await getReport(job);
    const operationCount = (report.operations_per_second * (endMs - startMs)) / 1000;
    const costs = shape.parts.map((part) => (1000 * (last[part] - first[part])) / operationCount);
    return {
      'Operations/s': report.operations_per_second,
      'Read p50 ms': report.latencies.all_reads?.p50_us / 1000,
      'Read p99 ms': report.latencies.all_reads?.p99_us / 1000,
      'Write p50 ms': report.latencies.all_writes?.p50_us / 1000,
      'Write p99 ms': report.latencies.all_writes?.p99_us / 1000,
      Errors: report.totals.errors,
      'Stolen CPUs': (lastStolenMs - firstStolenMs) / (endMs - startMs),
      'CPU µs/operation': costs.reduce((sum, cost) => sum + cost),
      ...Object.fromEntries(shape.parts.map((part, index) => [part, costs[index]])),
    };
  } finally {
    pings?.stop();
    await pings?.result;
  }
}

/**
 * @param {import('../tests/harness/cluster.js').Cluster} cluster
 * @param {() => Promise<Record<string, number>>} measureJob
 */
async function measureIdleStreams(cluster, measureJob) {
  const before = await measureJob();
  const streams = await IdleStreams.open(cluster, Number(options['idle-streams']));
  const figures = await measureJob();
  const delaysMs = await streams.measureDelaysMs();
  // The routers stop watching 10 s after their last stream.
  await sleep(11_000);
  const after = await measureJob();
  for (const part of ['Routers', 'Primaries']) {
    figures[`${part} without streams`] = (before[part] + after[part]) / 2;
  }
  return { ...figures, 'First event ms': delaysMs[0], 'Last event ms': Math.max(...delaysMs) };
}

/**
 * Returns the figures of the last rate that met the latency targets, or those of the only rate.
 * @param {import('../tests/harness/cluster.js').Cluster} cluster
 * @param {Shape} shape
 * @param {number} seed
 */
async function measureCluster(cluster, shape, seed) {
  /** @type {JobStarter} */
  const startJob = (benchFlags) =>
    startBench(
      { uri: cluster.uri, documents: options.documents, seed, threads: 4, ...benchFlags },
      { cpus: shape.generatorCpus },
    );
  await getReport(startJob({ ranges: 80 * shape.shards, 'stop-balancer': true, duration: 0 }));
  const nodes = await cluster.getNodes();
  for (const { pid, role } of nodes) {
    const cpus = role === 'router' ? shape.routerCpus : shape.memberCpus;
    await runProcess('taskset', ['-acp', cpus, pid]);
  }

  const rates = options.rates?.split(',').map(Number) ?? shape.rates;
  if (options['idle-streams']) {
    const parts = ['Routers', 'Primaries'];
    return measureIdleStreams(cluster, () =>
      measureRate(startJob, nodes, { ...shape, parts }, rates[0]),
    );
  }
  /** @type {Record<string, number> | undefined} */
  let result;
  for (const rate of rates.map((each) => each * Number(options['rate-factor']))) {
    const figures = await measureRate(startJob, nodes, shape, rate);
    if (rates.length === 1) return figures;
    console.error(
      `  ${rate}/s:`,
      Object.values(figures)
        .map((figure) => figure.toFixed(1))
        .join(' '),
    );
    const lateness = Math.max(
      ...Object.entries(latencyTargetsMs).map(([name, ms]) => figures[name] / ms || 0),
    );
    if (lateness <= 1 && figures.Errors === 0) result = figures;
    if (lateness > overloadedLateness) break;
  }
  return result ?? { 'Operations/s': 0 };
}

/**
 * Returns the memory limit of each shard member, or 0 if it has none.
 * @param {Shape} shape
 */
function getMemberMemoryBytes({ shards, directory }) {
  if (directory || !options['data-per-memory']) return 0;
  const dataBytes = (documentBytes * Number(options.documents)) / shards;
  return 2 ** 20 * Math.ceil(dataBytes / Number(options['data-per-memory']) / 2 ** 20);
}

/**
 * Restarts each shard member in a control group of its own, which is added to `groups`.
 * @param {import('../tests/harness/cluster.js').Cluster} cluster
 * @param {number} memoryBytes
 * @param {MemoryGroup[]} groups
 */
async function limitMemberMemory(cluster, memoryBytes, groups) {
  const { directory, options: clusterOptions } = cluster;
  for (const { name, pid, role } of await cluster.getNodes()) {
    if (role !== 'shard') continue;
    const group = await new MemoryGroup(`waybill-${pid}-${name}`).create(memoryBytes);
    groups.push(group);
    await cluster.runCommand('stop-node', name);
    const [program, ...argumentList] = group.wrapCommand([
      ...[String(clusterOptions.binary), 'cluster', 'start-node', '--directory', directory, name],
    ]);
    await runProcess(program, argumentList);
    await cluster.waitUntilHealthy();
  }
}

/**
 * Returns the settings of each run of `binary`, by the run's name.
 * @param {string} binary
 * @param {Shape} shape
 */
async function listVariants(binary, shape) {
  const { shards } = shape;
  const settingList = await runProcess(binary, ['settings']);
  const settings = {
    // A quarter is the default of a member with little memory.
    cache_bytes: getMemberMemoryBytes(shape) / 4 || (shards > 12 ? '128MiB' : '1GiB'),
    log_window_bytes: shards > 12 ? '32MiB' : '128MiB',
    ...(settingList.includes('io_thread_count') && { io_thread_count: ioThreadCount }),
    ...parseSettings(options.set ?? []),
  };
  const variants = (options.variant ?? []).filter((each) =>
    settingList.includes(each.split('=')[0]),
  );
  return [
    { name: binary, settings },
    ...variants.map((each) => ({
      name: `${binary} ${each}`,
      settings: { ...settings, ...parseSettings([each]) },
    })),
  ];
}

async function measureShapes() {
  const shapeNames = options.shapes.split(',');
  if (!shapeNames.every((name) => name in shapes)) {
    throw new Error(`--shapes is "${options.shapes}"; expected some of ${Object.keys(shapes)}`);
  }
  const table = new FigureTable();
  const defaultDirectory = os.tmpdir();
  for (let round = 0; round < Number(options.rounds); round++) {
    for (const name of shapeNames) {
      const shape = shapes[name];
      const { shards, routers, directory } = shape;
      process.env.TMPDIR = directory ?? defaultDirectory;
      for (const binary of options.binaries.split(',')) {
        for (const { name: variantName, settings } of await listVariants(binary, shape)) {
          const cluster = await startCluster({
            ...{ binary, shards, routers, settings, isSecure: options.secure },
          });
          /** @type {MemoryGroup[]} */
          const groups = [];
          try {
            const memoryBytes = getMemberMemoryBytes(shape);
            if (memoryBytes > 0) await limitMemberMemory(cluster, memoryBytes, groups);
            table.addFigures(
              `${name} of ${variantName}`,
              await measureCluster(cluster, shape, round + 1),
            );
          } finally {
            await cluster.destroy();
            for (const group of groups) await group.remove();
          }
        }
      }
    }
  }
  console.log(table.formatMarkdown());
}

if (options.help) printUsage();
else await measureShapes();
