#!/usr/bin/env node
// Measures the main job on one shard whose members have a quarter of their documents' size in
// memory, page cache included. Every answer is checked, and every document at the end.
// Requires root, for control groups. The data stays in
// --directory, and the next run continues on it. docs/bench.md describes the cases.
// Usage: benchmarks/large_data.js --directory D [--documents 8000000] [--cases LIST] [--rounds 3]
//          [--duration 120] [--member-directories A,B,C] [--members 3] [--set NAME=VALUE]...
import { existsSync } from 'node:fs';
import { rm, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { runProcess, waybillBinary } from '../tests/harness/process.js';
import { LargeShard, longTimeoutMs } from './large_data/large_shard.js';
import { listStoreFiles, readCounters } from './large_data/member_usage.js';
import { FigureTable, getReport, parseSettings, readResidentBytes } from './measurement.js';

const options = parseArgs({
  options: {
    directory: { type: 'string' },
    documents: { type: 'string', default: '8000000' },
    cases: {
      type: 'string',
      default: 'cached,zipf_0.99,zipf_0.7,cloud_volume,primary_change,rebuild',
    },
    rounds: { type: 'string', default: '3' },
    duration: { type: 'string', default: '120' },
    warmup: { type: 'string', default: '60' },
    rate: { type: 'string', default: '12500' },
    // Separate disks. A member whose files are on tmpfs has no memory limit.
    'member-directories': { type: 'string', default: '' },
    // With 2, the third member runs only in the case `rebuild`, which saves its disk space.
    members: { type: 'string', default: '3' },
    // Of the cloud volume: for how long it saves up unused capacity.
    'volume-burst-ms': { type: 'string', default: '0' },
    'base-port': { type: 'string', default: '9000' },
    'skip-verification': { type: 'boolean', default: false },
    set: { type: 'string', multiple: true, default: [] },
  },
}).values;
const { directory } = options;
if (!directory) throw new Error('--directory is required');
const mebibyte = 2 ** 20;
const documentBytes = 2048;
// In the last level, with its key and its share of the index and the filter.
const compactedDocumentBytes = 960;
const cachedDocumentCount = 200_000;
const memoryBytes = (Number(options.documents) * documentBytes) / 4;
const reportIntervalSeconds = 30;
const volumeSwitchPath = path.resolve(directory, 'volume_is_limited');

/**
 * @typedef {object} Case
 * @property {number} [zipf]
 * @property {boolean} [isCached] Runs on a small data set of its own, without a memory limit.
 * @property {boolean} [hasCloudVolume]
 * @property {(shard: LargeShard) => Promise<void>} [run] Lasts as long as the measurement.
 * @property {(shard: LargeShard) => Promise<void>} [prepare] Precedes each measurement.
 */

/** @param {LargeShard} shard */
async function runFullCompaction(shard) {
  const primary = await shard.waitForPrimary('shard0');
  const listTables = async () =>
    (await listStoreFiles(primary)).map(({ name }) => name).filter((name) => name.endsWith('.sst'));
  const initialNames = new Set(await listTables());
  await writeFile(path.join(primary.data_directory, 'store/compact'), '');
  while ((await listTables()).some((name) => initialNames.has(name))) await sleep(5000);
}

/** Returns the library's path. An existing one is kept, so that it can come from another host. */
async function buildVolumeLibrary() {
  const library = path.join(path.dirname(waybillBinary), 'cloud_volume.so');
  const source = path.join(import.meta.dirname, 'large_data/cloud_volume.cc');
  if (!existsSync(library)) {
    await runProcess('clang++-19', [
      '-std=c++20',
      '-O1',
      '-shared',
      '-fPIC',
      '-o',
      library,
      source,
    ]);
  }
  return library;
}

/** @type {Case} */
const rebuildCase = {
  prepare: (shard) => shard.eraseLastMember(),
  run: (shard) => shard.rebuildLastMember(),
};
/** @type {Record<string, Case>} */
const cases = {
  cached: { isCached: true },
  'zipf_0.99': {},
  'zipf_0.7': { zipf: 0.7 },
  full_compaction: { run: runFullCompaction },
  cloud_volume: { hasCloudVolume: true },
  cloud_volume_compaction: { hasCloudVolume: true, run: runFullCompaction },
  primary_change: { prepare: (shard) => shard.stepDownPrimary('shard0') },
  rebuild: rebuildCase,
  cloud_volume_rebuild: { ...rebuildCase, hasCloudVolume: true },
};

/**
 * Starts `waybill bench` on the shard's data, and loads it if there is none.
 * @param {LargeShard} shard
 * @param {Case} measuredCase
 * @param {import('./measurement.js').BenchFlags} flags
 */
function startTraffic(shard, { isCached, zipf = 0.99 }, flags) {
  return startBench({
    ...{ uri: shard.uri, history: path.join(shard.directory, 'history'), 'stop-balancer': true },
    ...{ documents: isCached ? cachedDocumentCount : options.documents, ranges: 240, zipf },
    ...{ connections: 256, threads: 2, 'skip-load': true, 'skip-verification': true },
    ...flags,
  });
}

/**
 * Starts the shard with the conditions of `measuredCase`, calls `use`, and stops the shard.
 * @param {Case} measuredCase
 * @param {(shard: LargeShard) => Promise<void>} use
 */
async function useShard(measuredCase, use) {
  const { isCached, hasCloudVolume } = measuredCase;
  const shardDirectory = path.resolve(String(directory), isCached ? 'cached' : '.');
  const memberDirectories = options['member-directories'].split(',');
  const shard = new LargeShard({
    directory: shardDirectory,
    basePort: Number(options['base-port']),
    memberCount: Number(options.members),
    memoryBytes: isCached ? 8 * 2 ** 30 : memoryBytes,
    memberDirectories: memberDirectories.map((name) => name && name + (isCached ? '.cached' : '')),
    settings: {
      balancer_primary_interval_ms: 0,
      ...parseSettings(options.set),
      ...(isCached && { cache_bytes: '3GiB' }),
    },
    memberEnvironment: hasCloudVolume
      ? {
          LD_PRELOAD: await buildVolumeLibrary(),
          WAYBILL_VOLUME_BURST_MS: options['volume-burst-ms'],
          WAYBILL_VOLUME_SWITCH: volumeSwitchPath,
        }
      : {},
  });
  try {
    await rm(volumeSwitchPath, { force: true });
    await shard.create();
    const loadedPath = path.join(shardDirectory, 'is_loaded');
    // Inserts would let a kept data set outgrow the cache.
    if (isCached || !existsSync(loadedPath)) {
      await getReport(startTraffic(shard, measuredCase, { 'skip-load': false, duration: 0 }));
      await writeFile(loadedPath, '');
    }
    await use(shard);
  } finally {
    await shard.destroy();
  }
}

/**
 * Returns the peaks of the member's resident memory and of its files until `completion` settles.
 * @param {import('../tests/harness/cluster.js').NodeStatus} member
 * @param {Promise<unknown>} completion
 */
async function measurePeaks(member, completion) {
  const peaks = { residentBytes: 0, fileBytes: 0 };
  const finished = completion.then(() => true);
  do {
    const fileBytes = (await listStoreFiles(member)).reduce((sum, { bytes }) => sum + bytes, 0);
    peaks.fileBytes = Math.max(peaks.fileBytes, fileBytes);
    peaks.residentBytes = Math.max(peaks.residentBytes, readResidentBytes(member.pid, 'RssAnon'));
  } while (!(await Promise.race([finished, sleep(1000)])));
  return peaks;
}

/**
 * Returns "whole run" and "worst interval" 99th percentiles in milliseconds.
 * @param {any} report
 * @param {string} name A latency of the report.
 */
function getP99Ms(report, name) {
  const values = Object.entries(report.latencies)
    .filter(([key]) => key.startsWith(`${name}_from_`))
    .map(([, { p99_us: p99Us }]) => p99Us / 1000);
  return { overall: report.latencies[name].p99_us / 1000, worst: Math.max(...values) };
}

/**
 * @param {LargeShard} shard
 * @param {Case} measuredCase
 */
async function measureRound(shard, measuredCase) {
  const { run = () => sleep(1000 * Number(options.duration)), prepare } = measuredCase;
  const bench = startTraffic(shard, measuredCase, {
    ...{ rate: options.rate, duration: 24 * 3600, 'report-interval': reportIntervalSeconds },
  });
  let primary, start, end, peaks;
  try {
    await bench.waitUntilRunning(longTimeoutMs);
    await prepare?.(shard);
    primary = await shard.waitForPrimary('shard0');
    start = await readCounters(shard, primary);
    peaks = await measurePeaks(primary, run(shard));
    end = await readCounters(shard, primary);
  } finally {
    bench.stop();
    await bench.result;
  }
  const report = await getReport(bench);
  const seconds = (end.timeMs - start.timeMs) / 1000;
  const getRate = (/** @type {keyof typeof start} */ name) => (end[name] - start[name]) / seconds;
  const getCpuUs = (/** @type {keyof typeof start} */ name) =>
    (1000 * getRate(name)) / report.operations_per_second;
  const [reads, writes] = ['all_reads', 'all_writes'].map((name) => getP99Ms(report, name));
  return {
    Seconds: seconds,
    'Operations/s': report.operations_per_second,
    'CPU µs/operation': getCpuUs('cpuMs'),
    'Of that: loop': getCpuUs('loopCpuMs'),
    'Read threads': getCpuUs('readCpuMs'),
    Compaction: getCpuUs('compactionCpuMs'),
    'Loop busy %': getRate('loopCpuMs') / 10,
    'Read p99 ms': reads.overall,
    'Write p99 ms': writes.overall,
    [`Worst ${reportIntervalSeconds} s: read p99`]: reads.worst,
    [`Worst ${reportIntervalSeconds} s: write p99`]: writes.worst,
    'Misses/s': getRate('engineReadCount'),
    'Reads on threads/s': getRate('threadReadCount'),
    'Log syncs/s': getRate('logSyncCount'),
    'Read MiB/s': getRate('readBytes') / mebibyte,
    'Written MiB/s': getRate('writtenBytes') / mebibyte,
    'Statistics scan MiB': (end.scannedBytes - start.scannedBytes) / mebibyte,
    'Peak resident MiB': peaks.residentBytes / mebibyte,
    'Peak files MiB': peaks.fileBytes / mebibyte,
    'Peak files / live data':
      peaks.fileBytes / ((await shard.countDocuments()) * compactedDocumentBytes),
    Elections: Number((await shard.waitForPrimary('shard0')).term) - Number(primary.term),
    'Stolen cores': getRate('stolenCpuMs') / 1000,
    Errors: report.totals.errors,
  };
}

const table = new FigureTable();
for (const name of options.cases.split(',').filter(Boolean)) {
  const measuredCase = cases[name];
  if (!measuredCase) throw new Error(`--cases has "${name}"; expected ${Object.keys(cases)}`);
  await useShard(measuredCase, async (shard) => {
    // Reads alone fill the caches, and leave no compaction behind.
    const warmUpFlags = { mix: 'read=50,multi_read=50', duration: options.warmup };
    if (!measuredCase.isCached) await getReport(startTraffic(shard, measuredCase, warmUpFlags));
    if (measuredCase.hasCloudVolume) await writeFile(volumeSwitchPath, '');
    for (let round = 0; round < Number(options.rounds); round++) {
      table.addFigures(name, await measureRound(shard, measuredCase));
    }
  });
}
if (options.cases) console.log(table.formatMarkdown());
if (!options['skip-verification']) {
  await useShard({}, async (shard) => {
    const flags = { duration: 0, threads: 4, 'skip-verification': false };
    const { totals } = await getReport(startTraffic(shard, {}, flags));
    console.log(`All ${totals.verified_shipments} documents hold every acknowledged write.`);
  });
}
