#!/usr/bin/env node
// Measures the delay of a change stream, and the lag of the archive, beside the main job.
//
// A second client inserts a timestamped document every 5 ms. The stream receives every change of
// the cluster, and the delay of such a document runs from the start of its insert to its event.
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { BSON } from 'mongodb';
import { reservePorts } from '../tests/harness/ports.js';
import { startProcess, waybillBinary } from '../tests/harness/process.js';
import { clusterFlags, getReport, startLoad, startMeasuredCluster } from './measurement.js';

const { values: options } = parseArgs({
  options: {
    ...clusterFlags,
    documents: { type: 'string', default: '100000' },
    duration: { type: 'string', default: '30' },
    // Leaves out the stream or the archiver, for the cost of each.
    without: { type: 'string', multiple: true, default: [] },
  },
});
const operationsPerShard = 12_500;

/**
 * @param {import('mongodb').MongoClient} client
 * @param {number} endTime
 */
async function followChanges(client, endTime) {
  const probes = client.db('benchmark').collection('probes');
  await probes.insertOne({});
  const pipeline = [{ $changeStream: { allChangesForCluster: true } }];
  /** @type {number[]} */
  const delays = [];
  let eventCount = 0;
  const session = client.startSession();
  const admin = client.db('admin');
  let { cursor } = await admin.command(
    { aggregate: 1, pipeline, cursor: {} },
    { session, useBigInt64: true },
  );
  const inserts = (async () => {
    for (; performance.now() < endTime; await sleep(5)) {
      await probes.insertOne({ sent: performance.now() });
    }
  })();
  // Parsing every event would measure the driver.
  const replyOptions = { session, fieldsAsRaw: { nextBatch: true }, useBigInt64: true };
  const cursorId = cursor.id;
  while (performance.now() < endTime) {
    ({ cursor } = await admin.command(
      { getMore: cursorId, collection: '$cmd.aggregate' },
      replyOptions,
    ));
    const now = performance.now();
    eventCount += cursor.nextBatch.length;
    for (const bytes of cursor.nextBatch) {
      if (bytes.length < 400 && Buffer.from(bytes).includes('probes')) {
        delays.push(now - BSON.deserialize(bytes).fullDocument.sent);
      }
    }
  }
  await inserts;
  delays.sort((left, right) => left - right);
  const getDelay = (/** @type {number} */ share) => delays[Math.floor(share * (delays.length - 1))];
  return {
    events_per_second: Math.round(eventCount / Number(options.duration)),
    delay_p50_ms: getDelay(0.5),
    delay_p99_ms: getDelay(0.99),
  };
}

/**
 * @param {string} directory Of the cluster.
 * @param {number} endTime
 */
async function runArchiver(directory, endTime) {
  const output = await mkdtemp(path.join(os.tmpdir(), 'waybill-archive-'));
  const ports = await reservePorts(1);
  const address = `127.0.0.1:${ports.basePort}`;
  const archiver = startProcess(waybillBinary, [
    'archive',
    '--directory',
    directory,
    '--output',
    output,
    '--metrics-address',
    address,
  ]);
  let longestLag = 0;
  // It first copies what the logs hold of the load.
  for (await sleep(5000); performance.now() < endTime; await sleep(500)) {
    const text = await (await fetch(`http://${address}/metrics`)).text();
    for (const [, seconds] of text.matchAll(/^waybill_archive_complete\S+ (.*)/gm)) {
      longestLag = Math.max(longestLag, Date.now() / 1000 - Number(seconds));
    }
  }
  archiver.child.kill();
  await archiver.result;
  ports.release();
  await rm(output, { recursive: true });
  return { archive_lag_seconds: longestLag };
}

const cluster = await startMeasuredCluster(options);
try {
  const rate = operationsPerShard * Number(options.shards);
  const bench = startLoad(cluster, options, {
    rate,
    warmup: 1,
    duration: options.duration,
    'move-interval-ms': 5000,
    'server-pids': (await cluster.getPids()).join(','),
  });
  await bench.waitUntilRunning();
  const endTime = performance.now() + 1000 * Number(options.duration);
  const results = await Promise.all([
    options.without.includes('stream')
      ? {}
      : followChanges(await cluster.connect({ router: 0 }), endTime),
    options.without.includes('archive') ? {} : runArchiver(cluster.directory, endTime),
  ]);
  const report = await getReport(bench);
  console.log(report);
  console.log(
    JSON.stringify(
      Object.assign(
        { server_cpu_us_per_operation: report.server_cpu_us_per_operation },
        ...results,
      ),
    ),
  );
} finally {
  await cluster.destroy();
}
