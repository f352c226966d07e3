// Drivers cannot parse invalid UTF-8, so a client must receive none that it has not stored or sent.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { BSON } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { connectSocket, encodeMessage } from '../harness/wire.js';
import { Client } from '../hostile/client.js';
import { encodeValue } from '../hostile/encoding.js';

/** encodeValue writes this as the byte 0xE5, which begins a sequence of three. */
const invalidText = 'a\udce5';
let cluster;
/** Throws if a reply has invalid text. */
let client;

before(async () => {
  cluster = await startCluster({ shards: 1, routers: 1 });
  client = new Client([cluster.basePort], 'admin', false, new AbortController().signal);
});
after(() => cluster?.destroy());

/** Sends `commands` on one connection, and returns currentOp's entry for the last, which waits. */
async function describeOperation(context, ...commands) {
  const socket = await connectSocket(cluster.basePort);
  context.after(() => socket.destroy());
  for (const command of commands) socket.write(encodeMessage(encodeValue(command)));
  const filter = { client: `127.0.0.1:${socket.localPort}`, op: 'getmore' };
  return waitUntil(
    'currentOp lists the getMore',
    async () => (await client.requireCommand({ currentOp: 1, ...filter })).inprog[0],
  );
}

async function makeWaitingCommand(fields) {
  const pipeline = [{ $changeStream: {} }];
  const $db = 'ravelo';
  const { cursor } = await client.requireCommand({ aggregate: 'quiet', pipeline, cursor: {}, $db });
  return { getMore: cursor.id, collection: 'quiet', maxTimeMS: 60_000, $db, ...fields };
}

test('currentOp shortens an application name between characters', async (context) => {
  const hello = { hello: 1, client: { application: { name: '年'.repeat(50) } }, $db: 'admin' };
  const { appName } = await describeOperation(context, hello, await makeWaitingCommand());
  assert.equal(appName, '年'.repeat(42));
});

test("currentOp omits another client's invalid text", async (context) => {
  for (const comment of [invalidText, [{ [invalidText]: 1 }], new BSON.BSONRegExp(invalidText)]) {
    const { command } = await describeOperation(context, await makeWaitingCommand({ comment }));
    assert.deepEqual(command, { getMore: 1, $truncated: true });
  }
  const { command } = await describeOperation(context, await makeWaitingCommand({ comment: '年' }));
  assert.deepEqual([command.comment, command.collection], ['年', 'quiet']);
});

test('the name of a user and the databases of its roles must be UTF-8', async () => {
  for (const fields of [
    { createUser: invalidText, roles: [] },
    { createUser: 'clerk', roles: [], $db: invalidText },
    { createUser: 'clerk', roles: [{ role: 'read', db: invalidText }] },
  ]) {
    assert.equal((await client.runCommand({ ...fields, pwd: 'secret' })).code, 73);
  }
  const { users } = await client.requireCommand({ usersInfo: { forAllDBs: true } });
  assert.deepEqual(users, []);
});
