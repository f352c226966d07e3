// An operator sees and stops running operations through any router.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { openCommandConnection } from '../harness/wire.js';

const documentCount = 5000;
let cluster;
/** The admin database through router 1. The operations run on router 0. */
let admin;
let parcels;

before(async () => {
  cluster = await startCluster({ shards: 1, routers: 2 });
  const client = await cluster.connect({ router: 1 });
  admin = client.db('admin');
  parcels = client.db('test').collection('parcels');
  await parcels.insertMany(Array.from({ length: documentCount }, (_, _id) => ({ _id })));
});
after(() => cluster.destroy());

/** Starts an updateMany that takes milliseconds for each document, and returns its operation. */
async function startSlowUpdate(field) {
  const connection = await openCommandConnection(cluster.basePort);
  const value = { $reduce: { input: { $range: [0, 100_000] }, initialValue: '$_id', in: 1 } };
  const reply = connection.runCommand({
    update: 'parcels',
    updates: [{ q: { _id: { $ne: 'secret' } }, u: [{ $set: { [field]: value } }], multi: true }],
    comment: field,
  });
  const operation = await waitUntil('currentOp lists the update', async () => {
    const { inprog } = await admin.command({ currentOp: 1, 'command.comment': field });
    return inprog[0];
  });
  return { connection, reply, operation };
}

async function assertUpdateStopped(field) {
  await waitUntil(
    'currentOp omits the update',
    async () => (await admin.command({ currentOp: 1, op: 'update' })).inprog.length === 0,
  );
  assert.ok((await parcels.countDocuments({ [field]: 1 })) < documentCount);
}

test('killOp stops an operation of another router', async () => {
  const { connection, reply, operation } = await startSlowUpdate('killed');
  assert.equal(operation.host, (await cluster.getRouter(0)).name);
  assert.equal(operation.ns, 'test.parcels');
  assert.match(operation.queryShape, /^\{q: \{_id: \{\$ne: \?\}\}, u: \[\{\$set: \{killed: /);
  await admin.command({ killOp: 1, op: operation.opid });
  const { code, errorLabels } = await reply;
  assert.deepEqual({ code, errorLabels }, { code: 11601, errorLabels: undefined });
  await assertUpdateStopped('killed');
  assert.equal((await connection.runCommand({ ping: 1 })).ok, 1);
  connection.socket.destroy();
});

test('a write stops when its client has gone', async () => {
  const { connection, reply } = await startSlowUpdate('abandoned');
  connection.socket.destroy();
  await assert.rejects(reply);
  await assertUpdateStopped('abandoned');
});

test('killOp frees the threads of stages that follow a $group or a $sort', async () => {
  const router = await cluster.getRouter(0);
  const value = { $reduce: { input: { $range: [0, 100_000] }, initialValue: '$_id', in: 1 } };
  const connections = [];
  // As many as the router has compute threads. Each would run for minutes.
  for (const stage of [{ $group: { _id: '$_id' } }, { $sort: { copy: 1 } }].flatMap((x) => [
    x,
    x,
  ])) {
    const connection = await openCommandConnection(cluster.basePort);
    const slowStages = Array(5)
      .fill([{ $set: { value } }, { $skip: 1 }])
      .flat();
    const pipeline = [{ $skip: 1 }, stage, ...slowStages, { $count: 'n' }];
    const reply = connection.runCommand({ aggregate: 'parcels', pipeline, cursor: {} });
    connections.push({ connection, reply });
  }
  const filter = { host: router.name, docsExamined: documentCount, secs_running: { $gte: 1 } };
  const operations = await waitUntil('every aggregation has read its input', async () => {
    const { inprog } = await admin.command({ currentOp: 1, ...filter });
    return inprog.length === connections.length && inprog;
  });
  for (const { opid, shards } of operations) {
    assert.deepEqual(shards, ['shard0']);
    await admin.command({ killOp: 1, op: opid });
  }
  for (const { connection, reply } of connections) {
    assert.equal((await reply).code, 11601);
    connection.socket.destroy();
  }
  const client = await cluster.connect({ router: 0, socketTimeoutMS: 10_000 });
  const counts = client
    .db('test')
    .collection('parcels')
    .aggregate([{ $count: 'n' }]);
  assert.deepEqual(await counts.toArray(), [{ n: documentCount }]);
});

test('$currentOp lists idle cursors, and a router that does not answer', async () => {
  const list = (options, filter) =>
    admin.aggregate([{ $currentOp: options }, { $match: filter }]).toArray();
  const connection = await openCommandConnection(cluster.basePort);
  const { cursor } = await connection.runCommand({ find: 'parcels', sort: { _id: -1 } });
  connection.socket.destroy();
  const [idle] = await list(
    { allUsers: true, idleCursors: true },
    { 'cursor.cursorId': cursor.id },
  );
  assert.equal(idle.queryShape, '{sort: {_id: -1}}');
  assert.deepEqual(await list({ idleCursors: true, localOps: true }, { type: 'idleCursor' }), []);

  const router = await cluster.getRouter(0);
  cluster.pauseNode(router);
  const entries = await list({}, { host: router.name }).finally(() => cluster.resumeNode(router));
  assert.deepEqual(entries, [{ type: 'unreachableRouter', host: router.name }]);
});

test('operations are listed while a config member is down', async () => {
  await cluster.killNodes(await cluster.waitForPrimary('config'));
  const { connection, reply, operation } = await startSlowUpdate('degraded');
  await admin.command({ killOp: 1, op: operation.opid });
  assert.equal((await reply).code, 11601);
  connection.socket.destroy();
});
