#!/usr/bin/env node
// Measures the main job on data that is cached, and on ten times as much with each member's cache
// and page cache together held to a quarter of its documents. Every answer is checked.
// Usage: benchmarks/large_data.js [--system waybill|mongodb] [--documents 500000] [--rounds 3]
//          [--warmup 30] [--duration 30] [--cases cached,large] [--server-cpus LIST]
//          [--generator-cpus LIST]
import { readdir } from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { runProcess } from '../tests/harness/process.js';
import {
  FigureTable,
  clusterFlags,
  getReport,
  readCompactionCpuMs,
  readCpuMs,
  readResidentBytes,
  startLoad,
  startMeasuredCluster,
} from './measurement.js';
import { trimPageCache } from './page_cache.js';

const options = parseArgs({
  options: {
    ...clusterFlags,
    rounds: { type: 'string', default: '3' },
    warmup: { type: 'string', default: '30' },
    duration: { type: 'string', default: '30' },
    cases: { type: 'string', default: 'cached,large' },
    // Of the quarter; the page cache gets the rest, less a margin for the cache's overhead.
    'cache-share': { type: 'string', default: '0.7' },
    zipf: { type: 'string', default: '0.99' },
  },
}).values;
const documentBytes = 2048;
const mebibyte = 2 ** 20;
const trimIntervalMs = 100;

/** @typedef {Awaited<ReturnType<typeof startMeasuredCluster>>} MeasuredCluster */

/**
 * Waits until the servers' CPU usage is low: compaction has settled.
 * @param {number[]} pids
 */
async function waitUntilIdle(pids) {
  const maxIdleCores = 0.2;
  const intervalMs = 5000;
  for (let cores = Infinity; cores > maxIdleCores;) {
    const startCpuMs = readCpuMs(pids);
    await sleep(intervalMs);
    cores = (readCpuMs(pids) - startCpuMs) / intervalMs;
  }
}

/**
 * Returns the directory of each node.
 * @param {MeasuredCluster} cluster
 */
async function listNodeDirectories(cluster) {
  const entries = await readdir(cluster.directory, { withFileTypes: true });
  return entries
    .filter((entry) => entry.isDirectory())
    .map((entry) => path.join(cluster.directory, entry.name));
}

/**
 * Holds each node's page cache to `limitBytes` through the warm-up and the measurement. Returns the
 * largest resident memory of a node and the largest mean page cache of a node while measuring.
 * @param {MeasuredCluster} cluster
 * @param {number[]} pids
 * @param {number} limitBytes
 */
async function limitMemory(cluster, pids, limitBytes) {
  const startMs = performance.now() + 1000 * Number(options.warmup);
  const endMs = startMs + 1000 * Number(options.duration);
  const directories = await listNodeDirectories(cluster);
  const cachedByteSums = directories.map(() => 0);
  let [sampleCount, residentBytes] = [0, 0];
  while (performance.now() < endMs) {
    const isMeasuring = performance.now() >= startMs;
    const trims = directories.map(async (directory, index) => {
      const cachedBytes = Number.isFinite(limitBytes)
        ? await trimPageCache(directory, limitBytes)
        : NaN;
      if (isMeasuring) cachedByteSums[index] += cachedBytes;
    });
    await Promise.all(trims);
    sampleCount += Number(isMeasuring);
    residentBytes = Math.max(
      residentBytes,
      ...pids.map((pid) => readResidentBytes(pid, 'RssAnon')),
    );
    await sleep(trimIntervalMs);
  }
  return { residentBytes, pageCacheBytes: Math.max(...cachedByteSums) / sampleCount };
}

/**
 * @param {FigureTable} table
 * @param {{documents: number, cacheBytes: number, pageCacheBytes: number}} measuredCase
 */
async function measureCase(table, { documents, cacheBytes, pageCacheBytes }) {
  const cluster = await startMeasuredCluster(options, { cache_bytes: String(cacheBytes) });
  try {
    const pids = await cluster.getPids();
    const flags = { documents, ranges: 240, connections: 256, zipf: options.zipf };
    const loadFlags = { ...flags, warmup: 0, duration: 0, 'skip-verification': true };
    await getReport(startLoad(cluster, options, loadFlags));
    await waitUntilIdle(pids);
    for (let round = 0; round < Number(options.rounds); round++) {
      const bench = startLoad(cluster, options, {
        ...flags,
        ...{ warmup: options.warmup, duration: options.duration, 'skip-load': true },
        ...{ 'move-interval-ms': 5000, 'server-pids': pids.join(',') },
      });
      await bench.waitUntilRunning();
      const startCompactionMs = readCompactionCpuMs(pids);
      const memory = await limitMemory(cluster, pids, pageCacheBytes);
      const compactionMs = readCompactionCpuMs(pids) - startCompactionMs;
      const report = await getReport(bench);
      const diskUsage = await runProcess('du', ['-sm', cluster.directory]).catch(() => '');
      table.addFigures(`${options.system}, ${documents.toLocaleString('en-US')} documents`, {
        'Operations/s': report.operations_per_second,
        'CPU µs/operation': report.server_cpu_us_per_operation,
        'Read p99 ms': report.latencies.all_reads.p99_us / 1000,
        'Write p99 ms': report.latencies.all_writes.p99_us / 1000,
        'Compaction CPU s': compactionMs / 1000,
        Errors: report.totals.errors,
        'Cache MiB': cacheBytes / mebibyte,
        'Peak resident MiB': memory.residentBytes / mebibyte,
        'Page cache MiB': memory.pageCacheBytes / mebibyte,
        'All files MiB': parseInt(diskUsage),
      });
    }
  } finally {
    await cluster.destroy();
  }
}

const cachedDocuments = Number(options.documents);
const memoryBytes = (10 * cachedDocuments * documentBytes) / Number(options.shards) / 4;
const cacheBytes = Math.round(memoryBytes * Number(options['cache-share']));
/** @type {Record<string, Parameters<typeof measureCase>[1]>} */
const cases = {
  cached: { documents: cachedDocuments, cacheBytes: 3 * 2 ** 30, pageCacheBytes: Infinity },
  large: {
    documents: 10 * cachedDocuments,
    cacheBytes,
    pageCacheBytes: 0.6 * (memoryBytes - cacheBytes),
  },
};
const table = new FigureTable();
for (const name of options.cases.split(',')) {
  if (!cases[name]) throw new Error(`--cases has "${name}"; expected cached or large`);
  await measureCase(table, cases[name]);
}
console.log(table.formatMarkdown());
