#!/usr/bin/env node
// Measures the longest request while a shard's primary is killed, paused, cut off or asked to step
// down, under checked open-loop load at a share of the cluster's measured peak.
import { mkdtemp, rm } from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { Cluster } from '../tests/harness/cluster.js';
import { enterPrivateNetwork, isolateNode, startIsolatableNode } from './isolation.js';
import {
  FigureTable,
  clusterFlags,
  getReport,
  measurePeak,
  startLoad,
  startMeasuredCluster,
} from './measurement.js';

const options = parseArgs({
  options: {
    ...clusterFlags,
    // cut-off requires root. MongoDB supports none and step-down.
    faults: { type: 'string', default: 'none,kill,pause,cut-off,step-down' },
    'load-share': { type: 'string', default: '0.7' },
    // Enough that the requests of a stall queue in the cluster, not in the generator.
    connections: { type: 'string', default: '12000' },
    rounds: { type: 'string', default: '3' },
    duration: { type: 'string', default: '3' },
  },
}).values;
const faultNames = options.faults.split(',');
const hasCutOff = faultNames.includes('cut-off');
const failedShard = 'shard0';

if (hasCutOff) await enterPrivateNetwork();
const markerDirectory = await mkdtemp('/dev/shm/waybill-failover-');
const cluster = await startMeasuredCluster(options, { marker_directory: markerDirectory });

/** @typedef {import('../tests/harness/cluster.js').NodeStatus} NodeStatus */
/** @typedef {() => Promise<() => unknown>} Injector Returns a function that undoes the fault. */

/**
 * @param {Cluster} waybill
 * @param {NodeStatus} member
 */
function startMember(waybill, member) {
  return hasCutOff ? startIsolatableNode(waybill, member) : waybill.startNode(member);
}

/**
 * Waits until the cluster is ready for the fault `name`.
 * @param {string} name
 * @returns {Promise<Injector>}
 */
async function prepareFault(name) {
  /** @type {Record<string, Injector>} */
  const injectors = {
    none: async () => () => {},
    'step-down': async () => {
      await cluster.stepDownPrimary(failedShard);
      return () => {};
    },
  };
  if (cluster instanceof Cluster) {
    await cluster.waitUntilHealthy();
    const primary = await cluster.waitForPrimary(failedShard);
    injectors.kill = async () => {
      await cluster.killNodes(primary);
      return () => startMember(cluster, primary);
    };
    injectors.pause = async () => {
      cluster.pauseNode(primary);
      return () => cluster.resumeNode(primary);
    };
    injectors['cut-off'] = () => isolateNode(primary);
  }
  if (!injectors[name]) {
    throw new Error(`--faults has "${name}"; expected one of ${Object.keys(injectors)}`);
  }
  return injectors[name];
}

try {
  if (hasCutOff && cluster instanceof Cluster) {
    for (const member of await cluster.getMembers(failedShard)) {
      await cluster.killNodes(member);
      await startMember(cluster, member);
    }
    await cluster.waitUntilHealthy();
  }
  const peak = await measurePeak(cluster, options);
  const rate = Math.round(peak * Number(options['load-share']));
  const table = new FigureTable();
  for (let round = 0; round < Number(options.rounds); round++) {
    for (const name of faultNames) {
      const injectFault = await prepareFault(name);
      const { connections, duration } = options;
      const flags = { 'skip-load': true, connections, rate, warmup: 1, duration };
      const bench = startLoad(cluster, options, flags);
      await bench.waitUntilRunning();
      await sleep(2000);
      const undoFault = await injectFault();
      const report = await getReport(bench).finally(undoFault);
      const { [failedShard]: failedStall, ...otherStalls } = report.max_stall_us;
      table.addFigures(name, {
        'Longest request, that shard, ms': failedStall / 1000,
        'Other shards, ms': Math.max(...Object.values(otherStalls)) / 1000,
        'Client retries': report.totals.retries,
        'Client errors': report.totals.errors,
      });
    }
  }
  console.log(`${rate} operations/s offered; the peak was ${Math.round(peak)}\n`);
  console.log(table.formatMarkdown());
} finally {
  await cluster.destroy();
  await rm(markerDirectory, { recursive: true });
}
