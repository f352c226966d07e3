#!/usr/bin/env node
// Measures the server CPU time of imports, index builds and queries on Waybill and on MongoDB, at
// several collection sizes. Every answer is checked.
// Usage: benchmarks/queries.js [--sizes 20000,200000] [--rounds 3] [--seconds 2]
//                              [--systems waybill,mongodb] [--server-cpus LIST]
import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { Cluster } from '../tests/harness/cluster.js';
import { MongodbCluster } from '../tests/harness/mongodb_cluster.js';
import { createShardedCollection } from '../tests/harness/sharding.js';
import { readCpuMs } from './measurement.js';
import { formatRange, getMedian } from './results.js';

/** @typedef {import('mongodb').Collection<any>} Collection */

const { values: options } = parseArgs({
  options: {
    sizes: { type: 'string', default: '20000,200000' },
    rounds: { type: 'string', default: '3' },
    seconds: { type: 'string', default: '2' },
    systems: { type: 'string', default: 'waybill,mongodb' },
    'server-cpus': { type: 'string' },
  },
});
const shardCount = 3;
const depotCount = 50;
const shipmentsPerCustomer = 10;
const indexedFields = ['customer', 'depot', 'recipient.name'];
const importBatchSize = 1000;

/**
 * Returns a shipment of about 2 KB. A customer's shipments are spread over all shards.
 * @param {number} id
 * @param {number} size The number of shipments.
 */
function makeShipment(id, size) {
  const events = Array.from({ length: 16 }, (_, sequence) => ({
    sequence,
    at: new Date(1_700_000_000_000 + id * 1000 + sequence * 3_600_000),
    hub: `HUB-${(id * 7 + sequence) % 400}`,
    scanner: (Math.imul(id + sequence, 2654435761) >>> 0).toString(36),
    note: 'arrived at sorting facility',
  }));
  return {
    _id: id,
    customer: `customer-${id % (size / shipmentsPerCustomer)}`,
    depot: `depot-${id % depotCount}`,
    weight: id % 1000,
    recipient: { name: `Recipient ${id}`, street: `${id % 977} Harbour Street`, city: 'Gdansk' },
    events,
  };
}

/**
 * @param {Collection} collection
 * @param {number} size
 */
async function importShipments(collection, size) {
  let nextId = 0;
  const insertBatches = async () => {
    while (nextId < size) {
      const firstId = (nextId += importBatchSize) - importBatchSize;
      const batch = Array.from({ length: importBatchSize }, (_, offset) =>
        makeShipment(firstId + offset, size),
      );
      await collection.insertMany(batch, { ordered: false });
    }
  };
  await Promise.all([insertBatches(), insertBatches()]);
}

/** @type {Record<string, (collection: Collection, size: number, sequence: number) => Promise<void>>} */
const queries = {
  'Index look-up of 10 documents': async (collection, size, sequence) => {
    const customer = `customer-${(sequence * 7919) % (size / shipmentsPerCustomer)}`;
    assert.equal((await collection.find({ customer }).toArray()).length, shipmentsPerCustomer);
  },
  'Scan that selects 0.1%': async (collection, size, sequence) => {
    assert.equal(
      (await collection.find({ weight: sequence % 1000 }).toArray()).length,
      size / 1000,
    );
  },
  'Count of 2% by index': async (collection, size, sequence) => {
    const depot = `depot-${sequence % depotCount}`;
    assert.equal(await collection.countDocuments({ depot }), size / depotCount);
  },
  'Sum of 2% by index': async (collection, size, sequence) => {
    const depotNumber = sequence % depotCount;
    const group = { _id: null, weight: { $sum: '$weight' } };
    const pipeline = [{ $match: { depot: `depot-${depotNumber}` } }, { $group: group }];
    const [{ weight }] = await collection.aggregate(pipeline).toArray();
    assert.equal(weight, (size / depotCount) * (depotNumber + (1000 - depotCount) / 2));
  },
  'Count of 50% by scan': async (collection, size) => {
    assert.equal(await collection.countDocuments({ weight: { $lt: 500 } }), size / 2);
  },
  'Group into 50 sums': async (collection, size) => {
    const group = { _id: '$depot', count: { $sum: 1 }, weight: { $avg: '$weight' } };
    const groups = await collection.aggregate([{ $group: group }]).toArray();
    assert.deepEqual(
      groups.map(({ count }) => count),
      Array(depotCount).fill(size / depotCount),
    );
  },
};

/**
 * Returns a function that measures the CPU time of `pids` during a job, less their idle usage.
 * @param {number[]} pids
 */
async function makeCpuMeter(pids) {
  /** @param {() => Promise<unknown>} runJob */
  const measure = async (runJob) => {
    const [startCpuMs, startMs] = [readCpuMs(pids), performance.now()];
    await runJob();
    return { cpuMs: readCpuMs(pids) - startCpuMs, elapsedMs: performance.now() - startMs };
  };
  await sleep(2000);
  const idle = await measure(() => sleep(3000));
  return async (/** @type {() => Promise<unknown>} */ runJob) => {
    const { cpuMs, elapsedMs } = await measure(runJob);
    return cpuMs - (elapsedMs * idle.cpuMs) / idle.elapsedMs;
  };
}

/**
 * Yields each job's name and its CPU milliseconds per execution.
 * @param {Cluster | MongodbCluster} cluster
 * @param {number} size
 * @returns {AsyncGenerator<[string, number]>}
 */
async function* measureJobs(cluster, size) {
  const client = await cluster.connect({ w: 'majority' });
  const middles = [1, 2].map((index) => ({ _id: Math.floor((size * index) / shardCount) }));
  const collection = await createShardedCollection(client, 'bench.shipments', { _id: 1 }, middles);
  const measureCpu = await makeCpuMeter(await cluster.getPids());
  // Followers and background flushes finish a write's work after its reply.
  const measureWrite = (/** @type {() => Promise<unknown>} */ write) =>
    measureCpu(() => write().then(() => sleep(3000)));
  yield ['Import', await measureWrite(() => importShipments(collection, size))];
  const buildIndexes = async () => {
    for (const field of indexedFields) await collection.createIndex({ [field]: 1 });
  };
  yield ['Index build', (await measureWrite(buildIndexes)) / indexedFields.length];
  for (const [name, runQuery] of Object.entries(queries)) {
    let count = 0;
    const repeatQuery = async (/** @type {number} */ durationMs) => {
      const endMs = performance.now() + durationMs;
      const connectionCount = name.includes('look-up') ? 32 : 4;
      const runLoop = async () => {
        while (performance.now() < endMs) await runQuery(collection, size, count++);
      };
      await Promise.all(Array.from({ length: connectionCount }, runLoop));
    };
    await repeatQuery(500 * Number(options.seconds));
    const warmupCount = count;
    const cpuMs = await measureCpu(() => repeatQuery(1000 * Number(options.seconds)));
    yield [name, cpuMs / (count - warmupCount)];
  }
}

/** @type {Map<string, Record<string, number[]>>} The samples of each system, by "job | size". */
const samples = new Map();
const layout = { shards: shardCount, routers: 1, cpus: options['server-cpus'] };
for (let round = 0; round < Number(options.rounds); round++) {
  for (const size of options.sizes.split(',').map(Number)) {
    for (const system of options.systems.split(',')) {
      const cluster = await (
        system === 'mongodb'
          ? new MongodbCluster({ ...layout, members: 3, cacheGibibytes: 1 })
          : new Cluster({ ...layout, settings: { cache_bytes: 2 ** 30 } })
      ).create();
      try {
        for await (const [job, cpuMs] of measureJobs(cluster, size)) {
          const key = `${job} | ${size.toLocaleString('en-US')}`;
          console.error(`round ${round} | ${system} | ${key} | ${cpuMs.toFixed(3)} ms`);
          const row = samples.get(key) ?? { waybill: [], mongodb: [] };
          samples.set(key, { ...row, [system]: [...row[system], cpuMs] });
        }
      } finally {
        await cluster.destroy();
      }
    }
  }
}

console.log('| Job | Documents | Waybill CPU ms | MongoDB CPU ms | Ratio |\n|---|---|---|---|---|');
for (const [key, { waybill, mongodb }] of [...samples].sort()) {
  const ratio = (getMedian(mongodb) / getMedian(waybill)).toFixed(1);
  console.log(`| ${key} | ${formatRange(waybill)} | ${formatRange(mongodb)} | ${ratio}x |`);
}
