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
import { waitUntil } from '../tests/harness/process.js';
import { createShardedCollection } from '../tests/harness/sharding.js';
import { makeCpuMeter } from './cpu_meter.js';
import { readCompactionCpuMs } from './measurement.js';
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
const shipmentBytes = 2000;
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

/** @typedef {Awaited<ReturnType<typeof makeCpuMeter>>} CpuMeter */

/**
 * Returns the CPU milliseconds of one execution of a query that several connections repeat.
 * @param {CpuMeter} meter
 * @param {number} connectionCount
 * @param {(sequence: number) => Promise<void>} runQuery
 */
async function measureRepeatedQuery(meter, connectionCount, runQuery) {
  let count = 0;
  const repeatQuery = async (/** @type {number} */ durationMs) => {
    const endMs = performance.now() + durationMs;
    const runLoop = async () => {
      while (performance.now() < endMs) await runQuery(count++);
    };
    await Promise.all(Array.from({ length: connectionCount }, runLoop));
  };
  await repeatQuery(500 * Number(options.seconds));
  const warmupCount = count;
  const cpuMs = await meter.measureJob(() => repeatQuery(1000 * Number(options.seconds)));
  return cpuMs / (count - warmupCount);
}

/**
 * Makes every shard member write its changes to its table files. Otherwise a small job would leave
 * that work to later, and a large one would not.
 * @param {Cluster | MongodbCluster} cluster
 * @param {Collection} emptyCollection Has a range on every shard.
 */
async function writeTableFiles(cluster, emptyCollection) {
  if (cluster instanceof MongodbCluster) {
    // Lets the followers catch up.
    await sleep(1000);
    await cluster.runOnShardMembers({ fsync: 1 });
  } else {
    // With range_removal_delay_ms=0, dropping an index starts a write-back at once.
    await emptyCollection.dropIndex(await emptyCollection.createIndex({ field: 1 }));
  }
  await sleep(2000);
}

/**
 * Restarts every node. The operating system's page cache keeps its content.
 * @param {Cluster | MongodbCluster} cluster
 */
async function restartCluster(cluster) {
  if (cluster instanceof MongodbCluster) return cluster.restart();
  await cluster.runCommand('stop');
  await cluster.start();
}

/**
 * @param {Cluster | MongodbCluster} cluster
 * @param {number} mebibytes
 */
async function resizeCaches(cluster, mebibytes) {
  if (cluster instanceof MongodbCluster) {
    const wiredTigerEngineRuntimeConfig = `cache_size=${mebibytes}M`;
    return cluster.runOnShardMembers({ setParameter: 1, wiredTigerEngineRuntimeConfig });
  }
  cluster.options.settings.cache_bytes = mebibytes * 2 ** 20;
  await restartCluster(cluster);
}

/**
 * Yields the scans that no warm cache serves.
 * @param {Cluster | MongodbCluster} cluster
 * @param {number} size
 * @returns {AsyncGenerator<[string, number]>}
 */
async function* measureColdScans(cluster, size) {
  const runScan = queries['Scan that selects 0.1%'];
  const connect = async () => {
    const database = (await cluster.connect()).db('bench');
    const collection = database.collection('shipments');
    // Opens the connections, the routing table and the table files, and reads no other document.
    const emptyCollection = database.collection('empty');
    await waitUntil('every shard answers', () =>
      emptyCollection
        .find()
        .toArray()
        .catch(() => null),
    );
    await collection.find(/** @type {{}} */ ({ _id: { $in: [0, size / 2, size - 1] } })).toArray();
    return { collection, meter: await makeCpuMeter(await cluster.getPids()) };
  };
  await restartCluster(cluster);
  const cold = await connect();
  for (const ordinal of ['first', 'second']) {
    const cpuMs = await cold.meter.measureShortJob(() => runScan(cold.collection, size, 0));
    yield [`Scan, ${ordinal} after a restart`, cpuMs];
  }

  await resizeCaches(cluster, Math.ceil((size * shipmentBytes) / shardCount / 2 / 2 ** 20));
  const { collection, meter } = await connect();
  const cpuMs = await measureRepeatedQuery(meter, 1, (count) => runScan(collection, size, count));
  yield ['Scan of twice the cache size', cpuMs];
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
  const emptyCollection = await createShardedCollection(client, 'bench.empty', { _id: 1 }, middles);
  const writeTables = () => writeTableFiles(cluster, emptyCollection);
  const pids = await cluster.getPids();
  const meter = await makeCpuMeter(pids);
  const importCpuMs = await meter.measureJob(() =>
    importShipments(collection, size).then(writeTables),
  );
  const buildIndexes = async () => {
    for (const field of indexedFields) await collection.createIndex({ [field]: 1 });
    await writeTables();
  };
  yield ['Index build', (await meter.measureJob(buildIndexes)) / indexedFields.length];
  const buildUniqueIndex = () =>
    collection.createIndex({ _id: 1, customer: 1 }, { unique: true }).then(writeTables);
  yield ['Index build, unique', await meter.measureJob(buildUniqueIndex)];
  for (const [name, runQuery] of Object.entries(queries)) {
    const connectionCount = name.includes('look-up') ? 32 : 4;
    const runNext = (/** @type {number} */ count) => runQuery(collection, size, count);
    yield [name, await measureRepeatedQuery(meter, connectionCount, runNext)];
  }
  await collection.updateMany({ depot: 'depot-0' }, { $set: { 'recipient.city': 'Gdynia' } });
  await writeTables();
  const runScan = () => queries['Scan that selects 0.1%'](collection, size, 0);
  yield ['Scan, first after a write-back of 2%', await meter.measureShortJob(runScan)];
  // Compactions rewrite imported documents during whichever job adds the table file that triggers
  // them, so they are all charged to the import.
  yield ['Import', importCpuMs + readCompactionCpuMs(pids)];
  await client.close();
  yield* measureColdScans(cluster, size);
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
          : new Cluster({
              ...layout,
              settings: { cache_bytes: 2 ** 30, range_removal_delay_ms: 0 },
            })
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
  const ratio = getMedian(mongodb) / getMedian(waybill);
  const ratioText = Number.isNaN(ratio) ? '' : `${ratio.toFixed(1)}x`;
  console.log(`| ${key} | ${formatRange(waybill)} | ${formatRange(mongodb)} | ${ratioText} |`);
}
