#!/usr/bin/env node
// Measures a cluster's peak, then offers a multiple of it under checked open-loop load, and reports
// what was served, refusals, errors, elections and memory.
import { parseArgs } from 'node:util';
import {
  FigureTable,
  clusterFlags,
  getReport,
  measurePeak,
  readResidentBytes,
  startLoad,
  startMeasuredCluster,
} from './measurement.js';

const options = parseArgs({
  options: {
    ...clusterFlags,
    'load-factor': { type: 'string', default: '2' },
    // Each has one request in flight, so this is the most that can queue in the cluster.
    connections: { type: 'string', default: '18000' },
    'peak-connections': { type: 'string', default: '256' },
    'peak-duration': { type: 'string', default: '20' },
    duration: { type: 'string', default: '600' },
    ranges: { type: 'string', default: '240' },
    mix: { type: 'string', default: 'main' },
    'move-interval-ms': { type: 'string', default: '5000' },
    rounds: { type: 'string', default: '3' },
  },
}).values;

/**
 * Returns the figures of one run by name.
 * @param {Awaited<ReturnType<typeof startMeasuredCluster>>} cluster
 */
async function measureOverload(cluster) {
  const pids = await cluster.getPids();
  const routerPids = await cluster.getRouterPids();
  const { ranges, mix, connections, duration } = options;
  const flags = { ranges, mix, 'move-interval-ms': options['move-interval-ms'] };
  const peak = await measurePeak(cluster, options, {
    ...flags,
    connections: options['peak-connections'],
    duration: options['peak-duration'],
  });

  const initialElectionCount = await cluster.countElections();
  const rate = Math.round(peak * Number(options['load-factor']));
  const overloadFlags = { ...flags, 'skip-load': true, rate, connections, duration, warmup: 2 };
  const bench = startLoad(cluster, options, overloadFlags);
  await bench.waitUntilRunning();
  let routerMebibytes = 0;
  let memberMebibytes = 0;
  const sampler = setInterval(() => {
    for (const pid of pids) {
      const mebibytes = readResidentBytes(pid, 'VmRSS') / 2 ** 20;
      if (routerPids.includes(pid)) routerMebibytes = Math.max(routerMebibytes, mebibytes);
      else memberMebibytes = Math.max(memberMebibytes, mebibytes);
    }
  }, 1000);
  const report = await getReport(bench).finally(() => clearInterval(sampler));
  const stalls = Object.values(report.max_stall_us);
  return {
    'Peak, operations/s': peak,
    'Served, operations/s': report.operations_per_second,
    'Served, % of peak': (100 * report.operations_per_second) / peak,
    'Client retries': report.totals.retries,
    'Client errors': report.totals.errors,
    Elections: (await cluster.countElections()) - initialElectionCount,
    // Only single-key requests are timed from when they were sent.
    'Longest request, ms': stalls.length > 0 ? Math.max(...stalls) / 1000 : NaN,
    'Largest router, MiB': routerMebibytes,
    'Largest member, MiB': memberMebibytes,
  };
}

const table = new FigureTable();
for (let round = 0; round < Number(options.rounds); round++) {
  const cluster = await startMeasuredCluster(options);
  try {
    table.addFigures(options.system, await measureOverload(cluster));
  } finally {
    await cluster.destroy();
  }
}
console.log(table.formatMarkdown());
