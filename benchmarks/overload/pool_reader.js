// Usage: pool_reader.js URI RATE SECONDS
// Reads the documents 0, 1 and 2 of probe.shipments in turn through one default pool, in an open
// loop. Prints, for each, the latencies in milliseconds of the reads that returned it.
import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import { MongoClient, MongoError } from 'mongodb';

const [uri, rate, seconds] = process.argv.slice(2);
const client = await new MongoClient(uri).connect();
/** @type {import('mongodb').Collection<{_id: number}>} */
const shipments = client.db('probe').collection('shipments');
/** @type {number[][]} */
const latenciesMs = [[], [], []];

/**
 * @param {number} key
 * @param {number} scheduledTime
 */
async function readDocument(key, scheduledTime) {
  try {
    assert.deepEqual(await shipments.findOne({ _id: key }), { _id: key });
    latenciesMs[key].push(performance.now() - scheduledTime);
  } catch (error) {
    if (!(error instanceof MongoError)) throw error;
  }
}

await Promise.all(Array.from({ length: 100 }, () => shipments.findOne({ _id: 1 })));
const startTime = performance.now();
const reads = [];
for (let index = 0; index < Number(rate) * Number(seconds); index++) {
  const scheduledTime = startTime + (1000 * index) / Number(rate);
  while (performance.now() < scheduledTime) await sleep(1);
  reads.push(readDocument(index % latenciesMs.length, scheduledTime));
}
await Promise.all(reads);
await client.close();
console.log(JSON.stringify(latenciesMs));
