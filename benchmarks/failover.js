#!/usr/bin/env node
// Measures the longest request while a shard's primary is killed, paused or asked to step down,
// under checked open-loop load at a share of the cluster's measured peak.
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { FigureTable, getReport, parseSettings } from './measurement.js';

const options = parseArgs({
  options: {
    'load-share': { type: 'string', default: '0.7' },
    documents: { type: 'string', default: '100000' },
    connections: { type: 'string', default: '1024' },
    rounds: { type: 'string', default: '3' },
    'server-cpus': { type: 'string' },
    set: { type: 'string', multiple: true, default: [] },
  },
}).values;
const failedShard = 'shard0';
const cluster = await startCluster({
  shards: 3,
  routers: 2,
  cpus: options['server-cpus'],
  settings: parseSettings(options.set),
});

/**
 * Each injects a fault into the primary, and returns a function that undoes it.
 * @type {Record<string, (primary: import('../tests/harness/cluster.js').NodeStatus) => Promise<() => unknown>>}
 */
const faults = {
  'No fault': async () => () => {},
  Kill: async (primary) => {
    await cluster.killNodes(primary);
    return () => cluster.startNode(primary);
  },
  Pause: async (primary) => {
    cluster.pauseNode(primary);
    return () => cluster.resumeNode(primary);
  },
  'Step-down': async () => {
    await cluster.runCommand('step-down', failedShard);
    return () => {};
  },
};

try {
  const data = { uri: cluster.uri, documents: options.documents, 'stop-balancer': true };
  const peak = (await getReport(startBench({ ...data, connections: 256, warmup: 1, duration: 4 })))
    .operations_per_second;
  const rate = Math.round(peak * Number(options['load-share']));
  const table = new FigureTable();
  for (let round = 0; round < Number(options.rounds); round++) {
    for (const [name, injectFault] of Object.entries(faults)) {
      await cluster.waitUntilHealthy();
      const primary = await cluster.waitForPrimary(failedShard);
      const bench = startBench({
        ...data,
        'skip-load': true,
        connections: options.connections,
        rate,
        warmup: 1,
        duration: 3,
      });
      await bench.waitUntilRunning();
      await sleep(2000);
      const undoFault = await injectFault(primary);
      const report = await getReport(bench).finally(undoFault);
      const { [failedShard]: failedStall, ...otherStalls } = report.max_stall_us;
      table.addFigures(name, {
        'Longest request, that shard, ms': failedStall / 1000,
        'Longest request, other shards, ms': Math.max(...Object.values(otherStalls)) / 1000,
        'Client retries': report.totals.retries,
        'Client errors': report.totals.errors,
      });
    }
  }
  console.log(`${rate} operations/s offered; the peak was ${Math.round(peak)}\n`);
  console.log(table.formatMarkdown());
} finally {
  await cluster.destroy();
}
