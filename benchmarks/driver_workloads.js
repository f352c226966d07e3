#!/usr/bin/env node
// Measures the server CPU time of each kind of tracking traffic through the Node.js driver, for
// several binaries and document sizes. Every answer is checked. The exit code is 1 if the first binary
// needs more than --tolerance times the CPU time of another for any workload.
// Usage: benchmarks/driver_workloads.js --binaries NEW,OLD [--only REGEX] [--shards 12] ...
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { waybillBinary } from '../tests/harness/process.js';
import { Parcels } from './driver_workloads/parcels.js';
import { workloads } from './driver_workloads/workloads.js';
import { clusterFlags, readThreads, startMeasuredCluster } from './measurement.js';
import { formatMarkdownTable, formatRange, getMedian } from './results.js';

const options = parseArgs({
  options: {
    ...clusterFlags,
    binaries: { type: 'string', default: waybillBinary },
    only: { type: 'string', default: '' },
    'document-bytes': { type: 'string', default: '300,3000,100000' },
    // Of each size, but at most --documents.
    'data-bytes': { type: 'string', default: '40000000' },
    documents: { type: 'string', default: '20000' },
    concurrency: { type: 'string', default: '32' },
    seconds: { type: 'string', default: '2' },
    rounds: { type: 'string', default: '3' },
    tolerance: { type: 'string', default: '1.05' },
  },
}).values;
const binaries = options.binaries.split(',');
const selectedWorkloads = Object.entries(workloads).filter(([name]) =>
  new RegExp(options.only).test(name),
);

/**
 * Repeats `runOperation` in concurrent loops, and returns how often it ran.
 * @param {() => Promise<unknown>} runOperation
 * @param {number} seconds
 */
async function runLoops(runOperation, seconds) {
  const endMs = performance.now() + 1000 * seconds;
  let operationCount = 0;
  const runLoop = async () => {
    for (; performance.now() < endMs; operationCount++) await runOperation();
  };
  await Promise.all(Array.from({ length: Number(options.concurrency) }, runLoop));
  return operationCount;
}

/**
 * Returns for each system the CPU microseconds per operation of all nodes, and those of the routers.
 * The systems take turns for each operation, so all have the same rate and the same host.
 * @param {{parcels: Parcels, pids: number[], routerPids: number[]}[]} systems
 * @param {(parcels: Parcels) => Promise<unknown>} runOperation
 */
async function measureWorkload(systems, runOperation) {
  const readCpuMs = (/** @type {number[]} */ pids) =>
    readThreads(pids).reduce((sum, { cpuMs }) => sum + cpuMs, 0);
  const readCpuTimesMs = () =>
    systems.map(({ pids, routerPids }) => [pids, routerPids].map(readCpuMs));
  const runOnEachSystem = async () => {
    for (const { parcels } of systems) await runOperation(parcels);
  };
  await runLoops(runOnEachSystem, Number(options.seconds) / 5);
  const startTimesMs = readCpuTimesMs();
  const operationCount = await runLoops(runOnEachSystem, Number(options.seconds));
  return readCpuTimesMs().map((timesMs, index) =>
    timesMs.map((ms, part) => (1000 * (ms - startTimesMs[index][part])) / operationCount),
  );
}

/** @type {Map<string, number[][][]>} By row, binary and round: the result of measureWorkload. */
const samples = new Map();

/**
 * @param {Awaited<ReturnType<typeof startMeasuredCluster>>[]} clusters
 * @param {number} documentBytes
 */
async function measureSize(clusters, documentBytes) {
  const count = Math.min(Number(options.documents), Number(options['data-bytes']) / documentBytes);
  const systems = await Promise.all(
    clusters.map(async (cluster) => ({
      parcels: await Parcels.load(await cluster.connect(), Math.ceil(count), documentBytes),
      pids: await cluster.getPids(),
      routerPids: await cluster.getRouterPids(),
    })),
  );
  // The first workload must not pay for the write-back of the load.
  await sleep(3000);
  for (const [name, runOperation] of selectedWorkloads) {
    const row = binaries.map(() => /** @type {number[][]} */ ([]));
    samples.set(`${name}, ${documentBytes} B`, row);
    for (let round = 0; round < Number(options.rounds); round++) {
      const costs = await measureWorkload(systems, runOperation);
      for (const [index, cost] of costs.entries()) row[index].push(cost);
    }
    for (const { parcels } of systems) await parcels.deleteInserted();
  }
  for (const { parcels } of systems) await parcels.verifyAndDrop();
}

/** @type {Awaited<ReturnType<typeof startMeasuredCluster>>[]} */
const clusters = [];
try {
  for (const binary of binaries) {
    const settings = { cache_bytes: '256MiB', log_window_bytes: '64MiB' };
    clusters.push(await startMeasuredCluster(options, settings, { binary }));
  }
  for (const bytes of options['document-bytes'].split(',')) {
    await measureSize(clusters, Number(bytes));
  }
} finally {
  for (const cluster of clusters) await cluster.destroy();
}

const rows = [...samples].map(([name, row]) => {
  const [first, ...others] = row.map((rounds) => getMedian(rounds.map(([total]) => total)));
  if (others.some((other) => first > other * Number(options.tolerance))) process.exitCode = 1;
  return [
    name,
    ...row.flatMap((rounds) => [0, 1].map((part) => formatRange(rounds.map((each) => each[part])))),
    ...others.map((other) => (other / first).toFixed(2)),
  ];
});
const costColumns = binaries.flatMap((binary) => [`${binary}: µs`, 'Of that, routers']);
const ratioColumns = binaries.slice(1).map((binary) => `${binary} / first`);
console.log(formatMarkdownTable(['Workload', ...costColumns, ...ratioColumns], rows));
