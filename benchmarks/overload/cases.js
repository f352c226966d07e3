// The cases of benchmarks/overload.js.
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { getPeerProgram, runProcess } from '../../tests/harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../../tests/harness/sharding.js';

/**
 * @typedef {import('./limited_cluster.js').LimitedCluster} LimitedCluster
 * @typedef {import('../measurement.js').BenchFlags} BenchFlags
 * @typedef {(row: string, figures: Record<string, number>) => void} Recorder
 * @typedef {(cluster: LimitedCluster, capacity: number, record: Recorder) => Promise<void>} Measurement
 * @typedef {object} Case
 * @property {number} shards
 * @property {number} routers
 * @property {number} [cpuCount] The nodes get only this many CPUs, from the first of --server-cpus.
 * @property {(cluster: LimitedCluster) => Promise<import('../../tests/harness/cluster.js').NodeStatus[]>} selectLimitedNodes
 * @property {BenchFlags} [flags] Of the load that measures the capacity.
 * @property {number[]} [connectionCounts] Of the closed loops that measure the capacity.
 * @property {(loads: number[]) => Measurement[]} listMeasurements Each runs on a new cluster.
 */

// Sends all of the load to shard0, which has the first third of the keys.
const firstShardFlags = { 'hot-interval-share': 1, 'hot-interval-width': 0.25 };

const sharedCpuFlags = { warmup: 3 };

/** @param {LimitedCluster} limited */
const selectFirstShard = ({ cluster }) => cluster.getMembers('shard0');

/**
 * Returns an upper bound for the p99 of the requests that succeeded without a retry: it takes the
 * failed ones for the fastest.
 * @param {any} report
 */
function estimateAdmittedP99Ms({
  latencies,
  operations_per_second: rate,
  duration_us: durationUs,
}) {
  const buckets = [latencies.all_reads, latencies.all_writes]
    .flatMap((histogram) => Object.entries(histogram.buckets))
    .map(([latencyUs, count]) => [Number(latencyUs), Number(count)])
    .sort(([left], [right]) => right - left);
  let remainingCount = (rate * durationUs) / 1e6 / 100;
  const [latencyUs] = buckets.find(([, count]) => (remainingCount -= count) < 0) ?? [NaN];
  return latencyUs / 1000;
}

/**
 * Returns the time from `startSecond` until every later second before `endSecond` meets the latency
 * targets, or Infinity if the last one does not.
 * @param {any} report Of a load with a report-interval of 1.
 * @param {number} startSecond
 * @param {number} endSecond
 */
function computeRecoverySeconds(report, startSecond, endSecond) {
  /** @param {number} second */
  const getP99sMs = (second) =>
    ['all_reads', 'all_writes'].map(
      (name) => report.latencies[`${name}_from_${String(second).padStart(4, '0')}s`]?.p99_us / 1000,
    );
  const p99sMs = Array.from({ length: endSecond - startSecond }, (_, offset) =>
    getP99sMs(startSecond + offset),
  );
  const series = p99sMs.map((pair) => pair.map(Math.round).join('/')).join(' ');
  console.error(`read/write p99 ms from second ${startSecond}: ${series}`);
  const lastMissIndex = p99sMs.findLastIndex(
    ([readMs, writeMs]) => !(readMs <= 10 && writeMs <= 25),
  );
  return lastMissIndex === p99sMs.length - 1 ? Infinity : lastMissIndex + 1;
}

/**
 * A cluster's capacity falls with the age of its data, so each load gets a new cluster, as the
 * measurement of the capacity does.
 * @param {number[]} loads Percentages of the capacity.
 * @returns {Measurement[]}
 */
function listGoodputMeasurements(loads) {
  return loads.flatMap((percent) =>
    [250, 10_000].flatMap((timeoutMs) =>
      [2, 0].map((retryCount) => async (limited, capacity, record) => {
        const report = await limited.runLoad({
          connections: limited.options.connections,
          rate: (capacity * percent) / 100,
          'timeout-ms': timeoutMs,
          'overload-retries': retryCount,
        });
        const failureCount =
          report.totals.errors - (report.errors_by_code.IngressRequestRateLimitExceeded ?? 0);
        record(`${percent}%, ${timeoutMs} ms, ${retryCount > 0 ? 'back-off' : 'no back-off'}`, {
          'Goodput, % of capacity': (100 * report.operations_per_second) / capacity,
          ...(retryCount === 0 && { 'Admitted p99, ms': estimateAdmittedP99Ms(report) }),
          'Failures other than 462': failureCount,
        });
      }),
    ),
  );
}

/**
 * The overload ends when the limit is lifted.
 * @type {Measurement}
 */
async function measureRecovery(limited, capacity, record) {
  const [overloadSeconds, duration] = [2, 7];
  const report = await limited.runLoad(
    {
      connections: limited.options.connections,
      rate: 2 * capacity,
      'timeout-ms': 250,
      // Otherwise this would measure how long the generator's own backlog lasts.
      'pool-timeout-ms': 250,
      'overload-retries': 2,
      'report-interval': 1,
      duration,
    },
    () => sleep(1000 * overloadSeconds).then(() => limited.setLimit(Infinity)),
  );
  record('after 200%', {
    'Recovery, s': computeRecoverySeconds(report, overloadSeconds, duration),
  });
}

/**
 * Kills every third router and one member of each replica set, which in every third set is the
 * primary, and starts them again.
 * @type {Measurement}
 */
async function measureThirdKilled(limited, capacity, record) {
  const { cluster, options } = limited;
  const [killSecond, returnSecond, duration] = [3, 12, 21];
  const nodes = await cluster.getNodes();
  const setNames = [
    ...new Set(nodes.flatMap(({ role, shard }) => (role === 'shard' ? shard : []))),
  ];
  const killedNodes = nodes.filter(({ role }) => role === 'router').filter((_, i) => i % 3 === 0);
  for (const [index, setName] of [...setNames, 'config'].entries()) {
    const state = index % 3 === 0 ? 'primary' : 'follower';
    const members = await cluster.getMembers(String(setName));
    killedNodes.push(...members.filter((member) => member.state === state).slice(0, 1));
  }
  const report = await limited.runLoad(
    { connections: options.connections, rate: 0.45 * capacity, 'report-interval': 1, duration },
    async () => {
      const returnTimer = sleep(1000 * returnSecond);
      await sleep(1000 * killSecond);
      await cluster.killNodes(...killedNodes);
      await returnTimer;
      await Promise.all(killedNodes.map((node) => cluster.startNode(node)));
    },
  );
  record('45%', {
    'Recovery after the start, s': computeRecoverySeconds(report, 0, killSecond),
    'After the kills, s': computeRecoverySeconds(report, killSecond, returnSecond),
    'After the return, s': computeRecoverySeconds(report, returnSecond, duration),
    Failures: report.totals.errors,
  });
}

/** @type {Measurement} */
async function measureNeedlessRefusals(limited, capacity, record) {
  const { cluster, options } = limited;
  const client = await cluster.connect();
  const flags = { ...firstShardFlags, connections: options.connections, rate: 0.8 * capacity };
  const faults = {
    'no fault': async () => {},
    'a paused primary': async () => {
      const primary = await cluster.waitForPrimary('shard0');
      cluster.pauseNode(primary);
      await sleep(1000);
      cluster.resumeNode(primary);
    },
    'a step-down': () => cluster.stepDownPrimary('shard0'),
    'a move': async () => {
      const ranges = await listRanges(client, 'ravelo.shipments');
      await moveRange(client, 'ravelo.shipments', ranges[0], 'shard1');
    },
  };
  for (const [name, injectFault] of Object.entries(faults)) {
    const initialCount = await limited.countRefusals();
    await limited.runLoad(flags, injectFault);
    record(`80%, ${name}`, { Refusals: (await limited.countRefusals()) - initialCount });
  }

  // The batches of mongorestore, through a client that repeats nothing.
  await client.db('admin').command({ enableSharding: 'restored', primaryShard: 'shard0' });
  const restorer = await cluster.connect({ retryWrites: false });
  const parcels = restorer.db('restored').collection('parcels');
  const [workerCount, batchCount, batchSize] = [4, 5, 100];
  const insertBatches = async () => {
    for (let batch = 0; batch < batchCount; batch++) {
      await parcels.insertMany(
        Array.from({ length: batchSize }, () => ({ text: 'x'.repeat(100) })),
      );
    }
  };
  await limited.runLoad({ ...flags, rate: 2 * capacity, 'overload-retries': 0 }, async () => {
    const outcomes = await Promise.allSettled(Array.from({ length: workerCount }, insertBatches));
    const failureCount = outcomes.filter(({ status }) => status === 'rejected').length;
    record('batches beside 200%', { Refusals: failureCount });
  });
}

/** @type {Measurement} */
async function measureOtherShards(limited, capacity, record) {
  const { cluster, options } = limited;
  const middles = [{ _id: 1 }, { _id: 2 }];
  const client = await cluster.connect();
  const shipments = await createShardedCollection(client, 'probe.shipments', { _id: 1 }, middles);
  await shipments.insertMany(/** @type {any[]} */ ([{ _id: 0 }, ...middles]));
  // With one router, all of a reader's requests share one pool.
  const uri = cluster.getRouterUri(0);
  const readers = {
    Node: [process.execPath, 'pool_reader.js'],
    PyMongo: [getPeerProgram('clients', 'python'), 'pool_reader.py'],
  };
  // A reader's first seconds include its compilation and the growth of its pool.
  const [rate, warmupSeconds] = [600, 2];
  const seconds = warmupSeconds + Number(options.duration);
  for (const [driver, [program, script]] of Object.entries(readers)) {
    const measureHealthyReads = async () => {
      const argumentList = [path.join(import.meta.dirname, script), uri, rate, seconds];
      /** @type {number[][]} */
      const [, ...latenciesMs] = JSON.parse(
        await runProcess(program, argumentList, { cpus: options['generator-cpus'] }),
      );
      const sorted = latenciesMs
        .flatMap((keyLatenciesMs) => keyLatenciesMs.slice((warmupSeconds * rate) / 3))
        .sort((left, right) => left - right);
      const promptCount = sorted.filter((latencyMs) => latencyMs < 1000).length;
      return { promptCount, p99Ms: sorted[Math.floor(0.99 * sorted.length)] };
    };
    /** @type {Awaited<ReturnType<typeof measureHealthyReads>>[]} */
    const results = [];
    for (const load of [0.5, 4 / 3]) {
      await limited.runLoad(
        {
          ...firstShardFlags,
          connections: options.connections,
          rate: load * capacity,
          'overload-retries': 2,
          duration: seconds + 2,
        },
        async () => results.push(await measureHealthyReads()),
      );
    }
    const [baseline, result] = results;
    record(driver, {
      'Other shards: throughput, %': (100 * result.promptCount) / baseline.promptCount,
      'Other shards: p99, ms': result.p99Ms,
      'Other shards: baseline p99, ms': baseline.p99Ms,
    });
  }
}

/** @type {Measurement} */
async function measureHandOver(limited, capacity, record) {
  const { cluster, options } = limited;
  const initialCount = await cluster.countElections();
  const rate = 1.5 * capacity;
  const report = await limited.runLoad({
    connections: options.connections,
    rate,
    'overload-retries': 2,
  });
  record('150% of the slow primary', {
    'Goodput, % of offered': (100 * report.operations_per_second) / rate,
    Elections: (await cluster.countElections()) - initialCount,
  });
}

/** @type {Measurement} */
async function measureSharedCpus(limited, capacity, record) {
  const { cluster, options } = limited;
  const initialCount = await limited.countRefusals();
  const initialElectionCount = await cluster.countElections();
  const report = await limited.runLoad({
    ...sharedCpuFlags,
    connections: Math.max(6000, 90 * Number(options.routers)),
    rate: 3 * capacity,
    'overload-retries': 2,
  });
  record('300%', {
    'Goodput, % of capacity': (100 * report.operations_per_second) / capacity,
    Refusals: (await limited.countRefusals()) - initialCount,
    Elections: (await cluster.countElections()) - initialElectionCount,
  });
}

const slowShardCase = {
  shards: 3,
  selectLimitedNodes: selectFirstShard,
  flags: firstShardFlags,
  listMeasurements: () => [measureOtherShards],
};

/** @type {Record<string, Case>} */
export const cases = {
  shard: {
    shards: 1,
    routers: 4,
    selectLimitedNodes: selectFirstShard,
    listMeasurements: listGoodputMeasurements,
  },
  recovery: {
    shards: 1,
    routers: 4,
    selectLimitedNodes: selectFirstShard,
    listMeasurements: () => [measureRecovery],
  },
  router: {
    shards: 1,
    routers: 1,
    selectLimitedNodes: async ({ cluster }) => [await cluster.getRouter(0)],
    listMeasurements: listGoodputMeasurements,
  },
  needless: {
    shards: 3,
    routers: 2,
    selectLimitedNodes: selectFirstShard,
    flags: firstShardFlags,
    listMeasurements: () => [measureNeedlessRefusals],
  },
  'slow-shard': { ...slowShardCase, routers: 4 },
  // The slow shard's commands and refusals alone could saturate this router.
  'slow-shard-one-router': { ...slowShardCase, routers: 1 },
  'slow-primary': {
    shards: 1,
    routers: 2,
    selectLimitedNodes: async ({ cluster }) => [await cluster.waitForPrimary('shard0')],
    // Too few for a hand-over, which would raise the capacity.
    connectionCounts: [32],
    listMeasurements: () => [measureHandOver],
  },
  'shared-cpus': {
    shards: 15,
    routers: 50,
    cpuCount: 3,
    selectLimitedNodes: async () => [],
    flags: sharedCpuFlags,
    connectionCounts: [1500, 6000],
    listMeasurements: () => [measureSharedCpus],
  },
  'full-size': {
    shards: 60,
    routers: 200,
    selectLimitedNodes: async () => [],
    flags: sharedCpuFlags,
    connectionCounts: [4000, 12_000],
    listMeasurements: () => [measureSharedCpus],
  },
  'third-killed': {
    shards: 3,
    routers: 3,
    selectLimitedNodes: async () => [],
    connectionCounts: [256, 1024],
    listMeasurements: () => [measureThirdKilled],
  },
};
