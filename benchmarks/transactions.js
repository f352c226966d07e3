#!/usr/bin/env node
// Measures transactions of the Node.js driver in a closed loop. Each updates --updates random
// documents of a collection with a hashed key, one statement at a time, and commits. The table gives
// the servers' CPU time per commit, because the driver limits the rate.
import assert from 'node:assert/strict';
import { randomInt } from 'node:crypto';
import { parseArgs } from 'node:util';
import { FigureTable, clusterFlags, readCpuMs, startMeasuredCluster } from './measurement.js';

const { values: flags } = parseArgs({
  options: {
    ...clusterFlags,
    shards: { type: 'string', default: '2' },
    documents: { type: 'string', default: '100000' },
    updates: { type: 'string', default: '4' },
    clients: { type: 'string', default: '1,64' },
    duration: { type: 'string', default: '8' },
    rounds: { type: 'string', default: '3' },
  },
});
const documentCount = Number(flags.documents);
const updateCount = Number(flags.updates);
const insertBatchSize = 5000;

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

  let commitCount = 0;
  const runTransaction = async () => {
    const startTime = performance.now();
    const runUpdates = async (/** @type {import('mongodb').ClientSession} */ session) => {
      for (let index = 0; index < updateCount; index++) {
        const filter = { _id: randomInt(documentCount) };
        await accounts.updateOne(filter, { $inc: { balance: 1 } }, { session });
      }
    };
    await client.withSession((session) =>
      session.withTransaction(runUpdates, { readConcern: { level: 'snapshot' } }),
    );
    commitCount++;
    return performance.now() - startTime;
  };

  const pids = await cluster.getPids();
  const measureLoad = async (/** @type {number} */ clientCount, /** @type {number} */ seconds) => {
    const endTime = performance.now() + 1000 * seconds;
    const startCpuMs = readCpuMs(pids);
    /** @type {number[]} */
    const latencies = [];
    const runClient = async () => {
      while (performance.now() < endTime) latencies.push(await runTransaction());
    };
    await Promise.all(Array.from({ length: clientCount }, runClient));
    latencies.sort((left, right) => left - right);
    return {
      'Commits/s': latencies.length / seconds,
      'p50, ms': latencies[Math.floor(latencies.length / 2)],
      'p99, ms': latencies[Math.floor(latencies.length * 0.99)],
      'Server CPU per commit, µs': (1000 * (readCpuMs(pids) - startCpuMs)) / latencies.length,
    };
  };

  const table = new FigureTable();
  for (const clientCount of flags.clients.split(',').map(Number)) {
    await measureLoad(clientCount, 2);
    for (let round = 0; round < Number(flags.rounds); round++) {
      const figures = await measureLoad(clientCount, Number(flags.duration));
      table.addFigures(`${flags.system}, ${clientCount} clients`, figures);
    }
  }
  const total = await accounts
    .aggregate([{ $group: { _id: 0, sum: { $sum: '$balance' } } }])
    .next();
  assert.equal(total?.sum, commitCount * updateCount);
  console.log(table.formatMarkdown());
} finally {
  await cluster.destroy();
}
