// A malformed message gets an error or a closed connection, and harms nothing else.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { BSON } from 'mongodb';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import {
  encodeFrame,
  encodeInt32,
  encodeMessage,
  encodeRawDocument,
  encodeSequence,
  isRefusal,
  opMsg,
  sendRawMessage,
} from '../harness/wire.js';

const ping = BSON.serialize({ ping: 1, $db: 'admin' });
const insert = BSON.serialize({ insert: 'shipments', $db: 'ravelo' });
const encodeInsert = (document) => encodeMessage(insert, encodeSequence('documents', document));
const encodeCommand = (command) => encodeMessage(BSON.serialize({ ...command, $db: 'ravelo' }));
const replaceLength = (bytes, length) => Buffer.concat([encodeInt32(length), bytes.subarray(4)]);
const encodeString = (length, text) => Buffer.concat([encodeInt32(length), Buffer.from(text)]);

function encodeNestedDocument(depth) {
  let document = BSON.serialize({});
  for (let level = 0; level < depth; level++) document = encodeRawDocument(3, 'a', document);
  return document;
}

const malformedMessages = {
  'a length below the header': replaceLength(encodeMessage(ping), 3),
  'a negative length': replaceLength(encodeMessage(ping), -1),
  'a length above the limit': replaceLength(encodeMessage(ping), 48_000_001),
  'an unknown operation code': encodeFrame(4242, ping),
  'no section': encodeFrame(opMsg, encodeInt32(0)),
  'an unknown required flag': encodeFrame(opMsg, encodeInt32(1 << 7), Buffer.of(0), ping),
  'a wrong checksum': encodeFrame(opMsg, encodeInt32(1), Buffer.of(0), ping, encodeInt32(1)),
  'an unknown section kind': encodeMessage(ping, Buffer.of(9), ping),
  'two bodies': encodeMessage(ping, Buffer.of(0), ping),
  'a body longer than the message': encodeMessage(replaceLength(ping, 5000)),
  'a sequence longer than the message': encodeMessage(insert, Buffer.of(1), encodeInt32(5000)),
  'an empty body': encodeMessage(BSON.serialize({})),
  'no $db': encodeMessage(BSON.serialize({ find: 'shipments' })),
  'an unknown BSON type': encodeInsert(encodeRawDocument(0x42, 'a', Buffer.of(0))),
  'a string longer than its document': encodeInsert(
    encodeRawDocument(2, 'a', encodeString(99, 'x\0')),
  ),
  'a negative string length': encodeInsert(encodeRawDocument(2, 'a', encodeString(-5, 'x\0'))),
  'an unterminated string': encodeInsert(encodeRawDocument(2, 'a', encodeString(2, 'xy'))),
  'a truncated int64': encodeInsert(encodeRawDocument(0x12, 'a', Buffer.of(1, 2))),
  '2000 levels of nesting': encodeInsert(encodeNestedDocument(2000)),
  'a filter that is a number': encodeCommand({ find: 'shipments', filter: 5 }),
  'documents that are strings': encodeCommand({ insert: 'shipments', documents: ['a'] }),
  'an update without u': encodeCommand({ update: 'shipments', updates: [{ q: {} }] }),
  'a session identifier that is a string': encodeCommand({ find: 'shipments', lsid: { id: 'a' } }),
};

let cluster;
let database;
let shipments;
before(async () => {
  cluster = await startCompatibleCluster({ shards: 1, routers: 1 });
  database = (await cluster.connect({ retryReads: false })).db('ravelo');
  shipments = database.collection('shipments');
  await shipments.insertOne({ _id: 1 });
});
after(() => cluster?.destroy());

async function assertDataUnchanged() {
  assert.deepEqual(await shipments.find().toArray(), [{ _id: 1 }]);
}

test('a well-formed raw message is answered', async () => {
  assert.equal(isRefusal(await sendRawMessage(cluster.basePort, encodeMessage(ping))), false);
});

for (const [description, bytes] of Object.entries(malformedMessages)) {
  test(`refuses ${description}`, async () => {
    assert.ok(isRefusal(await sendRawMessage(cluster.basePort, bytes)));
    await assertDataUnchanged();
  });
}

test('applies no prefix of an insert', async () => {
  const message = encodeInsert(BSON.serialize({ _id: 2 }));
  for (let length = 0; length < message.length; length++) {
    const prefix = message.subarray(0, length);
    assert.equal(await sendRawMessage(cluster.basePort, prefix, { halfClose: true }), null);
  }
  await assertDataUnchanged();
});

test('survives a change of any byte of a query', async () => {
  const filter = { _id: { $in: [1, 'a', 2.5] }, events: { $gt: { depot: [null] } } };
  const message = encodeCommand({ find: 'shipments', filter, sort: { _id: 1 }, limit: 2 });
  for (let index = 0; index < message.length; index++) {
    for (const mask of [0x01, 0x80]) {
      const changed = Buffer.from(message);
      changed[index] ^= mask;
      await sendRawMessage(cluster.basePort, changed, { halfClose: true });
    }
  }
  await assertDataUnchanged();
});

test('names an unknown command and an unknown operator', async () => {
  await assert.rejects(database.command({ teleport: 1 }), { code: 59, message: /teleport/ });
  await assert.rejects(shipments.findOne({ a: { $teleport: 1 } }), /\$teleport/);
  await assert.rejects(shipments.updateOne({ _id: 1 }, { $teleport: { a: 1 } }), /\$teleport/);
});
