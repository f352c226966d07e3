// A client that closes its own direction directly after its commands still gets their replies.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { buffer } from 'node:stream/consumers';
import { test } from 'node:test';
import tls from 'node:tls';
import { BSON } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { connectSocket, encodeMessage } from '../harness/wire.js';

const encodeCommand = (command) => encodeMessage(BSON.serialize({ ...command, $db: 'test' }));

/** Sends `commands` together with the end of the input, and returns all replies. */
async function runWithHalfClose(socket, commands) {
  socket.end(Buffer.concat(commands.map(encodeCommand)));
  const bytes = await buffer(socket);
  const replies = [];
  for (let offset = 0; offset < bytes.length; offset += bytes.readInt32LE(offset)) {
    replies.push(BSON.deserialize(bytes.subarray(offset + 21, offset + bytes.readInt32LE(offset))));
  }
  return replies;
}

async function checkPings(openSocket) {
  for (const pingCount of [1, 2, 3]) {
    const replies = await runWithHalfClose(await openSocket(), Array(pingCount).fill({ ping: 1 }));
    assert.deepEqual(
      replies.map(({ ok }) => ok),
      Array(pingCount).fill(1),
    );
  }
}

async function startSmallCluster(context, options) {
  const cluster = await startCluster({ shards: 1, routers: 1, ...options });
  context.after(() => cluster.destroy());
  return cluster;
}

test('with TLS, every pipelined command is answered', async (context) => {
  const cluster = await startSmallCluster(context, { isSecure: true });
  const ca = readFileSync(cluster.getCredentialsPath('authority.pem'));
  for (const maxVersion of ['TLSv1.3', 'TLSv1.2']) {
    await checkPings(async () => {
      const socket = tls.connect({ host: '127.0.0.1', port: cluster.basePort, ca, maxVersion });
      await once(socket, 'secureConnect');
      return socket;
    });
  }
});

test('without TLS too, and a command that takes long is still stopped', async (context) => {
  const cluster = await startSmallCluster(context);
  const openSocket = () => connectSocket(cluster.basePort);
  await checkPings(openSocket);

  const client = await cluster.connect();
  const shipments = client.db('test').collection('shipments');
  await shipments.insertOne({ _id: 0 });
  const inserts = [1, 2].map((_id) => ({ insert: 'shipments', documents: [{ _id }] }));
  await runWithHalfClose(await openSocket(), inserts);
  await waitUntil('both inserts are applied', async () => (await shipments.countDocuments()) === 3);

  const { topologyVersion } = await client.db().command({ hello: 1 }, { promoteLongs: false });
  const hello = { hello: 1, topologyVersion, maxAwaitTimeMS: 3_600_000 };
  assert.deepEqual(await runWithHalfClose(await openSocket(), [hello]), []);
});
