#!/usr/bin/env node
// Measures transactions of the Node.js driver. Each updates --updates random documents of a collection
// with a hashed key, one statement at a time, and commits. The --cases are:
//
//   closed-loop  The servers' CPU time per commit, because the driver limits the rate.
//   one-shard    The commit of a transaction with one update, beside a plain update.
//   main-job     `waybill bench` at --job-rate, without and with --rate-per-shard transactions/s.
import assert from 'node:assert/strict';
import { randomInt } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { Cluster } from '../tests/harness/cluster.js';
import {
  FigureTable,
  clusterFlags,
  getReport,
  readCpuMs,
  startLoad,
  startMeasuredCluster,
} from './measurement.js';

const { values: flags } = parseArgs({
  options: {
    ...clusterFlags,
    shards: { type: 'string', default: '2' },
    documents: { type: 'string', default: '100000' },
    cases: { type: 'string', default: 'closed-loop,one-shard,main-job' },
    updates: { type: 'string', default: '4' },
    clients: { type: 'string', default: '1,64' },
    'job-rate': { type: 'string', default: '25000' },
    'rate-per-shard': { type: 'string', default: '100' },
    duration: { type: 'string', default: '5' },
    rounds: { type: 'string', default: '3' },
  },
});
const documentCount = Number(flags.documents);
const updateCount = Number(flags.updates);
const seconds = Number(flags.duration);
const roundCount = Number(flags.rounds);
const insertBatchSize = 5000;

const getPercentile = (/** @type {number[]} */ values, /** @type {number} */ share) =>
  values.toSorted((left, right) => left - right)[Math.floor(values.length * share)];

async function measureMs(/** @type {() => Promise<unknown>} */ operation) {
  const startTime = performance.now();
  await operation();
  return performance.now() - startTime;
}

const cluster = await startMeasuredCluster(flags, { cache_bytes: String(2 ** 28) });
try {
  const client = await cluster.connect({ writeConcern: { w: 'majority', journal: true } });
  /** @type {import('mongodb').Collection<{_id: number, balance: number, padding: string}>} */
  const accounts = client.db('bank').collection('accounts');
  await client.db('admin').command({ balancerStop: 1 });
  await client.db('admin').command({ shardCollection: accounts.namespace, key: { _id: 'hashed' } });
  for (let firstId = 0; firstId < documentCount; firstId += insertBatchSize) {
    const length = Math.min(insertBatchSize, documentCount - firstId);
    const padding = 'x'.repeat(200);
    await accounts.insertMany(
      Array.from({ length }, (_, index) => ({ _id: firstId + index, balance: 0, padding })),
    );
  }
  const pids = await cluster.getPids();
  const countSyncs = async () =>
    cluster instanceof Cluster
      ? cluster.sumMetric(await cluster.getNodes(), 'waybill_log_sync_seconds_count')
      : 0;
  const transactionOptions = /** @type {const} */ ({ readConcern: { level: 'snapshot' } });
  let expectedSum = 0;

  const updateAccount = (/** @type {import('mongodb').ClientSession} */ session) =>
    accounts.updateOne({ _id: randomInt(documentCount) }, { $inc: { balance: 1 } }, { session });

  const runTransaction = async () => {
    const runUpdates = async (/** @type {import('mongodb').ClientSession} */ session) => {
      for (let index = 0; index < updateCount; index++) await updateAccount(session);
    };
    await client.withSession((session) => session.withTransaction(runUpdates, transactionOptions));
    expectedSum += updateCount;
  };

  const measureClosedLoop = async (/** @type {number} */ clientCount, duration = seconds) => {
    const startSyncCount = await countSyncs();
    const [startTime, startCpuMs] = [performance.now(), readCpuMs(pids)];
    /** @type {number[]} */
    const latencies = [];
    const runClient = async () => {
      while (performance.now() < startTime + 1000 * duration)
        latencies.push(await measureMs(runTransaction));
    };
    await Promise.all(Array.from({ length: clientCount }, runClient));
    return {
      'Commits/s': (1000 * latencies.length) / (performance.now() - startTime),
      'p50, ms': getPercentile(latencies, 0.5),
      'p99, ms': getPercentile(latencies, 0.99),
      'Server CPU per commit, µs': (1000 * (readCpuMs(pids) - startCpuMs)) / latencies.length,
      ...(startSyncCount > 0 && {
        'Syncs per commit': ((await countSyncs()) - startSyncCount) / latencies.length,
      }),
    };
  };

  const measureOneShard = async (/** @type {import('mongodb').ClientSession} */ session) => {
    const endTime = performance.now() + 1000 * seconds;
    /** @type {Record<string, number[]>} */
    const latencies = { 'Plain write': [], 'First statement': [], Commit: [] };
    while (performance.now() < endTime) {
      latencies['Plain write'].push(await measureMs(() => updateAccount(session)));
      session.startTransaction(transactionOptions);
      latencies['First statement'].push(await measureMs(() => updateAccount(session)));
      latencies.Commit.push(await measureMs(() => session.commitTransaction()));
      expectedSum += 2;
    }
    return Object.fromEntries(
      Object.entries(latencies).map(([name, each]) => [
        `${name} p50, ms`,
        getPercentile(each, 0.5),
      ]),
    );
  };

  // The transactions start on a schedule, whatever the earlier ones take.
  const measureMainJob = async (/** @type {number} */ transactionRate) => {
    const job = startLoad(cluster, flags, {
      ...{ 'skip-load': true, mix: 'main', rate: flags['job-rate'], connections: 1000 },
      ...{ warmup: 1, duration: seconds, 'server-pids': pids.join(',') },
    });
    await job.waitUntilRunning();
    const startTime = performance.now();
    /** @type {Promise<number>[]} */
    const transactions = [];
    while (performance.now() < startTime + 1000 * (seconds + 1)) {
      while (transactions.length < (transactionRate * (performance.now() - startTime)) / 1000)
        transactions.push(measureMs(runTransaction));
      await sleep(1);
    }
    const latencies = await Promise.all(transactions);
    const report = await getReport(job);
    return {
      'Read p99, ms': report.latencies.all_reads.p99_us / 1000,
      'Write p99, ms': report.latencies.all_writes.p99_us / 1000,
      Errors: report.totals.errors,
      'CPU per operation, µs': report.server_cpu_us_per_operation,
      ...(latencies.length > 0 && { 'Transaction p99, ms': getPercentile(latencies, 0.99) }),
    };
  };

  /** @type {Record<string, (table: FigureTable) => Promise<void>>} */
  const cases = {
    async 'closed-loop'(table) {
      for (const clientCount of flags.clients.split(',').map(Number)) {
        await measureClosedLoop(clientCount, 2);
        for (let round = 0; round < roundCount; round++)
          table.addFigures(
            `${flags.system}, ${clientCount} clients`,
            await measureClosedLoop(clientCount),
          );
      }
    },
    async 'one-shard'(table) {
      for (let round = 0; round < roundCount; round++)
        table.addFigures(flags.system, await client.withSession(measureOneShard));
    },
    async 'main-job'(table) {
      await getReport(startLoad(cluster, flags, { duration: 0 }));
      for (let round = 0; round < roundCount; round++) {
        for (const rate of [0, Number(flags['rate-per-shard']) * Number(flags.shards)])
          table.addFigures(`${rate} transactions/s`, await measureMainJob(rate));
      }
    },
  };
  const tables = [];
  for (const name of flags.cases.split(',')) {
    assert.ok(name in cases, `--cases has "${name}"; expected some of ${Object.keys(cases)}`);
    const table = new FigureTable();
    await cases[name](table);
    tables.push(table.formatMarkdown());
  }
  const total = await accounts
    .aggregate([{ $group: { _id: 0, sum: { $sum: '$balance' } } }])
    .next();
  console.log(tables.join('\n\n'));
  if (total?.sum !== expectedSum) {
    console.error(`the balances add up to ${total?.sum}; expected ${expectedSum}`);
    process.exitCode = 1;
  }
} finally {
  await cluster.destroy();
}
