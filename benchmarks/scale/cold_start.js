// How soon every router serves after all of them start together with empty caches.
import { setTimeout as sleep } from 'node:timers/promises';
import { BSON } from 'mongodb';
import { encodeMessage, sendRawMessage } from '../../tests/harness/wire.js';
import { getMedian } from '../results.js';
import { readCpuMs } from '../measurement.js';
import { printResult } from './scale_cluster.js';

const reconnectDelayMs = 20;
const timeoutMs = 60_000;

/**
 * Sends one command without a driver, whose own start-up would dominate the measurement.
 * @param {number} port
 * @param {BSON.Document} command
 */
async function sendCommand(port, command) {
  const reply = await sendRawMessage(port, encodeMessage(BSON.serialize(command)));
  if (!reply) throw new Error(`the router on port ${port} closed the connection`);
  return BSON.deserialize(reply);
}

/**
 * Returns the time at which the router first answered with the document `id`.
 * @param {number} port
 * @param {unknown} id
 */
async function waitForFirstRead(port, id) {
  const deadline = performance.now() + timeoutMs;
  while (performance.now() < deadline) {
    const command = { find: 'shipments', filter: { _id: id }, $db: 'ravelo' };
    const reply = await sendCommand(port, command).catch(() => undefined);
    if (reply?.cursor?.firstBatch[0]?._id === id) return performance.now();
    await sleep(reconnectDelayMs);
  }
  throw new Error(`the router on port ${port} did not serve within ${timeoutMs} ms`);
}

/** @param {import('./scale_cluster.js').ScaleCluster} cluster */
export async function measureColdStart(cluster) {
  await cluster.create();
  await cluster.loadShipments();
  const command = { find: 'shipments', limit: 1, $db: 'ravelo' };
  const id = (await sendCommand(cluster.basePort, command)).cursor.firstBatch[0]._id;
  const configNodes = await cluster.getNodesByRole('config');
  const readCounters = async () => ({
    elections: await cluster.sumMetric(configNodes, 'waybill_elections_total'),
    fullMaps: await cluster.sumMetric(configNodes, 'waybill_routing_requests_total{kind="full"}'),
    cpuMs: readCpuMs(configNodes.map((node) => node.pid)),
  });
  for (let round = 1; round <= cluster.parameters.rounds; round++) {
    const routers = await cluster.getNodesByRole('router');
    await cluster.killNodes(...routers);
    const before = await readCounters();
    const startTime = performance.now();
    const [readTimes] = await Promise.all([
      Promise.all(routers.map((router) => waitForFirstRead(router.port, id))),
      cluster.start(),
    ]);
    const after = await readCounters();
    printResult({
      round,
      median_router_ms: getMedian(readTimes) - startTime,
      last_router_ms: Math.max(...readTimes) - startTime,
      full_maps: after.fullMaps - before.fullMaps,
      config_elections: after.elections - before.elections,
      config_cpu_ms: after.cpuMs - before.cpuMs,
    });
  }
}
