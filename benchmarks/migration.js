#!/usr/bin/env node
// Measures the speed of a migration, its longest request, and its effect on other ranges.
//
// One collection is a single range that moves back and forth between two shards. A second one stays
// on all shards. Each is under checked open-loop load, in alternating periods with and without moves.
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { listRanges, listShardNames, moveRange } from '../tests/harness/sharding.js';
import {
  clusterFlags,
  getReport,
  readCpuMs,
  startLoad,
  startMeasuredCluster,
} from './measurement.js';
import { formatRange } from './results.js';

const options = parseArgs({
  options: {
    ...clusterFlags,
    'range-mib': { type: 'string', default: '64' },
    'moving-rate': { type: 'string', default: '2000' },
    // Ravelo's peak of 12,500 operations/s on each of three shards.
    'other-rate': { type: 'string', default: '37500' },
    // A pause between moves dilutes their effect on the percentiles.
    'pause-ms': { type: 'string', default: '0' },
    // Six moves at the default speed.
    duration: { type: 'string', default: '18' },
    rounds: { type: 'string', default: '3' },
  },
}).values;
const documentBytes = 2048;
const movingNamespace = 'ravelo.moving';
const rangeBytes = Number(options['range-mib']) * 2 ** 20;
const mix = 'read=80,update=20';
const moving = { mix, collection: 'moving', documents: rangeBytes / documentBytes, ranges: 1 };
const other = { mix, collection: 'other', ranges: 12 };

const cluster = await startMeasuredCluster(options);
const pids = await cluster.getPids();

/** @param {number} durationMs */
async function measureCoreCount(durationMs) {
  const initialCpuMs = readCpuMs(pids);
  await sleep(durationMs);
  return (readCpuMs(pids) - initialCpuMs) / durationMs;
}

/**
 * Moves the range repeatedly for `durationMs`, and returns the speed of each move in MB/s.
 * @param {import('mongodb').MongoClient} client
 * @param {number} durationMs
 */
async function runMoves(client, durationMs) {
  const shards = await listShardNames(client);
  const speeds = [];
  for (const endTime = performance.now() + durationMs; performance.now() < endTime;) {
    const [range] = await listRanges(client, movingNamespace);
    const startTime = performance.now();
    await moveRange(client, movingNamespace, range, shards[range.shard === shards[0] ? 1 : 0]);
    // A move that outlasts the workload competes with the final verification.
    if (performance.now() < endTime) {
      speeds.push(rangeBytes / 1000 / (performance.now() - startTime));
    }
    await sleep(Number(options['pause-ms']));
  }
  if (speeds.length === 0) {
    throw new Error(
      `no move ended within --duration ${options.duration}, so no pause was measured`,
    );
  }
  return speeds;
}

/**
 * Returns the figures of one period by name.
 * @param {import('mongodb').MongoClient} client
 * @param {boolean} hasMoves
 */
async function measurePeriod(client, hasMoves) {
  // Both generators first read the documents, and must not do so during the other's measurement.
  const startTime = Date.now() + 1000 + Math.ceil(Number(options.documents) / 200);
  const { duration } = options;
  const period = { 'skip-load': true, 'start-unix-ms': startTime, warmup: 1, duration };
  const benches = [
    startLoad(cluster, options, { ...moving, ...period, threads: 1, rate: options['moving-rate'] }),
    startLoad(cluster, options, {
      ...other,
      ...period,
      rate: options['other-rate'],
      connections: 256,
    }),
  ];
  await sleep(startTime + 1000 - Date.now());
  const durationMs = Number(duration) * 1000;
  const [speeds, coreCount] = await Promise.all([
    hasMoves ? runMoves(client, durationMs) : [],
    measureCoreCount(durationMs),
  ]);
  const [movingRange, otherRanges] = (await Promise.all(benches.map(getReport))).map(
    (report) => report.latencies,
  );
  return {
    'Speed, MB/s': speeds,
    'Server cores': [coreCount],
    'Moving range, longest read, ms': [movingRange.all_reads.max_us / 1000],
    'Moving range, longest write, ms': [movingRange.all_writes.max_us / 1000],
    'Other ranges, read p99, ms': [otherRanges.all_reads.p99_us / 1000],
    'Other ranges, write p99, ms': [otherRanges.all_writes.p99_us / 1000],
  };
}

try {
  const client = await cluster.connect();
  for (const data of [moving, other])
    await getReport(startLoad(cluster, options, { ...data, duration: 1 }));
  /** @type {Record<string, number[][]>} */
  const figures = {};
  for (let period = 0; period < 2 * Number(options.rounds); period++) {
    for (const [name, values] of Object.entries(await measurePeriod(client, period % 2 === 1))) {
      (figures[name] ??= [[], []])[period % 2].push(...values);
    }
  }
  console.log('| Median (range) | Without moves | With moves |\n| --- | --- | --- |');
  for (const [name, columns] of Object.entries(figures)) {
    console.log(`| ${name} | ${columns.map(formatRange).join(' | ')} |`);
  }
} finally {
  await cluster.destroy();
}
