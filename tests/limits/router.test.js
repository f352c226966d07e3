// The limits of docs/limits.md on what one router holds, and on silent clients.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { test } from 'node:test';
import { BSON } from 'mongodb';
import { waitUntil } from '../harness/process.js';
import {
  connectSocket,
  encodeMessage,
  openCommandConnection,
  sendRawMessage,
} from '../harness/wire.js';
import { mebibyte, useCappedCluster } from './capped_cluster.js';

const settings = {
  max_connection_count: 50,
  max_running_command_count: 4,
  max_running_query_bytes: 8 * mebibyte,
  max_cursor_count: 5,
  max_cursor_bytes: 3 * mebibyte,
  cursor_timeout_ms: 5000,
  max_session_count: 5,
  client_timeout_ms: 3000,
};
const cluster = useCappedCluster({ shards: 1, routers: 1, settings });

const encodeCommand = (command) => encodeMessage(BSON.serialize({ ...command, $db: 'limits' }));
const runCommand = async (command) =>
  BSON.deserialize(await sendRawMessage(cluster.basePort, encodeCommand(command)), {
    promoteLongs: false,
  });
const countCursors = async () =>
  (await runCommand({ serverStatus: 1 })).metrics.cursor.open.total.toNumber();

async function insertDocuments(collection, count, textBytes) {
  const documents = Array.from({ length: count }, (_, _id) => ({
    _id,
    text: 'x'.repeat(textBytes),
  }));
  assert.equal((await runCommand({ insert: collection, documents })).n, count);
}

test('holds no more than max_connection_count connections', async () => {
  const connections = [];
  const ping = ({ runCommand }) => runCommand({ ping: 1 }).catch(() => ({ ok: 0 }));
  while (connections.length < settings.max_connection_count + 10) {
    connections.push(await openCommandConnection(cluster.basePort));
    // A further connection is refused, or displaces one that has been idle for a second.
    const reply = await ping(connections.at(-1));
    assert.ok(reply.ok || reply.code === 462);
  }
  const replies = await Promise.all(connections.map(ping));
  assert.equal(replies.filter((reply) => reply.ok).length, settings.max_connection_count);
  for (const { socket } of connections) socket.destroy();
  await waitUntil('a connection is served', async () => (await runCommand({ ping: 1 })).ok);
});

test('refuses a command above max_running_command_count, and still answers ping', async () => {
  await insertDocuments('small', 10, 1);
  const members = await cluster.getMembers('shard0');
  members.forEach(cluster.pauseNode);
  const replies = Array.from({ length: settings.max_running_command_count + 1 }, () =>
    runCommand({ find: 'small' }),
  );
  const [refusal, ping] = [await Promise.race(replies), await runCommand({ ping: 1 })];
  members.forEach(cluster.resumeNode);
  assert.equal(refusal.code, 462);
  assert.equal(ping.ok, 1);
  const successes = (await Promise.all(replies)).filter((reply) => reply.ok);
  assert.equal(successes.length, settings.max_running_command_count);
});

test('refuses or ignores a time that is far ahead', async () => {
  const makeTime = (seconds) =>
    new BSON.Timestamp({ t: Math.floor(Date.now() / 1000) + seconds, i: 0 });
  const readAfter = (afterClusterTime) =>
    runCommand({
      find: 'small',
      $readPreference: { mode: 'secondary' },
      readConcern: { afterClusterTime },
      maxTimeMS: 500,
    });
  const time = makeTime(400 * 86_400);
  assert.equal((await readAfter(makeTime(3600))).code, 262);
  assert.equal((await readAfter(time)).code, 209);
  const reply = await runCommand({ find: 'small', $clusterTime: { clusterTime: time } });
  assert.ok(reply.$clusterTime.clusterTime.lessThan(time));
});

test('limits the memory of sorts and of cursors', async () => {
  await insertDocuments('large', 100, 100_000);
  assert.equal((await runCommand({ find: 'large', sort: { text: 1 } })).code, 462);
  const find = { find: 'large', filter: { _id: { $lt: 35 } }, sort: { text: 1 }, batchSize: 1 };
  assert.equal((await runCommand(find)).code, 146);
});

test('limits open cursors, and closes idle ones', async () => {
  const connection = await openCommandConnection(cluster.basePort);
  const openCursor = () => connection.runCommand({ find: 'small', batchSize: 1 }, 'limits');
  const { cursor } = await openCursor();
  for (let count = 1; count < settings.max_cursor_count; count++) await openCursor();
  assert.equal((await openCursor()).code, 146);
  connection.socket.destroy();
  await waitUntil('the cursors are closed', async () => (await countCursors()) === 0);
  assert.equal((await runCommand({ getMore: cursor.id, collection: 'small' })).code, 43);
});

test('limits the sessions that write', async () => {
  const sessions = Array.from({ length: settings.max_session_count + 1 }, () => ({
    id: new BSON.UUID(),
  }));
  const connection = await openCommandConnection(cluster.basePort);
  const insert = (lsid) =>
    connection.runCommand({ insert: 'sessions', documents: [{}], lsid, txnNumber: BSON.Long.ONE });
  for (const lsid of sessions.slice(1)) assert.equal((await insert(lsid)).n, 1);
  assert.equal((await insert(sessions[0])).code, 261);
  await runCommand({ endSessions: [sessions[1]] });
  assert.equal((await insert(sessions[0])).n, 1);
  connection.socket.destroy();
});

test('closes a connection that sends no request or half of one, but not an idle one', async () => {
  const ping = encodeCommand({ ping: 1 });
  const [idle, silent, partial] = await Promise.all(
    [1, 2, 3].map(() => connectSocket(cluster.basePort)),
  );
  idle.write(ping);
  await once(idle, 'data');
  partial.write(ping.subarray(0, 20));
  await Promise.all([silent, partial].map((socket) => once(socket.resume(), 'close')));
  idle.write(ping);
  assert.equal(BSON.deserialize((await once(idle, 'data'))[0].subarray(21)).ok, 1);
  idle.destroy();
});
