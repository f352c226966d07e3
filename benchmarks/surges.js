#!/usr/bin/env node
// Measures the checked main job during a surge: of requests for one shipment, of requests for one
// range, or of reconnections. A CPU quota requires root. See docs/performance.md.
// Usage: benchmarks/surges.js [--cases hot-key,hot-range,reconnections] [--quota CORES] ...
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { FigureTable, clusterFlags, getReport, startLoad } from './measurement.js';
import { LimitedCluster } from './overload/limited_cluster.js';
import { waybillBinary } from '../tests/harness/process.js';

const options = parseArgs({
  options: {
    ...clusterFlags,
    documents: { type: 'string', default: '60000' },
    binaries: { type: 'string', default: waybillBinary },
    cases: { type: 'string', default: 'hot-key,hot-range,reconnections' },
    rate: { type: 'string', default: '24000' },
    connections: { type: 'string', default: '4000' },
    // Cores of each member of the hot shard. Infinity sets no limit.
    quota: { type: 'string', default: 'Infinity' },
    'client-count': { type: 'string', default: '10000' },
    // Of the reconnecting clients' generator.
    'client-cpus': { type: 'string' },
    duration: { type: 'string', default: '15' },
    rounds: { type: 'string', default: '3' },
  },
}).values;
const shardNames = Array.from({ length: Number(options.shards) }, (_, index) => `shard${index}`);
const duration = Number(options.duration);
const jobFlags = {
  ...{ rate: options.rate, connections: options.connections, duration, mix: 'main' },
  ...{ 'overload-retries': 2, 'report-interval': 1 },
};

/**
 * Returns the highest p99 among the histograms whose names match.
 * @param {any} report
 * @param {string} pattern
 */
function getWorstP99Ms({ latencies }, pattern) {
  const names = Object.keys(latencies).filter((name) => new RegExp(`^${pattern}$`).test(name));
  return Math.max(...names.map((name) => latencies[name].p99_us / 1000));
}

/**
 * Gives the quota to the shard that gets most of `traffic`, and returns its name.
 * @param {LimitedCluster} limited
 * @param {import('./measurement.js').BenchFlags} traffic
 */
async function limitHotShard(limited, traffic) {
  const flags = { ...traffic, duration: 0.3, 'skip-verification': true };
  const { latencies } = await getReport(limited.startLoad(flags));
  const countReads = (/** @type {string} */ name) => latencies[`reads_on_${name}`]?.count ?? 0;
  const [hotShard] = shardNames.toSorted((left, right) => countReads(right) - countReads(left));
  if (options.quota !== 'Infinity') {
    await limited.limitNodes(await limited.cluster.getMembers(hotShard));
  }
  return hotShard;
}

/**
 * @param {any} report
 * @param {string} hotShard
 */
function describeShards(report, hotShard) {
  const otherShards = `(${shardNames.filter((name) => name !== hotShard).join('|')})`;
  return {
    'Operations/s': report.operations_per_second,
    'Other shards: read p99 ms': getWorstP99Ms(report, `reads_on_${otherShards}`),
    'Other shards: write p99 ms': getWorstP99Ms(report, `writes_on_${otherShards}`),
    'Hot shard: read p99 ms': getWorstP99Ms(report, `reads_on_${hotShard}`),
    'Hot shard: write p99 ms': getWorstP99Ms(report, `writes_on_${hotShard}`),
  };
}

/** @param {LimitedCluster} limited */
async function measureHotKey(limited) {
  const traffic = { 'hot-key-share': 0.5 };
  const hotShard = await limitHotShard(limited, traffic);
  const report = await limited.runLoad({ ...jobFlags, ...traffic });
  const { all_reads: reads, all_writes: writes } = report.latencies;
  const { errors, failed_writes: failedWriteCount = 0 } = report.totals;
  return {
    ...describeShards(report, hotShard),
    'Failed reads, %': (100 * (errors - failedWriteCount)) / reads.count,
    'Failed writes, %': (100 * failedWriteCount) / writes.count,
  };
}

/** @param {LimitedCluster} limited */
async function measureHotRange(limited) {
  const { cluster } = limited;
  const traffic = { 'hot-interval-share': 0.5, 'hot-interval-width': 0.01 };
  const hotShard = await limitHotShard(limited, traffic);
  const configMembers = await cluster.getMembers('config');
  const countMoves = () =>
    cluster.sumMetric(configMembers, 'waybill_migration_decisions_total{outcome="committed"}');
  const initialCount = await countMoves();
  await (await cluster.connect()).db('admin').command({ balancerStart: 1 });
  let moveSeconds = Infinity;
  const waitForMove = async () => {
    const startMs = performance.now();
    for (let seconds = 0; seconds < duration; seconds = (performance.now() - startMs) / 1000) {
      if ((await countMoves()) > initialCount) return (moveSeconds = seconds);
      await sleep(200);
    }
  };
  const flags = { ...jobFlags, ...traffic, warmup: 0, 'stop-balancer': false };
  const report = await limited.runLoad(flags, waitForMove);
  const lastSecond = `_from_${String(duration - 1).padStart(4, '0')}s`;
  return {
    ...describeShards(report, hotShard),
    'First move, s': moveSeconds,
    Moves: (await countMoves()) - initialCount,
    'Last second: read p99 ms': getWorstP99Ms(report, `all_reads${lastSecond}`),
  };
}

/** @param {LimitedCluster} limited */
async function measureReconnections({ cluster }) {
  const [user, pwd] = ['depot', 'a password of the benchmark'];
  const admin = (await cluster.connect()).db('admin');
  await admin.command({ createUser: user, pwd, roles: ['root'] });
  const uri = cluster.uri.replace(/\/\/[^@]*@/, `//${user}:${encodeURIComponent(pwd)}@`);
  const job = startLoad({ uri }, options, {
    ...{ ...jobFlags, 'skip-load': true, 'max-key-share': 0.001, warmup: 2, duration: 3600 },
  });
  await job.waitUntilRunning();
  await sleep(3000);
  const clientCount = options['client-count'];
  const clients = startBench(
    {
      ...{ uri, collection: 'logins', ranges: 0, 'setup-only': true, threads: 8 },
      ...{ connections: clientCount, 'connect-concurrency': clientCount, 'timeout-ms': 120_000 },
    },
    { cpus: options['client-cpus'] },
  );
  // The clients' disconnections belong to the surge.
  await clients.result.catch(() => {}).then(() => sleep(1000));
  job.stop();
  const report = await getReport(job);
  const { totals } = await getReport(clients);
  const seconds = Object.keys(report.latencies).filter((name) => name.startsWith('all_reads_from'));
  console.error(`read p99 ms by second: ${seconds.map((name) => getWorstP99Ms(report, name))}`);
  return {
    'All logins, s': totals.connect_us / 1e6,
    'Read p99 ms': getWorstP99Ms(report, 'all_reads'),
    'Write p99 ms': getWorstP99Ms(report, 'all_writes'),
    'Worst second: read p99 ms': getWorstP99Ms(report, 'all_reads_from_.*'),
    'Worst second: write p99 ms': getWorstP99Ms(report, 'all_writes_from_.*'),
    Errors: report.totals.errors,
  };
}

/** @type {Record<string, (limited: LimitedCluster) => Promise<Record<string, number>>>} */
const cases = {
  'hot-key': measureHotKey,
  'hot-range': measureHotRange,
  reconnections: measureReconnections,
};

for (const name of options.cases.split(',')) {
  if (!(name in cases)) throw new Error(`--cases has "${name}"; expected ${Object.keys(cases)}`);
  const table = new FigureTable();
  for (let round = 0; round < Number(options.rounds); round++) {
    for (const binary of options.binaries.split(',')) {
      const clusterOptions = { ...options, isSecure: name === 'reconnections' };
      table.addFigures(
        `${name} of ${binary}`,
        await LimitedCluster.run(clusterOptions, binary, cases[name]),
      );
    }
  }
  console.log(`${table.formatMarkdown()}\n`);
}
