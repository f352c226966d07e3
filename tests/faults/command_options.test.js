// A command or an option either takes effect or is refused.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { BSON } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { openCommandConnection } from '../harness/wire.js';

let cluster;
/** One connection to each router. */
let connections;
const runCommand = (...argumentList) => connections[0].runCommand(...argumentList);
const makeSession = () => ({ id: new BSON.UUID() });
const openCursor = async (fields) =>
  (await runCommand({ find: 'parcels', batchSize: 1, ...fields })).cursor.id;
const readNextBatch = (id, fields) =>
  runCommand({ getMore: id, collection: 'parcels', batchSize: 1, ...fields });

before(async () => {
  cluster = await startCluster({ shards: 1, routers: 2 });
  connections = await Promise.all(
    [0, 1].map((index) => openCommandConnection(cluster.basePort + index)),
  );
  const documents = Array.from({ length: 10 }, (_, _id) => ({ _id }));
  assert.equal((await runCommand({ insert: 'parcels', documents })).n, 10);
});
after(async () => {
  for (const { socket } of connections) socket.destroy();
  await cluster.destroy();
});

test('getMore requires the session that opened the cursor', async () => {
  const lsid = makeSession();
  const id = await openCursor({ lsid });
  assert.equal((await readNextBatch(id, { lsid: makeSession() })).code, 50801);
  assert.equal((await readNextBatch(id)).code, 50800);
  assert.equal((await readNextBatch(await openCursor(), { lsid })).code, 50799);
  assert.deepEqual((await readNextBatch(id, { lsid })).cursor.nextBatch, [{ _id: 1 }]);
});

test('killSessions and killAllSessions close the cursors of another router', async () => {
  const [first, second] = [makeSession(), makeSession()];
  const ids = [await openCursor({ lsid: first }), await openCursor({ lsid: second })];
  const runElsewhere = async (command) =>
    assert.equal((await connections[1].runCommand(command, 'admin')).ok, 1);
  await runElsewhere({ killSessions: [first] });
  assert.equal((await readNextBatch(ids[0], { lsid: first })).code, 43);
  await runElsewhere({ killAllSessions: [{ user: 'nobody', db: 'admin' }] });
  assert.equal((await readNextBatch(ids[1], { lsid: second })).ok, 1);
  await runElsewhere({ killAllSessions: [] });
  assert.equal((await readNextBatch(ids[1], { lsid: second })).code, 43);
});

test('killAllSessions interrupts a running command', async () => {
  const members = await cluster.getMembers('shard0');
  members.forEach(cluster.pauseNode);
  try {
    let reply;
    runCommand({ find: 'parcels', lsid: makeSession() }).then((result) => (reply = result));
    await waitUntil('the query ends', async () => {
      await connections[1].runCommand({ killAllSessions: [] }, 'admin');
      return reply;
    });
    assert.equal(reply.code, 11601);
  } finally {
    members.forEach(cluster.resumeNode);
    await waitUntil('the shard serves', async () => (await runCommand({ find: 'parcels' })).ok);
  }
});

test('apiStrict refuses what API version 1 lacks', async () => {
  const strict = { apiVersion: '1', apiStrict: true };
  for (const command of [
    { distinct: 'parcels', key: '_id' },
    { buildInfo: 1 },
    { find: 'parcels', noCursorTimeout: true },
    { aggregate: 'parcels', pipeline: [{ $collStats: { storageStats: {} } }], cursor: {} },
  ]) {
    assert.equal((await runCommand({ ...command, ...strict })).code, 323);
    assert.equal((await runCommand({ ...command, ...strict, apiStrict: false })).ok, 1);
  }
  assert.equal((await runCommand({ ping: 1, apiStrict: true })).code, 4886600);
  const client = await cluster.connect({ serverApi: { version: '1', strict: true } });
  assert.equal(await client.db('test').collection('parcels').countDocuments(), 10);
});

test('nearest also reads from the primary', async () => {
  await cluster.waitUntilHealthy();
  const primary = await cluster.waitForPrimary('shard0');
  const countReads = () => cluster.sumMetric([primary], 'waybill_shard_requests_total{kind="get"}');
  const initialCount = await countReads();
  const find = { find: 'parcels', filter: { _id: 1 }, $readPreference: { mode: 'nearest' } };
  await waitUntil('the primary has served 30 reads', async () => {
    for (let count = 0; count < 100; count++) assert.equal((await runCommand(find)).ok, 1);
    return (await countReads()) >= initialCount + 30;
  });
});

test('refuses options that would have no effect', async () => {
  for (const [command, code] of [
    [{ find: 'parcels', showRecordId: true }, 115],
    [{ find: 'parcels', $readPreference: { mode: 'nearest', hedge: { enabled: true } } }, 115],
    [{ find: 'parcels', $readPreference: { mode: 'nearest', maxStalenessSeconds: '9' } }, 14],
    [{ create: 'other', idIndex: { key: { a: 1 }, name: 'a' } }, 2],
    [{ createIndexes: 'parcels', indexes: [{ key: { a: 1 }, name: 'a', v: 3 }] }, 67],
    [{ createIndexes: 'parcels', indexes: [{ key: { a: 1 }, name: 'a' }], commitQuorum: 7 }, 115],
    [{ refreshSessions: 1 }, 14],
    [{ refreshSessions: [{}] }, 40414],
  ]) {
    assert.equal((await runCommand(command)).code, code, JSON.stringify(command));
  }
});

test('a shard key field that ends like a wildcard aborts no node', async () => {
  const command = { shardCollection: 'test.wildcard', key: { 'a$**': 1 } };
  assert.equal((await runCommand(command, 'admin')).ok, 1);
  assert.equal((await runCommand({ listIndexes: 'wildcard' })).cursor.firstBatch.length, 2);
  assert.equal((await runCommand({ insert: 'wildcard', documents: [{ 'a$**': 1 }] })).n, 1);
});
