// What one migration costs the config service and the clients.
import { setTimeout as sleep } from 'node:timers/promises';
import { readCpuMs } from '../measurement.js';
import { printResult, summarizeReport } from './scale_cluster.js';

/** @typedef {import('./scale_cluster.js').ScaleCluster} ScaleCluster */

const warmupSeconds = 4;

/**
 * @param {ScaleCluster} cluster
 * @param {import('./scale_cluster.js').NodeStatus[]} nodes The config members.
 * @returns {Promise<Record<string, number>>}
 */
async function readCounters(cluster, nodes) {
  return {
    migrations: await cluster.countMigrations(nodes),
    delta_requests: await cluster.sumMetric(nodes, 'waybill_routing_requests_total{kind="delta"}'),
    full_requests: await cluster.sumMetric(nodes, 'waybill_routing_requests_total{kind="full"}'),
    reply_bytes: await cluster.sumMetric(nodes, 'waybill_routing_reply_bytes_total'),
    config_cpu_ms: readCpuMs(nodes.map((node) => node.pid)),
  };
}

/** @param {ScaleCluster} cluster */
async function measureMigrations(cluster) {
  const configNodes = await cluster.getNodesByRole('config');
  await cluster.startWorkload({ warmup: warmupSeconds, 'move-interval-ms': 1000 });
  await sleep(1000 * warmupSeconds);
  const before = await readCounters(cluster, configNodes);
  await sleep(1000 * cluster.parameters.duration);
  const after = await readCounters(cluster, configNodes);
  const migrations = after.migrations - before.migrations;
  const costs = Object.keys(after)
    .filter((name) => name !== 'migrations')
    .map((name) => [name, (after[name] - before[name]) / migrations]);
  const report = await cluster.finishWorkload();
  return { migrations, per_migration: Object.fromEntries(costs), ...summarizeReport(report) };
}

/** @param {ScaleCluster} cluster */
export async function measureRefresh(cluster) {
  await cluster.create();
  await cluster.loadShipments();
  for (let round = 1; round <= cluster.parameters.rounds; round++) {
    printResult({ round, ...(await measureMigrations(cluster)) });
  }
}
