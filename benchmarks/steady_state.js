#!/usr/bin/env node
// Measures one shard in a steady state: shipments are created, gain their scans while they are young,
// turn cold, and expire by TTL at the rate of the inserts. Every answer is checked, and every
// document at the end. Requires root, for the control groups that limit the members' memory, page
// cache included. Data goes to $TMPDIR, which must be on a disk.
// Usage: benchmarks/steady_state.js [--binaries NEW,OLD] [--rounds 3] [--documents 1000000]
//          [--data-per-memory 4] [--scans 20] [--read-rate 10000] [--write-rate 2500]
//          [--routers 1] [--warmup 300] [--duration 300] [--load-rate 20000] [--set NAME=VALUE]...
//          [--epilogue restart,scan,index,backup] [--skip-verification]
// With --data-per-memory 0.25, every document is cached.
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { runProcess, waitUntil, waybillBinary } from '../tests/harness/process.js';
import { LargeShard, longTimeoutMs } from './large_data/large_shard.js';
import { listStoreFiles, readCounters } from './large_data/member_usage.js';
import { FigureTable, getReport, parseSettings, readResidentBytes } from './measurement.js';

const options = parseArgs({
  options: {
    binaries: { type: 'string', default: waybillBinary },
    rounds: { type: 'string', default: '3' },
    documents: { type: 'string', default: '1000000' },
    'data-per-memory': { type: 'string', default: '4' },
    scans: { type: 'string', default: '20' },
    'read-rate': { type: 'string', default: '10000' },
    'write-rate': { type: 'string', default: '2500' },
    routers: { type: 'string', default: '1' },
    warmup: { type: 'string', default: '300' },
    duration: { type: 'string', default: '300' },
    // Documents per second that the load reaches at least.
    'load-rate': { type: 'string', default: '20000' },
    epilogue: { type: 'string', default: 'restart,scan,index,backup' },
    'skip-verification': { type: 'boolean', default: false },
    'base-port': { type: 'string', default: '9000' },
    set: { type: 'string', multiple: true, default: [] },
  },
}).values;
const documentBytes = 2048;
const documentCount = Number(options.documents);
const [readRate, writeRate] = [Number(options['read-rate']), Number(options['write-rate'])];
const insertRate = writeRate / (1 + Number(options.scans));
// The first shipment expires this long after the load has begun, when the run should be starting.
const loadMs = Math.round(5000 + (1000 * documentCount) / Number(options['load-rate']));

/**
 * Returns the sums of the members' counters.
 * @param {LargeShard} shard
 * @param {import('../tests/harness/cluster.js').NodeStatus[]} members
 */
async function sumCounters(shard, members) {
  const counters = await Promise.all(members.map((member) => readCounters(shard, member)));
  /** @param {keyof (typeof counters)[0]} name */
  return (name) => counters.reduce((sum, each) => sum + each[name], 0);
}

/**
 * Returns the mean and the peak of a member's disk space without its log, and the age of the oldest
 * expired shipment, over the measured period.
 * @param {LargeShard} shard
 * @param {import('../tests/harness/cluster.js').NodeStatus} member
 * @param {import('mongodb').Collection} shipments
 */
async function sampleSpace(shard, member, shipments) {
  /** @type {number[]} */
  const sizes = [];
  let maxExpiryLagMs = 0;
  for (const endMs = Date.now() + 1000 * Number(options.duration); Date.now() < endMs;) {
    await sleep(1000);
    sizes.push((await listStoreFiles(member)).reduce((sum, { bytes }) => sum + bytes, 0));
    const oldest = await shipments.findOne({}, { sort: { expires_at: 1 } });
    maxExpiryLagMs = Math.max(maxExpiryLagMs, Date.now() - oldest?.expires_at);
  }
  const liveCount = await shard.countDocuments();
  return {
    'Mean file bytes/document': sizes.reduce((sum, size) => sum + size) / sizes.length / liveCount,
    'Peak file bytes/document': Math.max(...sizes) / liveCount,
    'Longest expiry lag, s': maxExpiryLagMs / 1000,
  };
}

/**
 * Kills a follower, and returns the milliseconds from its start until it has replayed its log.
 * @param {LargeShard} shard
 */
async function measureRestart(shard) {
  const members = await shard.getMembers('shard0');
  const index = members.findIndex(({ state }) => state === 'follower');
  await shard.killNodes(members[index]);
  const startMs = performance.now();
  await shard.startMember(members[index].name);
  await waitUntil(`${members[index].name} has caught up`, async () => {
    const { state, applied_index: appliedIndex } = (await shard.getMembers('shard0'))[index];
    return state === 'follower' && Number(appliedIndex) >= Number(members[index].applied_index);
  });
  return performance.now() - startMs;
}

/**
 * Times the steps of --epilogue on the files that the run has left. All but the restart read every
 * document.
 * @param {LargeShard} shard
 * @param {import('mongodb').Collection} shipments
 */
async function measureEpilogue(shard, shipments) {
  const backupDirectory = path.join(shard.directory, 'backup');
  const backupArguments = ['backup', '--directory', shard.directory, '--output', backupDirectory];
  /** @type {Record<string, () => Promise<unknown>>} */
  const scans = {
    scan: () => shipments.countDocuments({ service: 'express' }),
    index: () => shipments.createIndex({ customer: 1 }),
    backup: () => runProcess(shard.options.binary ?? waybillBinary, backupArguments),
  };
  /** @type {Record<string, number>} */
  const figures = {};
  for (const step of options.epilogue.split(',').filter(Boolean)) {
    if (step === 'restart') {
      figures['Restart ms'] = await measureRestart(shard);
      continue;
    }
    if (!scans[step]) throw new Error(`--epilogue has the unknown step "${step}"`);
    const count = await shard.countDocuments();
    const members = await shard.getMembers('shard0');
    const first = await sumCounters(shard, members);
    await scans[step]();
    const last = await sumCounters(shard, members);
    figures[`${step}, µs/document`] =
      (1000 * (last('timeMs') - first('timeMs'))) / members.length / count;
    figures[`${step}, CPU`] = (1000 * (last('cpuMs') - first('cpuMs'))) / count;
  }
  const peaks = (await shard.getMembers('shard0')).map(({ pid }) =>
    readResidentBytes(pid, 'VmHWM'),
  );
  return { ...figures, 'Peak resident MiB': Math.max(...peaks) / 2 ** 20 };
}

/**
 * @param {LargeShard} shard
 * @param {number} seed
 */
async function measureShard(shard, seed) {
  const expiryStartMs = Date.now() + loadMs;
  /** @param {import('./measurement.js').BenchFlags} flags */
  const startJob = (flags) =>
    startBench({
      ...{ uri: shard.uri, history: path.join(shard.directory, 'history'), seed, threads: 2 },
      ...{ documents: documentCount, ranges: 240, 'stop-balancer': true, connections: 256 },
      ...{ 'expiry-rate': insertRate, 'expiry-start-unix-ms': expiryStartMs, ...flags },
    });
  await getReport(startJob({ duration: 0, 'skip-verification': true }));
  const shipments = (await shard.connect()).db('ravelo').collection('shipments');
  await shipments.createIndex({ expires_at: 1 }, { expireAfterSeconds: 0 });
  await sleep(Math.max(0, expiryStartMs - Date.now()));

  const job = startJob({
    ...{ 'skip-load': true, warmup: options.warmup, duration: 24 * 3600 },
    mix: `read=${readRate},update=${writeRate - insertRate},insert=${insertRate}`,
    // Half of a shipment's requests come in the first 2.5% of its life, 3 days of 120, and nine
    // tenths in the first eighth.
    ...{ 'recent-share': 1, zipf: 2, 'max-key-share': 20 / documentCount },
    rate: readRate + writeRate,
    ...(options['skip-verification'] && { 'skip-verification': true }),
  });
  let first, last, space;
  try {
    await job.waitUntilRunning(longTimeoutMs);
    await sleep(1000 * Number(options.warmup));
    const members = await shard.getMembers('shard0');
    first = await sumCounters(shard, members);
    space = await sampleSpace(shard, members[0], shipments);
    last = await sumCounters(shard, members);
  } finally {
    job.stop();
    await job.result;
  }
  const report = await getReport(job);
  const memberCount = shard.shardOptions.memberCount;
  const seconds = (last('timeMs') - first('timeMs')) / memberCount / 1000;
  const operationCount = report.operations_per_second * seconds;
  const writeCount = (operationCount * writeRate) / (readRate + writeRate);
  const getChange = (/** @type {Parameters<typeof first>[0]} */ name) => last(name) - first(name);
  return {
    'Operations/s': report.operations_per_second,
    'Read p99 ms': report.latencies.all_reads.p99_us / 1000,
    'Write p99 ms': report.latencies.all_writes.p99_us / 1000,
    Errors: report.totals.errors,
    "Members' CPU µs/operation": (1000 * getChange('cpuMs')) / operationCount,
    'Of that, loops': (1000 * getChange('loopCpuMs')) / operationCount,
    reads: (1000 * getChange('readCpuMs')) / operationCount,
    'write-backs': (1000 * getChange('writeBackCpuMs')) / operationCount,
    'garbage collection': (1000 * getChange('maintenanceCpuMs')) / operationCount,
    compactions: (1000 * getChange('compactionCpuMs')) / operationCount,
    'Misses/operation': getChange('threadReadCount') / operationCount,
    'Disk bytes/write and member': getChange('writtenBytes') / writeCount / memberCount,
    ...space,
    ...(await measureEpilogue(shard, shipments)),
    'Stolen cores': getChange('stolenCpuMs') / memberCount / seconds / 1000,
  };
}

const table = new FigureTable();
for (let round = 0; round < Number(options.rounds); round++) {
  for (const binary of options.binaries.split(',')) {
    const directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-'));
    const shard = new LargeShard({
      ...{ binary, directory, basePort: Number(options['base-port']) },
      ...{ memberCount: 3, memberDirectories: [], routerCount: Number(options.routers) },
      memoryBytes: Math.round((documentCount * documentBytes) / Number(options['data-per-memory'])),
      settings: {
        balancer_primary_interval_ms: 0,
        log_window_bytes: '256MiB',
        ttl_interval_ms: 1000,
        ...parseSettings(options.set),
      },
    });
    try {
      await shard.create();
      table.addFigures(binary, await measureShard(shard, round + 1));
    } finally {
      await shard.destroy();
      await rm(directory, { recursive: true });
    }
  }
}
console.log(table.formatMarkdown());
