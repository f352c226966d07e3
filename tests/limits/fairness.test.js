// A client that exhausts a limit of a router locks out no other client.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { BSON } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { openCommandConnection } from '../harness/wire.js';

const fileLimit = 1024;
const settings = { max_cursor_count: 20, max_session_count: 20 };
let cluster;

before(async () => {
  const resourceLimits = [`--nofile=${fileLimit}:${fileLimit}`];
  cluster = await startCluster({ shards: 1, routers: 1, settings, resourceLimits });
  const documents = Array.from({ length: 10 }, (_, _id) => ({ _id }));
  await (await connectVictim()).insertMany(documents);
});
after(() => cluster.destroy());

async function connectVictim() {
  const client = await cluster.connect({ serverSelectionTimeoutMS: 10_000 });
  return client.db('test').collection('parcels');
}

test('abandoned cursors are closed in favour of other clients', async () => {
  const parcels = await connectVictim();
  const oldest = parcels.find({}, { batchSize: 1 });
  await oldest.next();
  for (let count = 0; count < 2 * settings.max_cursor_count; count++) {
    const { socket, runCommand } = await openCommandConnection(cluster.basePort);
    await runCommand({ find: 'parcels', batchSize: 1 });
    socket.destroy();
  }
  assert.equal((await parcels.find({}, { batchSize: 1 }).toArray()).length, 10);
  assert.equal((await oldest.toArray()).length, 9);
});

test('leaked sessions are refused only to the connection that leaks them', async () => {
  const { socket, runCommand } = await openCommandConnection(cluster.basePort);
  let reply;
  for (let count = 0; count <= settings.max_session_count; count++) {
    const lsid = { id: new BSON.UUID() };
    reply = await runCommand({ insert: 'leaks', documents: [{}], lsid, txnNumber: BSON.Long.ONE });
  }
  socket.destroy();
  assert.equal(reply.code, 261);
  assert.equal(
    (await (await connectVictim()).updateOne({ _id: 1 }, { $set: { a: 1 } })).modifiedCount,
    1,
  );
});

test('connections beyond the limit on open files are closed in favour of other clients', async () => {
  const sockets = [];
  try {
    for (let count = 0; count < fileLimit + 100; count++) {
      const { socket, runCommand } = await openCommandConnection(cluster.basePort);
      sockets.push(socket);
      runCommand({ ping: 1 }).catch(() => {});
    }
    // The router must also open connections to the new primary.
    await cluster.stepDownPrimary('shard0');
    assert.equal(await (await connectVictim()).countDocuments(), 10);
  } finally {
    for (const socket of sockets) socket.destroy();
  }
});
