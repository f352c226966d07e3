#!/usr/bin/env node
// Times a move of 10 documents, a drop and the next insert, after many sessions have each written
// once in another range of the collection. Then times moves in the new collection, and checks that
// it refuses a retry from before the drop.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { Long, UUID } from 'mongodb';
import { startCluster } from '../tests/harness/cluster.js';
import { createShardedCollection, listRanges, moveRange } from '../tests/harness/sharding.js';

const { values: flags } = parseArgs({
  options: { sessions: { type: 'string', default: '1000000' } },
});
const sessionCount = Number(flags.sessions);
const clientCount = 200;
const namespace = 'ravelo.scans';

/**
 * @param {string} name
 * @param {() => Promise<unknown>} operation
 */
async function printDuration(name, operation) {
  const startTime = performance.now();
  await operation();
  console.log(`${name}: ${Math.round(performance.now() - startTime)} ms`);
}

const cluster = await startCluster({
  routers: 1,
  settings: {
    max_session_count: 4 * sessionCount,
    request_timeout_ms: 60_000,
    max_stalled_command_count: clientCount,
  },
});
try {
  const client = await cluster.connect({ maxPoolSize: clientCount });
  const scans = await createShardedCollection(client, namespace, { _id: 1 });
  await client.db('admin').command({ split: namespace, middle: { _id: 0 } });
  await scans.insertMany(
    /** @type {any[]} */ ([...Array(10).keys()].map((_id) => ({ _id: -1 - _id }))),
  );

  let nextId = 0;
  const runClient = () =>
    client.withSession(async (session) => {
      while (nextId < sessionCount) {
        Object.assign(session.id ?? {}, { id: new UUID(randomUUID()) });
        const command = { insert: 'scans', documents: [{ _id: nextId++ }], txnNumber: Long.ONE };
        await client.db('ravelo').command(command, { session });
      }
    });
  await Promise.all(Array.from({ length: clientCount }, runClient));

  const retriedCommand = { insert: 'scans', documents: [{ _id: 'retried' }], txnNumber: Long.ONE };
  const retriedSession = client.startSession();
  Object.assign(retriedSession.id ?? {}, { id: new UUID(randomUUID()) });
  const sendRetried = () =>
    client.db('ravelo').command(retriedCommand, { session: retriedSession });
  const expectRefusedRetry = (/** @type {string} */ when) =>
    printDuration(`${when}, refused retry`, () => assert.rejects(sendRetried(), { code: 175 }));
  await sendRetried();

  const [range] = await listRanges(client, namespace);
  for (const shard of ['shard1', 'shard0', 'shard1']) {
    await printDuration(`move to ${shard}`, () => moveRange(client, namespace, range, shard));
  }
  // The first client's pooled sessions have used their first txnNumber.
  const newClient = await cluster.connect();
  await printDuration('drop', () => scans.drop());
  await printDuration('first insert after the drop', () =>
    newClient.db('ravelo').collection('scans').insertOne({}),
  );
  const newScans = await createShardedCollection(newClient, namespace, { _id: 1 });
  const [newRange] = await listRanges(newClient, namespace);
  await newScans.insertMany([...Array(9).keys()].map(() => ({})));
  const moveNewRange = async (/** @type {string} */ when) => {
    for (const shard of ['shard1', 'shard0']) {
      await printDuration(`${when}, move to ${shard}`, () =>
        moveRange(newClient, namespace, newRange, shard),
      );
    }
  };
  await expectRefusedRetry('during the inheritance');
  await moveNewRange('during the inheritance');
  await sleep(60_000);
  await expectRefusedRetry('a minute later');
  await moveNewRange('a minute later');
} finally {
  await cluster.destroy();
}
