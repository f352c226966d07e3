// No reply exceeds MongoDB's limit of 16 MiB and 32 KiB, which the generator's client checks.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { Client } from '../hostile/client.js';
import { makeArray, maxDocumentBytes } from '../hostile/values.js';

let cluster;
let client;

before(async () => {
  cluster = await startCluster({ shards: 1, routers: 1 });
  client = new Client([cluster.basePort], 'ravelo', false, new AbortController().signal);
  await client.requireCommand({ insert: 'parcels', documents: [{ _id: 1 }] });
});
after(() => cluster?.destroy());

test('explain omits a command that does not fit beside its plan', async () => {
  const updates = [
    { q: { a: 'x'.repeat(40_000) }, u: { a: 'x'.repeat(maxDocumentBytes - 41_000) } },
  ];
  const reply = await client.requireCommand({ explain: { update: 'parcels', updates } });
  assert.equal(reply.queryPlanner.winningPlan.stage, 'SINGLE_SHARD');
  assert.equal(reply.command, undefined);
  assert.match(reply.warning, /omitted/);
});

test('explain refuses a plan that does not fit', async () => {
  const filter = { a: 'x'.repeat(maxDocumentBytes + 40_000) };
  assert.equal((await client.runCommand({ explain: { find: 'parcels', filter } })).code, 10334);
});

test('upserts whose ids do not fit fail without the label NoWritesPerformed', async () => {
  const updates = makeArray(1200, (index) => ({
    q: { _id: String(index).padEnd(15_000, 'x') },
    u: {},
    upsert: true,
  }));
  const { code, errorLabels } = await client.runCommand({ update: 'upserted', updates });
  assert.deepEqual([code, errorLabels], [10334, undefined]);
  assert.equal((await client.requireCommand({ count: 'upserted' })).n, updates.length);
});

test('findAndModify returns a document and an upserted id of the largest sizes', async () => {
  const { value, lastErrorObject } = await client.requireCommand({
    findAndModify: 'largest',
    query: { _id: 'x'.repeat(16_300) },
    update: { $set: { padding: 'x'.repeat(maxDocumentBytes - 16_400) } },
    upsert: true,
    new: true,
  });
  assert.equal(lastErrorObject.upserted, value._id);
});
