// The start-up time, memory and idle CPU of many nodes, then a short checked run with faults.
import { setTimeout as sleep } from 'node:timers/promises';
import { readCpuMs } from '../measurement.js';
import {
  getSum,
  printResult,
  readMemoryMegabytes,
  repeatUntil,
  summarizeReport,
} from './scale_cluster.js';

const settlingSeconds = 10;
const idleSeconds = 20;

/** @param {import('./scale_cluster.js').ScaleCluster} cluster */
async function measureIdleNodes(cluster) {
  const nodes = await cluster.getNodes();
  await sleep(1000 * settlingSeconds);
  const pids = nodes.map((node) => node.pid);
  const startCpuMs = readCpuMs(pids);
  await sleep(1000 * idleSeconds);
  const idleCores = (readCpuMs(pids) - startCpuMs) / (1000 * idleSeconds);
  /** @type {Record<string, {mean: number, max: number}>} */
  const memory = {};
  for (const role of ['router', 'shard', 'config']) {
    const sizes = await readMemoryMegabytes(nodes.filter((node) => node.role === role));
    memory[role] = { mean: getSum(sizes) / sizes.length, max: Math.max(...sizes) };
  }
  return { nodes: nodes.length, idle_cores: idleCores, pss_mb: memory };
}

/** @param {import('./scale_cluster.js').ScaleCluster} cluster */
export async function measureFootprint(cluster) {
  const startTime = performance.now();
  await cluster.create();
  const startSeconds = (performance.now() - startTime) / 1000;
  printResult({ phase: 'empty', start_s: startSeconds, ...(await measureIdleNodes(cluster)) });

  await cluster.loadShipments({ 'stop-balancer': false });
  const { result } = await cluster.startWorkload({ 'move-interval-ms': 1000 });
  let killCount = 0;
  await repeatUntil(result, 5000, () => cluster.restartRandomPrimary().then(() => killCount++));
  const report = summarizeReport(await cluster.finishWorkload());
  const members = (await cluster.getNodes()).filter((node) => node.role !== 'router');
  const elections = await cluster.sumMetric(members, 'waybill_elections_total');
  printResult({ phase: 'run', killed_primaries: killCount, elections, ...report });
  printResult({ phase: 'after_run', ...(await measureIdleNodes(cluster)) });
}
