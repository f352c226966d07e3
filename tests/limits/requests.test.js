// The limits of docs/limits.md on requests, and clients that read no replies.
import assert from 'node:assert/strict';
import { beforeEach, test } from 'node:test';
import { BSON } from 'mongodb';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';
import {
  connectSocket,
  encodeFrame,
  encodeInt32,
  encodeMessage,
  encodeSequence,
} from '../harness/wire.js';
import { opMsg, sendRawMessage } from '../harness/wire.js';
import { mebibyte, useCappedCluster } from './capped_cluster.js';

const cluster = useCappedCluster({
  settings: { max_client_buffer_bytes: 64 * mebibyte, query_memory_bytes: 8 * mebibyte },
});
let client;
let database;
beforeEach(async () => {
  client = await cluster.connect({ router: 0 });
  database = client.db('limits');
});

/** Inserts without the driver's own checks, and returns the reply. */
async function insertRaw(collection, documents) {
  const body = BSON.serialize({ insert: collection, $db: 'limits' });
  const message = encodeMessage(body, encodeSequence('documents', Buffer.concat(documents)));
  return BSON.deserialize(await sendRawMessage(cluster.basePort, message));
}

function makeDocument(_id, byteCount) {
  const overhead = BSON.calculateObjectSize({ _id, text: '' });
  return { _id, text: 'x'.repeat(byteCount - overhead) };
}

function makeNestedDocument(depth) {
  return depth === 1 ? { leaf: 1 } : { child: makeNestedDocument(depth - 1) };
}

const getCode = (reply) => reply.code ?? reply.writeErrors?.[0].code;

test('stores a document of 16 MiB and refuses a larger one', async () => {
  const largest = makeDocument(1, 16 * mebibyte);
  assert.equal((await insertRaw('large', [BSON.serialize(largest)])).n, 1);
  assert.deepEqual(await database.collection('large').findOne({ _id: 1 }), largest);
  const tooLarge = BSON.serialize(makeDocument(2, 16 * mebibyte + 1));
  assert.equal(getCode(await insertRaw('large', [tooLarge])), 2);
  await assert.rejects(database.collection('large').updateOne({ _id: 1 }, { $set: { a: 1 } }), {
    code: 17419,
  });
});

test('accepts a message of 48,000,000 bytes, and closes the connection for a larger one', async () => {
  const body = BSON.serialize({ insert: 'messages', $db: 'limits' });
  const encodeInsert = (...documents) =>
    encodeMessage(body, encodeSequence('documents', ...documents));
  const documents = [1, 2].map((_id) => BSON.serialize(makeDocument(_id, 16_000_000)));
  const remainingBytes = 48_000_000 - encodeInsert(...documents).length;
  const sendWithLastDocument = (byteCount) =>
    sendRawMessage(
      cluster.basePort,
      encodeInsert(...documents, BSON.serialize(makeDocument(3, byteCount))),
    );
  assert.equal(await sendWithLastDocument(remainingBytes + 1), null);
  assert.equal(BSON.deserialize(await sendWithLastDocument(remainingBytes)).n, 3);
});

test('limits nesting, keys, batches and names', async () => {
  const insertOne = (document) => insertRaw('small', [BSON.serialize(document)]);
  assert.equal((await insertOne(makeNestedDocument(180))).n, 1);
  assert.equal(getCode(await insertOne(makeNestedDocument(182))), 15);
  assert.equal(getCode(await insertOne(makeNestedDocument(202))), 15);
  assert.match((await insertOne({ _id: 'x'.repeat(17_000) })).writeErrors[0].errmsg, /16384/);
  assert.equal(getCode(await insertRaw('small', Array(100_001).fill(BSON.serialize({})))), 16);
  assert.equal(getCode(await insertRaw('x'.repeat(255), [BSON.serialize({})])), 73);
  await assert.rejects(client.db('x'.repeat(64)).collection('small').findOne(), { code: 73 });
  assert.equal((await insertRaw('small', Array(100_000).fill(BSON.serialize({})))).n, 100_000);
});

test('a sort above the memory limit is refused without the disk, and succeeds with a limit', async () => {
  const parcels = await createShardedCollection(client, 'limits.sorted', { _id: 1 }, [{ _id: 60 }]);
  await parcels.insertMany(
    Array.from({ length: 120 }, (_, id) => ({
      ...makeDocument(id, 100_000),
      rank: (id * 7) % 120,
    })),
  );
  await assert.rejects(parcels.find().sort({ rank: 1 }).allowDiskUse(false).toArray(), {
    code: 292,
    message: /allowDiskUse/,
  });
  const first = await parcels.find().sort({ rank: 1 }).allowDiskUse(false).limit(3).toArray();
  assert.deepEqual(
    first.map(({ rank }) => rank),
    [0, 1, 2],
  );
});

test('clients that read no replies are closed, and others are served meanwhile', async () => {
  const collection = database.collection('unread');
  await collection.insertMany([makeDocument(1, 15 * mebibyte), { _id: 2 }]);
  const find = encodeMessage(BSON.serialize({ find: 'unread', filter: { _id: 1 }, $db: 'limits' }));
  const sockets = [];
  for (let index = 0; index < 12; index++) {
    sockets.push((await connectSocket(cluster.basePort)).pause());
    sockets[index].write(Buffer.concat(Array(100).fill(find)));
    assert.deepEqual(await collection.findOne({ _id: 2 }), { _id: 2 });
  }
  const routers = [await cluster.getRouter(0)];
  await waitUntil(
    'the router has closed the connections above its buffer budget',
    async () => (await cluster.sumMetric(routers, 'waybill_client_connections_closed_total')) >= 4,
  );
  assert.equal((await collection.findOne({ _id: 1 })).text.length > 14 * mebibyte, true);
  for (const socket of sockets) socket.destroy();
});

test('unacknowledged writes are applied although the client closes at once', async () => {
  const moreToCome = encodeInt32(2);
  const frames = Array.from({ length: 50 }, (_, _id) => {
    const body = BSON.serialize({ insert: 'unacknowledged', documents: [{ _id }], $db: 'limits' });
    return encodeFrame(opMsg, moreToCome, Buffer.of(0), body);
  });
  (await connectSocket(cluster.basePort)).end(Buffer.concat(frames));
  const collection = database.collection('unacknowledged');
  await waitUntil('all 50 are stored', async () => (await collection.countDocuments()) === 50);
});

test("a stale router does not judge a document by a dropped collection's shard key", async () => {
  const parcels = await createShardedCollection(client, 'limits.rekeyed', { tags: 1 });
  await assert.rejects(parcels.insertOne({ tags: ['fragile'] }), { code: 61 });
  await (await cluster.connect({ router: 1 })).db('limits').collection('rekeyed').drop();
  await parcels.insertOne({ tags: ['fragile'] });
  assert.equal(await parcels.countDocuments({ tags: 'fragile' }), 1);
});
