#!/usr/bin/env node
// Finds the fewest CPUs on which a cluster serves a fixed rate within the latency targets.
import { readFileSync } from 'node:fs';
import os from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { runProcess, waybillBinary } from '../tests/harness/process.js';
import { FigureTable, getReport, parseSettings, readThreads } from './measurement.js';

const hostCpuCount = os.availableParallelism();
const flags = /** @type {const} */ ({
  binaries: { type: 'string', default: waybillBinary },
  shards: { type: 'string', default: '3' },
  routers: { type: 'string', default: '10' },
  rate: { type: 'string', default: '37500' },
  secure: { type: 'boolean', default: false },
  'cpu-counts': { type: 'string', default: '' },
  'every-count': { type: 'boolean', default: false },
  'generator-threads': { type: 'string', default: String(hostCpuCount < 16 ? 2 : 4) },
  rounds: { type: 'string', default: '3' },
  documents: { type: 'string', default: '500000' },
  connections: { type: 'string', default: '2000' },
  warmup: { type: 'string', default: '5' },
  duration: { type: 'string', default: '180' },
  'read-p99-ms': { type: 'string', default: '10' },
  'write-p99-ms': { type: 'string', default: '25' },
  set: { type: 'string', multiple: true },
  help: { type: 'boolean', default: false },
});
const options = parseArgs({ options: flags }).values;
const maxCpuCount = hostCpuCount - Number(options['generator-threads']);
const generatorCpus = `${maxCpuCount}-${hostCpuCount - 1}`;
const cpuCounts = (options['cpu-counts'] || '2,3,4,5,6,8,10,12')
  .split(',')
  .map(Number)
  .filter((count) => options['cpu-counts'] || count <= maxCpuCount);

/** @typedef {import('../tests/harness/cluster.js').Cluster} MeasuredCluster */

function printUsage() {
  console.log(`Usage: benchmarks/fewest_cpus.js [options]

Each round starts a new cluster of each of --binaries in turn, and runs the checked main job at --rate
on each of --cpu-counts until one meets both targets; --every-count runs the rest too. The nodes use the
first CPUs of the host and the generator the last. Then it times a lone client. --set NAME=VALUE changes a
setting. The exit code is 1 if an answer was wrong.

Defaults:`);
  for (const [name, flag] of Object.entries(flags)) {
    console.log(`  --${name} ${'default' in flag && flag.type === 'string' ? flag.default : ''}`);
  }
}

/**
 * Returns cumulative counters of the threads of `nodes`, and of the first `cpuCount` CPUs.
 * @param {import('../tests/harness/cluster.js').NodeStatus[]} nodes
 * @param {number} cpuCount
 */
function readCounters(nodes, cpuCount) {
  const counters = { timeMs: performance.now(), idleMs: 0, stolenMs: 0, wakeUps: 0, switches: 0 };
  const msPerClockTick = 10;
  for (const line of readFileSync('/proc/stat', 'utf8')
    .split('\n')
    .slice(1, cpuCount + 1)) {
    const [, , , , idle, ioWait, , , stolen] = line.split(' ').map(Number);
    counters.idleMs += (idle + ioWait) * msPerClockTick;
    counters.stolenMs += stolen * msPerClockTick;
  }
  /** @type {Record<string, number>} */
  const cpuMsByPart = { routers: 0, primaries: 0, followers: 0, 'log threads': 0, others: 0 };
  for (const { pid, role, state } of nodes) {
    const loopPart =
      role === 'router' ? 'routers' : state === 'primary' ? 'primaries' : 'followers';
    for (const thread of readThreads([pid])) {
      counters.wakeUps += thread.wakeUpCount;
      counters.switches += thread.switchCount;
      const otherPart = thread.name === 'log' ? 'log threads' : 'others';
      cpuMsByPart[thread.path.endsWith(`/${pid}`) ? loopPart : otherPart] += thread.cpuMs;
    }
  }
  return { ...counters, cpuMsByPart };
}

/**
 * @param {MeasuredCluster} cluster
 * @param {number} round
 * @param {import('./measurement.js').BenchFlags} benchFlags
 */
function startJob(cluster, round, benchFlags) {
  const commonFlags = { uri: cluster.uri, documents: options.documents, seed: round + 1 };
  return startBench(
    { ...commonFlags, threads: options['generator-threads'], ...benchFlags },
    { cpus: generatorCpus },
  );
}

/**
 * Confines the nodes to `cpuCount` CPUs, and returns the figures of one run at the fixed rate.
 * @param {MeasuredCluster} cluster
 * @param {number} round
 * @param {number} cpuCount
 */
async function measureFixedRate(cluster, round, cpuCount) {
  const { rate, connections, warmup, duration } = options;
  const nodes = await cluster.getNodes();
  const pids = nodes.map((node) => node.pid);
  const setCpuCount = async (/** @type {number} */ count) => {
    for (const pid of pids) await runProcess('taskset', ['-acp', `0-${count - 1}`, pid]);
  };
  const job = startJob(cluster, round, {
    ...{ rate, connections, warmup, duration, 'skip-load': true },
    ...{ 'move-interval-ms': 5000, 'server-pids': pids.join(',') },
  });
  await job.waitUntilRunning();
  await setCpuCount(cpuCount);
  await sleep(1000 * Number(warmup));
  const first = readCounters(nodes, cpuCount);
  await sleep(1000 * (Number(duration) - 1));
  const last = readCounters(nodes, cpuCount);
  const report = await getReport(job);
  await setCpuCount(maxCpuCount);
  const elapsedMs = last.timeMs - first.timeMs;
  const operationCount = (report.operations_per_second * elapsedMs) / 1000;
  return {
    'Operations/s': report.operations_per_second,
    'Read p50 ms': report.latencies.all_reads.p50_us / 1000,
    'Read p99 ms': report.latencies.all_reads.p99_us / 1000,
    'Write p99 ms': report.latencies.all_writes.p99_us / 1000,
    Errors: report.totals.errors ?? 0,
    'CPU µs/operation': report.server_cpu_us_per_operation,
    ...Object.fromEntries(
      Object.entries(last.cpuMsByPart).map(([part, cpuMs]) => [
        `Of that, ${part}`,
        (1000 * (cpuMs - first.cpuMsByPart[part])) / operationCount,
      ]),
    ),
    'Busy CPUs': cpuCount - (last.idleMs - first.idleMs) / elapsedMs,
    'Stolen CPUs': (last.stolenMs - first.stolenMs) / elapsedMs,
    'Wake-ups/operation': (last.wakeUps - first.wakeUps) / operationCount,
    'Context switches/operation': (last.switches - first.switches) / operationCount,
  };
}

/** @param {Awaited<ReturnType<typeof measureFixedRate>>} figures */
function meetsTargets(figures) {
  return (
    figures['Operations/s'] >= 0.99 * Number(options.rate) &&
    figures.Errors === 0 &&
    figures['Read p99 ms'] <= Number(options['read-p99-ms']) &&
    figures['Write p99 ms'] <= Number(options['write-p99-ms'])
  );
}

/**
 * Returns the median latencies of one connection in a closed loop.
 * @param {MeasuredCluster} cluster
 * @param {number} round
 */
async function measureLoneClient(cluster, round) {
  const loneFlags = { connections: 1, threads: 1, warmup: 1, duration: 3, 'skip-load': true };
  const { latencies } = await getReport(startJob(cluster, round, loneFlags));
  return {
    'Lone read µs': latencies.all_reads.p50_us,
    'Lone write µs': latencies.all_writes.p50_us,
  };
}

async function findFewestCpus() {
  if (!cpuCounts.every((count) => Number.isInteger(count) && count > 0 && count <= maxCpuCount)) {
    throw new Error(`--cpu-counts is "${cpuCounts}"; expected integers from 1 to ${maxCpuCount}`);
  }
  const [runs, results] = [new FigureTable(), new FigureTable()];
  for (let round = 0; round < Number(options.rounds); round++) {
    for (const binary of options.binaries.split(',')) {
      const cluster = await startCluster({
        ...{ binary, shards: Number(options.shards), routers: Number(options.routers) },
        ...{ cpus: `0-${maxCpuCount - 1}`, isSecure: options.secure },
        settings: parseSettings(options.set ?? []),
      });
      try {
        const ranges = 80 * Number(options.shards);
        await getReport(startJob(cluster, round, { ranges, warmup: 0, duration: 0 }));
        let fewestCount = Infinity;
        for (const cpuCount of cpuCounts) {
          const figures = await measureFixedRate(cluster, round, cpuCount);
          runs.addFigures(`${binary} on ${cpuCount} CPUs`, figures);
          if (meetsTargets(figures)) fewestCount = Math.min(fewestCount, cpuCount);
          if (fewestCount < Infinity && !options['every-count']) break;
        }
        const loneFigures = await measureLoneClient(cluster, round);
        results.addFigures(binary, { 'Fewest CPUs': fewestCount, ...loneFigures });
      } finally {
        await cluster.destroy();
      }
    }
  }
  console.log(`${runs.formatMarkdown()}\n\n${results.formatMarkdown()}`);
}

if (options.help) printUsage();
else await findFewestCpus();
