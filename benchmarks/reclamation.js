#!/usr/bin/env node
// Moves ranges out of a shard, and times how soon its members free their disk space. The second
// move is followed at once by a restart of the donor. The documents are in table files, whose
// compactions free smaller amounts than the garbage collection of value files does.
import { randomBytes } from 'node:crypto';
import { parseArgs } from 'node:util';
import { startCluster } from '../tests/harness/cluster.js';
import { runProcess, waitUntil } from '../tests/harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../tests/harness/sharding.js';

const { values: flags } = parseArgs({ options: { gib: { type: 'string', default: '4' } } });
const namespace = 'ravelo.shipments';
const rangeCount = 50;
const labelBytes = 2000;
const documentCount =
  Math.round((Number(flags.gib) * 2 ** 30) / labelBytes / rangeCount) * rangeCount;
const rangeSize = documentCount / rangeCount;
const phases = [
  { name: 'one range', ranges: [25], restarts: false },
  { name: 'five ranges and a restart', ranges: [3, 13, 23, 33, 43], restarts: true },
];

/**
 * Inserts incompressible documents, spread evenly over the ranges.
 * @param {import('mongodb').Collection<any>} collection
 */
async function loadDocuments(collection) {
  let nextNumber = 0;
  const runClient = async () => {
    while (nextNumber < documentCount) {
      const count = Math.min(500, documentCount - nextNumber);
      const labels = randomBytes(count * labelBytes);
      const documents = Array.from({ length: count }, (_, offset) => ({
        _id: (nextNumber % rangeCount) * rangeSize + Math.floor(nextNumber++ / rangeCount),
        label: labels.subarray(offset * labelBytes, (offset + 1) * labelBytes),
      }));
      await collection.insertMany(documents);
    }
  };
  await Promise.all([runClient(), runClient(), runClient()]);
}

const settings = { cache_bytes: '1GiB', log_window_bytes: '256MiB', request_timeout_ms: 120_000 };
const cluster = await startCluster({
  routers: 1,
  settings: { ...settings, min_file_value_bytes: '1MiB' },
});
try {
  const client = await cluster.connect();
  const shipments = await createShardedCollection(client, namespace, { _id: 1 });
  for (let index = 1; index < rangeCount; index++) {
    await client.db('admin').command({ split: namespace, middle: { _id: index * rangeSize } });
  }
  await loadDocuments(shipments);
  // A restart writes the memtables back.
  await cluster.runCommand('stop');
  await cluster.start();
  const members = await cluster.getMembers('shard0');
  const measureMib = async () => {
    const directories = members.map((member) => `${member.data_directory}/store/engine-1`);
    // du fails if a file disappears under it.
    const output = await runProcess('du', ['-sm', ...directories]).catch(() => 'Infinity');
    return Math.max(...output.trim().split('\n').map(parseFloat));
  };
  const liveMib = Number(flags.gib) * 1024 * 1.03;
  await waitUntil(
    'the compactions have ended',
    async () => (await measureMib()) < liveMib,
    600_000,
  );

  const ranges = await listRanges(client, namespace);
  let ownedCount = rangeCount;
  for (const { name, ranges: indexes, restarts } of phases) {
    const initialMib = await measureMib();
    const movedMib = (initialMib * indexes.length) / ownedCount;
    for (const index of indexes) await moveRange(client, namespace, ranges[index], 'shard1');
    ownedCount -= indexes.length;
    const startTime = performance.now();
    if (restarts) {
      await cluster.killNodes(...(await cluster.getMembers('shard0')));
      await cluster.start();
    }
    const isFreed = async () => (await measureMib()) <= initialMib - 0.95 * movedMib;
    await waitUntil('every member has freed 95% of the ranges', isFreed, 600_000);
    const seconds = Math.round((performance.now() - startTime) / 1000);
    const finalMib = await measureMib();
    console.log(
      `${name} (${Math.round(movedMib)} MiB): ${initialMib} to ${finalMib} MiB in ${seconds} s`,
    );
  }
  const finalCount = await shipments.countDocuments();
  if (finalCount !== documentCount)
    throw new Error(`found ${finalCount} of ${documentCount} documents`);
} finally {
  await cluster.destroy();
}
