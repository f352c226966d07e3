#!/usr/bin/env node
// Compares each member's peak resident memory with the documented bound, under the workloads that
// need the most beside the caches. Each case starts its own cluster and fills the caches first.
import { randomBytes } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { parseArgs } from 'node:util';
import { startCluster } from '../tests/harness/cluster.js';

const { values: flags } = parseArgs({
  options: {
    'cache-mib': { type: 'string', default: '256' },
    documents: { type: 'string', default: '1000000' },
    clients: { type: 'string', default: '32' },
    case: { type: 'string', multiple: true },
  },
});
const cacheMib = Number(flags['cache-mib']);
const clientCount = Number(flags.clients);
const binaryMib = 18;
/** The bound of docs/storage.md, with the binary. */
const boundMib = Math.max(cacheMib, 256) + cacheMib / 4 + 32 + binaryMib;
const largePayload = randomBytes(15 << 20);

/** @typedef {import('mongodb').Collection<any>} Collection */

/**
 * @param {Collection} collection
 * @param {number} documentCount
 */
async function insertShipments(collection, documentCount) {
  const batchSize = 500;
  for (let first = 0; first < documentCount; first += batchSize) {
    const labels = randomBytes(batchSize * 512);
    await collection.insertMany(
      Array.from({ length: batchSize }, (_, offset) => ({
        _id: first + offset,
        customer: labels.toString('hex', offset * 512, offset * 512 + 8),
        weight: labels.readUInt32LE(offset * 512),
        label: labels.subarray(offset * 512, (offset + 1) * 512),
      })),
    );
  }
}

/** @param {(id: string) => Promise<unknown>} runClient */
const runClients = (runClient) =>
  Promise.all(Array.from({ length: clientCount }, (_, index) => runClient(`large${index}`)));

/** @param {Collection} collection */
async function insertLargeDocuments(collection) {
  for (let index = 0; index < clientCount; index++) {
    await collection.insertOne({ _id: `large${index}`, payload: largePayload });
  }
}

/** @type {Record<string, (collection: Collection) => Promise<unknown>>} */
const cases = {
  small_documents: async () => {},
  index_builds: async (collection) => {
    await collection.createIndex({ customer: 1 });
    await collection.createIndex({ weight: 1, _id: 1 }, { unique: true });
  },
  large_inserts: insertLargeDocuments,
  large_replacements: async (collection) => {
    await insertLargeDocuments(collection);
    await runClients(async (_id) => {
      for (let round = 1; round <= 3; round++) {
        await collection.replaceOne({ _id }, { payload: largePayload.subarray(round) });
      }
    });
  },
  large_updates: async (collection) => {
    await insertLargeDocuments(collection);
    await runClients(async (_id) => {
      for (let round = 1; round <= 3; round++)
        await collection.updateOne({ _id }, { $inc: { round } });
    });
  },
  large_scans: async (collection) => {
    await insertLargeDocuments(collection);
    await runClients((_id) =>
      collection
        .find({ _id: { $gte: _id } })
        .limit(3)
        .toArray(),
    );
  },
  large_multi_updates: async (collection) => {
    await insertLargeDocuments(collection);
    await runClients((_id) =>
      collection.updateMany({ _id: { $gte: _id, $lt: `${_id}0` } }, { $inc: { round: 1 } }),
    );
  },
  large_reads: async (collection) => {
    await insertLargeDocuments(collection);
    await runClients(async (_id) => {
      for (let round = 1; round <= 3; round++) await collection.findOne({ _id });
    });
  },
};

/** @param {number} pid */
const readPeakMib = (pid) =>
  Math.round(
    Number(/VmHWM:\s+(\d+)/.exec(readFileSync(`/proc/${pid}/status`, 'utf8'))?.[1]) / 1024,
  );

console.log(`cache_bytes: ${cacheMib} MiB; bound: ${boundMib} MiB`);
for (const name of flags.case ?? Object.keys(cases)) {
  const settings = { cache_bytes: `${cacheMib}MiB`, request_timeout_ms: 120_000 };
  const cluster = await startCluster({ shards: 1, routers: 1, settings });
  try {
    const collection = (await cluster.connect()).db('ravelo').collection('shipments');
    await insertShipments(collection, Number(flags.documents));
    const startTime = performance.now();
    await cases[name](collection);
    const seconds = (performance.now() - startTime) / 1000;
    const members = await cluster.getMembers('shard0');
    const peaks = members.map(({ state, pid }) => `${state} ${readPeakMib(pid)}`).sort();
    console.log(`${name}: ${seconds.toFixed(1)} s; peak MiB: ${peaks.join(', ')}`);
  } finally {
    await cluster.destroy();
  }
}
