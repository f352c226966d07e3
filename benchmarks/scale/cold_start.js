// How soon every router serves after all of them start together with empty caches.
import { once } from 'node:events';
import net from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { BSON } from 'mongodb';
import { getMedian } from '../results.js';
import { readCpuMs } from '../measurement.js';
import { printResult } from './scale_cluster.js';

const messageHeaderBytes = 21;
const opMsg = 2013;
const reconnectDelayMs = 20;
const timeoutMs = 60_000;

/**
 * Sends one command without a driver, whose own start-up would dominate the measurement.
 * @param {number} port
 * @param {BSON.Document} command
 */
async function sendCommand(port, command) {
  const body = BSON.serialize(command);
  const header = Buffer.alloc(messageHeaderBytes);
  header.writeInt32LE(header.length + body.length, 0);
  header.writeInt32LE(opMsg, 12);
  const socket = net.connect(port, '127.0.0.1');
  try {
    await once(socket, 'connect');
    socket.write(Buffer.concat([header, body]));
    let reply = Buffer.alloc(0);
    for await (const chunk of socket) {
      reply = Buffer.concat([reply, chunk]);
      if (reply.length >= 4 && reply.length >= reply.readInt32LE(0)) break;
    }
    return BSON.deserialize(reply.subarray(messageHeaderBytes));
  } finally {
    socket.destroy();
  }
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
    cpuSeconds: readCpuMs(configNodes.map((node) => node.pid)) / 1000,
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
      config_cpu_ms: 1000 * (after.cpuSeconds - before.cpuSeconds),
    });
  }
}
