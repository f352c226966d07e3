#!/usr/bin/env node
// Measures what a change stream and the archive cost the main job, their delays, and the most
// events per second that one stream carries.
//
// One open loop runs throughout. Windows with and without each reader alternate, so that a drift of
// the host affects all of them alike. A second client inserts a timestamped probe every 5 ms. The
// stream receives every change of the cluster, and the delay of a probe runs from the start of its
// insert to its event.
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { BSON } from 'mongodb';
import { reservePorts } from '../tests/harness/ports.js';
import { startProcess, waitUntil, waybillBinary } from '../tests/harness/process.js';
import {
  FigureTable,
  clusterFlags,
  getReport,
  readThreads,
  startLoad,
  startMeasuredCluster,
} from './measurement.js';

const { values: options } = parseArgs({
  options: {
    ...clusterFlags,
    documents: { type: 'string', default: '100000' },
    // A fifth of the main job's operations are writes.
    mix: { type: 'string', default: 'main' },
    'rate-per-shard': { type: 'string', default: '12500' },
    'window-seconds': { type: 'string', default: '2' },
    rounds: { type: 'string', default: '20' },
    readers: { type: 'string', default: 'archive,stream,archive+stream' },
  },
});
const rate = Number(options['rate-per-shard']) * Number(options.shards);
const windowMs = 1000 * Number(options['window-seconds']);

/**
 * @typedef {import('mongodb').MongoClient} MongoClient
 * @typedef {{stop: () => Promise<Record<string, number>>}} Reader `stop` returns its figures.
 */

/**
 * Yields the batches of a stream on the cluster. Parsing every event would measure the driver.
 * @param {MongoClient} client
 * @param {object} streamOptions
 * @returns {AsyncGenerator<Uint8Array[]>}
 */
async function* readBatches(client, streamOptions = {}) {
  const session = client.startSession();
  const admin = client.db('admin');
  const commandOptions = { session, fieldsAsRaw: { nextBatch: true }, useBigInt64: true };
  const pipeline = [{ $changeStream: { allChangesForCluster: true, ...streamOptions } }];
  const opened = await admin.command(
    { aggregate: 1, pipeline, cursor: { batchSize: 0 } },
    commandOptions,
  );
  const collection = '$cmd.aggregate';
  try {
    while (true) {
      const reply = await admin.command({ getMore: opened.cursor.id, collection }, commandOptions);
      yield reply.cursor.nextBatch;
    }
  } finally {
    await admin.command({ killCursors: collection, cursors: [opened.cursor.id] }, { session });
    await session.endSession();
  }
}

/**
 * Returns the times at which the inserts of the probes in `batch` began.
 * @param {Uint8Array[]} batch
 * @returns {number[]}
 */
function findProbeTimes(batch) {
  return batch
    .filter((bytes) => bytes.length < 400 && Buffer.from(bytes).includes('probes'))
    .map((bytes) => BSON.deserialize(bytes).fullDocument.sent);
}

/**
 * @param {MongoClient} client
 * @returns {Reader}
 */
function startStream(client) {
  const startTime = performance.now();
  /** @type {number[]} */
  const delays = [];
  let eventCount = 0;
  let isStopped = false;
  const reading = (async () => {
    for await (const batch of readBatches(client)) {
      const now = performance.now();
      eventCount += batch.length;
      delays.push(...findProbeTimes(batch).map((time) => now - time));
      if (isStopped) break;
    }
  })();
  return {
    async stop() {
      isStopped = true;
      await reading;
      delays.sort((left, right) => left - right);
      return {
        'Events/s': (1000 * eventCount) / (performance.now() - startTime),
        'Delay p50 ms': delays[Math.floor(0.5 * delays.length)],
        'Delay p99 ms': delays[Math.floor(0.99 * delays.length)],
      };
    },
  };
}

/**
 * Returns the CPU time of `pids`. Compactions are left out: they depend on no reader, and one of
 * them can outweigh a window's difference.
 * @param {number[]} pids
 */
function readForegroundCpuMs(pids) {
  const threads = readThreads(pids).filter(({ name }) => !name.startsWith('rocksdb:'));
  return threads.reduce((sum, { cpuMs }) => sum + cpuMs, 0);
}

/**
 * Starts an archiver, and returns once it has caught up.
 * @param {string} directory Of the cluster.
 * @param {string} output
 * @returns {Promise<Reader>}
 */
async function startArchiver(directory, output) {
  const ports = await reservePorts(1);
  const address = `127.0.0.1:${ports.basePort}`;
  const { child, result } = startProcess(waybillBinary, [
    ...['archive', '--directory', directory, '--output', output, '--metrics-address', address],
  ]);
  const readLagSeconds = async () => {
    const text = await (await fetch(`http://${address}/metrics`)).text();
    const times = [...text.matchAll(/^waybill_archive_complete\S+ (.*)/gm)].map(
      ([, time]) => +time,
    );
    return times.length > 0 ? Date.now() / 1000 - Math.min(...times) : Infinity;
  };
  const hasCaughtUp = async () => (await readLagSeconds().catch(() => Infinity)) < 1.5;
  await waitUntil('the archiver has caught up', hasCaughtUp, 120_000);
  // The servers resume their pacing after the backlog.
  await sleep(1000);
  const pids = [Number(child.pid)];
  const [startTime, startCpuMs] = [performance.now(), readForegroundCpuMs(pids)];
  let longestLag = 0;
  let isStopped = false;
  const polling = (async () => {
    for (; !isStopped; await sleep(200)) longestLag = Math.max(longestLag, await readLagSeconds());
  })();
  return {
    async stop() {
      isStopped = true;
      const cores = (readForegroundCpuMs(pids) - startCpuMs) / (performance.now() - startTime);
      await polling;
      child.kill();
      await result;
      ports.release();
      return { 'Archive lag s': longestLag, 'Archiver µs per operation': (1e6 * cores) / rate };
    },
  };
}

/**
 * Returns the servers' CPU microseconds per operation during one window.
 * @param {number[]} pids
 */
async function measureWindow(pids) {
  const [startTime, startCpuMs] = [performance.now(), readForegroundCpuMs(pids)];
  await sleep(windowMs);
  const cores = (readForegroundCpuMs(pids) - startCpuMs) / (performance.now() - startTime);
  return (1e6 * cores) / rate;
}

/**
 * Returns the events per second of a stream that reads from `operationTime` to the probe that was
 * inserted at `lastProbeTime`.
 * @param {MongoClient} client
 * @param {import('mongodb').Timestamp} operationTime
 * @param {number} lastProbeTime
 */
async function measureCatchUp(client, operationTime, lastProbeTime) {
  const startTime = performance.now();
  let eventCount = 0;
  for await (const batch of readBatches(client, { startAtOperationTime: operationTime })) {
    eventCount += batch.length;
    if (findProbeTimes(batch).includes(lastProbeTime)) break;
  }
  return Math.round((1000 * eventCount) / (performance.now() - startTime));
}

/**
 * Returns "mean ± standard error".
 * @param {number[]} values
 */
function formatMean(values) {
  const mean = values.reduce((sum, value) => sum + value) / values.length;
  const squares = values.reduce((sum, value) => sum + (value - mean) ** 2, 0);
  const standardError = Math.sqrt(squares / (values.length - 1) / values.length);
  return `${mean.toFixed(1)} ± ${standardError.toFixed(1)}`;
}

const cluster = await startMeasuredCluster(options);
const archive = await mkdtemp(path.join(os.tmpdir(), 'waybill-archive-'));
try {
  const bench = startLoad(cluster, options, {
    rate,
    mix: options.mix,
    // Enough for the rate at a latency of 20 ms.
    connections: Math.ceil(rate / 50),
    warmup: 1,
    duration: 86_400,
    'move-interval-ms': 5000,
  });
  await bench.waitUntilRunning();
  const pids = await cluster.getPids();
  const client = await cluster.connect({ router: 0 });
  const probes = client.db('benchmark').collection('probes');
  let lastProbeTime = 0;
  let isStopped = false;
  const inserts = (async () => {
    for (; !isStopped; await sleep(5)) {
      await probes.insertOne({ sent: (lastProbeTime = performance.now()) });
    }
  })();
  await sleep(windowMs);

  const table = new FigureTable();
  /** @type {Record<string, number[]>} */
  const addedPercentages = {};
  let operationTime;
  let previousCpu = await measureWindow(pids);
  for (let round = 0; round < Number(options.rounds); round++) {
    ({ operationTime } = await client.db('admin').command({ ping: 1 }));
    for (const name of options.readers.split(',')) {
      const readers = [];
      if (name.includes('archive')) readers.push(await startArchiver(cluster.directory, archive));
      if (name.includes('stream')) readers.push(startStream(client));
      const cpu = await measureWindow(pids);
      const figures = await Promise.all(readers.map((reader) => reader.stop()));
      const nextCpu = await measureWindow(pids);
      const baselineCpu = (previousCpu + nextCpu) / 2;
      previousCpu = nextCpu;
      (addedPercentages[name] ??= []).push(100 * (cpu / baselineCpu - 1));
      table.addFigures(name, {
        'Server µs per operation without': baselineCpu,
        'Server µs per operation with': cpu,
        ...Object.assign({}, ...figures),
      });
    }
  }
  isStopped = true;
  await inserts;
  bench.stop();
  const report = await getReport(bench);
  if (report.operations_per_second < 0.98 * rate) {
    throw new Error(`the cluster served ${report.operations_per_second} of ${rate} operations/s`);
  }
  console.log(table.formatMarkdown());
  for (const [name, percentages] of Object.entries(addedPercentages)) {
    console.log(`${name} adds ${formatMean(percentages)}% to the servers' CPU per operation`);
  }
  console.log(
    JSON.stringify({
      operations_per_second: report.operations_per_second,
      write_p99_ms: report.latencies.all_writes.p99_us / 1000,
      catch_up_events_per_second: await measureCatchUp(client, operationTime, lastProbeTime),
    }),
  );
} finally {
  await cluster.destroy();
  await rm(archive, { recursive: true });
}
