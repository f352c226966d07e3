#!/usr/bin/env node
// Measures the CPU time per operation of the main job at the fan-out of 60 shards and 200 routers.
import os from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { runProcess, waybillBinary } from '../tests/harness/process.js';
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
 * @property {number} rate Operations per second.
 * @property {number} [pingRate] Further commands per second, which reach no shard.
 * @property {string} [directory] Replaces $TMPDIR, where one disk cannot serve all members' logs.
 * @property {string} routerCpus
 * @property {string} memberCpus
 * @property {string} generatorCpus
 * @property {string[]} parts Those whose rate and fan-out are as at the design peak.
 */

const memberParts = ['Primaries', 'Followers', 'Other threads'];

// The peak does not fit on one host, so each slice gives one role its real rate and fan-out. The other
// role needs 1,000 requests/s per node to be paced, as it is at the peak.
/** @type {Record<string, Shape>} */
const shapes = {
  'router-slice': {
    ...{ shards: 60, routers: 20, rate: 75_000, parts: ['Routers'], directory: '/dev/shm' },
    ...{ routerCpus: '0-7', memberCpus: '8-27', generatorCpus: '28-31' },
  },
  'shard-slice': {
    ...{ shards: 2, routers: 200, rate: 25_000, pingRate: 260_000, parts: memberParts },
    ...{ routerCpus: '0-15', memberCpus: '16-21', generatorCpus: '22-31' },
  },
  fifth: {
    ...{ shards: 12, routers: 40, rate: 150_000, parts: ['Routers', ...memberParts] },
    ...{ routerCpus: '0-11', memberCpus: '12-25', generatorCpus: '26-31' },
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
  secure: { type: 'boolean', default: false },
  set: { type: 'string', multiple: true },
  help: { type: 'boolean', default: false },
});
const options = parseArgs({ options: flags }).values;

function printUsage() {
  console.log(`Usage: benchmarks/fan_out.js [options]

Each round starts a new cluster of each of --binaries in each of --shapes (${Object.keys(shapes).join(', ')}),
and runs the checked main job in an open loop while a range moves every 5 s. It requires 32 CPUs. The
two slices add up to the cost at 60 shards and 200 routers. --rate-factor multiplies the job's rate, and
--set NAME=VALUE changes a setting. The exit code is 1 if an answer was wrong.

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
  const cpuMs = { Routers: 0, Primaries: 0, Followers: 0, 'Other threads': 0 };
  for (const { pid, role, state } of nodes) {
    for (const thread of readThreads([pid])) {
      const loopPart = state === 'primary' ? 'Primaries' : 'Followers';
      const memberPart = thread.path.endsWith(`/${pid}`) ? loopPart : 'Other threads';
      cpuMs[role === 'router' ? 'Routers' : memberPart] += thread.cpuMs;
    }
  }
  return cpuMs;
}

/**
 * @param {import('../tests/harness/cluster.js').Cluster} cluster
 * @param {Shape} shape
 * @param {number} seed
 * @returns {Promise<Record<string, number>>}
 */
async function measureCluster(cluster, shape, seed) {
  const [warmup, duration] = [Number(options.warmup), Number(options.duration)];
  /** @param {import('./measurement.js').BenchFlags} benchFlags */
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

  const pings = shape.pingRate
    ? startJob({
        ...{ collection: 'pings', documents: 1, ranges: 0, mix: 'ping=100', threads: 6 },
        ...{ rate: shape.pingRate, connections: 12 * shape.routers, duration: 3600 },
      })
    : undefined;
  try {
    await pings?.waitUntilRunning();
    const job = startJob({
      ...{ 'skip-load': true, warmup, duration, mix: options.mix, 'move-interval-ms': 5000 },
      ...{ rate: shape.rate * Number(options['rate-factor']), connections: 4000 },
      // A key gets the same share of its shard's load as with a share of 0.0005 at 60 shards.
      'max-key-share': 0.03 / shape.shards,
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

async function measureShapes() {
  const shapeNames = options.shapes.split(',');
  if (!shapeNames.every((name) => name in shapes)) {
    throw new Error(`--shapes is "${options.shapes}"; expected some of ${Object.keys(shapes)}`);
  }
  const table = new FigureTable();
  const defaultDirectory = os.tmpdir();
  for (let round = 0; round < Number(options.rounds); round++) {
    for (const name of shapeNames) {
      for (const binary of options.binaries.split(',')) {
        const { shards, routers, directory } = shapes[name];
        process.env.TMPDIR = directory ?? defaultDirectory;
        const settings = {
          cache_bytes: shards > 12 ? '128MiB' : '1GiB',
          log_window_bytes: shards > 12 ? '32MiB' : '128MiB',
          ...parseSettings(options.set ?? []),
        };
        const cluster = await startCluster({
          ...{ binary, shards, routers, settings, isSecure: options.secure },
        });
        try {
          const figures = await measureCluster(cluster, shapes[name], round + 1);
          table.addFigures(`${name} of ${binary}`, figures);
        } finally {
          await cluster.destroy();
        }
      }
    }
  }
  console.log(table.formatMarkdown());
}

if (options.help) printUsage();
else await measureShapes();
