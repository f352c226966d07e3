#!/usr/bin/env node
// Measures the speed of a migration, its longest request, and its effect on other ranges.
//
// One collection is a single range that moves back and forth between two shards. A second one stays
// on both. Each is under checked open-loop load, in alternating periods with and without moves.
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { listRanges, listShardNames, moveRange } from '../tests/harness/sharding.js';
import { formatRange } from './results.js';

const options = parseArgs({
  options: {
    'range-mib': { type: 'string', default: '64' },
    'moving-rate': { type: 'string', default: '2000' },
    'other-rate': { type: 'string', default: '20000' },
    'pause-ms': { type: 'string', default: '1500' },
    duration: { type: 'string', default: '10' },
    rounds: { type: 'string', default: '3' },
    set: { type: 'string', multiple: true, default: [] },
  },
}).values;
const documentBytes = 2048;
const movingNamespace = 'ravelo.moving';
const rangeBytes = Number(options['range-mib']) * 2 ** 20;
const moving = { collection: 'moving', documents: rangeBytes / documentBytes, ranges: 1 };
const other = { collection: 'other', documents: 50_000, ranges: 4 };

const cluster = await startCluster({
  shards: 2,
  routers: 2,
  settings: Object.fromEntries(options.set.map((setting) => setting.split('='))),
});

/** @param {Record<string, string | number | boolean>} flags */
function startLoad(flags) {
  const mix = 'read=80,update=20';
  return startBench({ uri: cluster.uri, 'stop-balancer': true, threads: 2, mix, ...flags });
}

/** @param {ReturnType<typeof startBench>} bench */
async function getReport(bench) {
  const { exitCode, stderr, report } = await bench.result;
  if (exitCode !== 0) throw new Error(`waybill bench exited with code ${exitCode}\n${stderr}`);
  return report;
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
    speeds.push(rangeBytes / 1000 / (performance.now() - startTime));
    await sleep(Number(options['pause-ms']));
  }
  return speeds;
}

/**
 * Returns the figures of one period by name.
 * @param {import('mongodb').MongoClient} client
 * @param {boolean} hasMoves
 */
async function measurePeriod(client, hasMoves) {
  const period = { 'skip-load': true, warmup: 1, duration: options.duration };
  const benches = [
    startLoad({ ...moving, ...period, rate: options['moving-rate'] }),
    startLoad({ ...other, ...period, rate: options['other-rate'], connections: 256 }),
  ];
  await Promise.all(benches.map((bench) => bench.waitUntilRunning()));
  await sleep(1000);
  const speeds = hasMoves ? await runMoves(client, (Number(options.duration) - 1) * 1000) : [];
  const [movingRange, otherRanges] = (await Promise.all(benches.map(getReport))).map(
    (report) => report.latencies,
  );
  return {
    'Speed, MB/s': speeds,
    'Moving range, longest read, ms': [movingRange.all_reads.max_us / 1000],
    'Moving range, longest write, ms': [movingRange.all_writes.max_us / 1000],
    'Other ranges, read p99, ms': [otherRanges.all_reads.p99_us / 1000],
    'Other ranges, write p99, ms': [otherRanges.all_writes.p99_us / 1000],
  };
}

try {
  const client = await cluster.connect();
  for (const data of [moving, other]) await getReport(startLoad({ ...data, duration: 1 }));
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
