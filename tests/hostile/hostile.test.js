// One short run of the generator, and proof that each of its checks can fail.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { appendFile } from 'node:fs/promises';
import net from 'node:net';
import os from 'node:os';
import path from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { BSON } from 'mongodb';
import { Random } from '../differential/random.js';
import { startCluster } from '../harness/cluster.js';
import { LogRetention } from '../harness/log_retention.js';
import { waitUntil } from '../harness/process.js';
import { encodeMessage, sendRawMessage } from '../harness/wire.js';
import { runBulkUpdate } from './bulk_update.js';
import { compareEvents } from './change_reader.js';
import { checkReply } from './client.js';
import { CollectionWorker, compareReplies } from './collection_worker.js';
import { encodeValue } from './encoding.js';
import { runGenerator } from './generator.js';
import { NodeMonitor } from './node_monitor.js';
import { makeArray } from './values.js';

/**
 * Returns the port of a proxy for the router at `routerPort`. It passes each message that contains
 * `marker` to `handleMessage` instead, and replies with the result.
 */
async function startProxy(context, routerPort, marker, handleMessage) {
  const server = net.createServer((socket) => {
    let message = Buffer.alloc(0);
    socket.on('error', () => {});
    socket.on('data', async (chunk) => {
      message = Buffer.concat([message, chunk]);
      if (message.length < 4 || message.length < message.readInt32LE()) return;
      const reply = message.includes(marker)
        ? BSON.serialize(await handleMessage(message))
        : await sendRawMessage(routerPort, message).catch(() => null);
      socket.end(reply ? encodeMessage(reply) : '');
    });
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close());
  return server.address().port;
}

test('a round of extreme commands and node faults has no finding', async () => {
  const outputDirectory = path.join(os.tmpdir(), 'waybill-findings');
  const options = { seed: 1, firstRound: 0, durationSeconds: 0, roundSeconds: 10, outputDirectory };
  const { commandCount, findings } = await runGenerator(options);
  assert.deepEqual(findings, []);
  assert.ok(commandCount > 0);
});

test('invalid text and internal errors in a reply are findings', () => {
  const check = (reply, hasInvalidText) => () => checkReply(encodeValue(reply), hasInvalidText);
  assert.doesNotThrow(check({ ok: 0, code: 2, errmsg: '年' }, false));
  assert.doesNotThrow(check({ ok: 1, values: ['\udce5'] }, true));
  assert.throws(check({ ok: 1, values: ['\udce5'] }, false), /malformed reply/);
  assert.throws(check({ ok: 1, writeErrors: [{ code: 2, errmsg: '\udce5' }] }, true), /not UTF-8/);
  assert.throws(check({ ok: 0, code: 9_000_010, errmsg: 'Corruption' }, true), /internal error/);
});

test('only the upserted ids may take a reply past its limit, and only up to theirs', () => {
  const text = 'x'.repeat(4_000_000);
  const check = (name, count) => () => {
    const entries = Array.from({ length: count }, (_, index) => ({ index, _id: text }));
    checkReply(BSON.serialize({ ok: 1, [name]: entries }), false);
  };
  BSON.setInternalBufferSize(48_000_000);
  assert.doesNotThrow(check('upserted', 9));
  assert.throws(check('upserted', 10), /malformed reply/);
  assert.throws(check('values', 5), /malformed reply/);
});

test('a retry with another reply is a finding', () => {
  const first = { ok: 1, n: 0, writeErrors: [{ index: 0, code: 2, errmsg: 'a' }] };
  const compare = (fields) => () =>
    compareReplies(
      ...[first, { ...first, ...fields }].map((reply) => checkReply(encodeValue(reply), false)),
    );
  assert.doesNotThrow(compare({ operationTime: 1 }));
  assert.throws(compare({ n: 1 }), /wrong reply/);
  assert.throws(compare({ writeErrors: [{ index: 0, code: 9, errmsg: 'a' }] }), /wrong reply/);
});

test('a large update is killed while it writes, and a hang partway is a finding', async (context) => {
  const cluster = await startCluster({ shards: 1, routers: 1, settings: { cache_bytes: '64MiB' } });
  context.after(() => cluster.destroy());
  const collection = (await cluster.connect()).db('test').collection('c');
  const updateSomeDocuments = () => collection.updateMany({ _id: { $lt: 10 } }, { $inc: { n: 1 } });
  // Like a router whose shard hangs, the proxy gives up at maxTimeMS, if the command has one.
  const port = await startProxy(context, cluster.basePort, 'hanging_field', async (message) => {
    await updateSomeDocuments();
    return message.includes('maxTimeMS') ? { ok: 0, code: 50 } : new Promise(() => {});
  });
  const controller = new AbortController();
  context.after(() => controller.abort());
  const { signal } = controller;
  const round = { routerPorts: [port], shards: ['shard0'], hasInvalidText: false, signal };
  const worker = new CollectionWorker(new Random(1), 'test', round);
  const { client } = worker;
  const documents = makeArray(2000, (_id) => ({ _id }));
  await worker.runDataCommand({ name: 'insert', fields: { documents } });

  const input = { $range: [0, 100_000] };
  const $set = { sum: { $reduce: { input, initialValue: '$_id', in: { $add: ['$$value', 1] } } } };
  const u = [{ $set }, { $set: { n: { $add: [{ $ifNull: ['$n', 0] }, 1] } } }];
  const command = { update: 'c', updates: makeArray(100, () => ({ q: {}, u, multi: true })) };
  assert.equal((await runBulkUpdate(client, command, 100)).code, 11601);
  await client.requireCommand({ drop: 'c' });
  await collection.insertMany(documents);

  client.history.length = 0;
  client.hangTimeoutMs = 7000;
  const updates = [{ q: {}, u: { $inc: { hanging_field: 1 } }, multi: true }];
  await assert.rejects(worker.runDataCommand({ name: 'update', fields: { updates } }), /hang/);
  assert.equal(await collection.countDocuments({ n: 1 }), 10);
  assert.doesNotMatch(client.history.join(), /currentOp/);
});

test('a hang late in a long batch is a finding, and a slow batch is not', async (context) => {
  const cluster = await startCluster({ shards: 1, routers: 1, settings: { cache_bytes: '64MiB' } });
  context.after(() => cluster.destroy());
  const controller = new AbortController();
  context.after(() => controller.abort());
  const { signal } = controller;
  // No statement matches a document. The proxy answers for batches that include the 200th.
  const updates = makeArray(3000, (_id) => ({ q: { _id }, u: { $set: { n: 1 } } }));
  updates[199].u = { $set: { delayed_field: 1 } };
  const runBatch = async (database, getReply) => {
    const port = await startProxy(context, cluster.basePort, 'delayed_field', (message) =>
      message.includes('maxTimeMS') ? { ok: 0, code: 50 } : getReply(),
    );
    const round = { routerPorts: [port], shards: ['shard0'], hasInvalidText: false, signal };
    const worker = new CollectionWorker(new Random(1), database, round);
    worker.client.hangTimeoutMs = 9000;
    await worker.runDataCommand({ name: 'update', fields: { updates } });
  };
  let slowReplyCount = 0;
  await Promise.all([
    assert.rejects(
      runBatch('hanging', () => new Promise(() => {})),
      /hang/,
    ),
    runBatch('slow', () => sleep(5100, { ok: 1, n: 0 }).finally(() => slowReplyCount++)),
  ]);
  assert.equal(slowReplyCount, 1);
});

test('lost, extra and changed documents, logged errors and exits are findings', async (context) => {
  const cluster = await startCluster({ shards: 1, routers: 1, settings: { cache_bytes: '64MiB' } });
  context.after(() => cluster.destroy());
  const { signal } = new AbortController();
  const round = {
    logs: new LogRetention(cluster.directory, 2 ** 30),
    routerPorts: [cluster.basePort],
    shards: ['shard0'],
    hasInvalidText: false,
    signal,
  };
  const worker = new CollectionWorker(new Random(1), 'test', round);
  worker.generator.hasTtl = false;
  const collection = (await cluster.connect()).db('test').collection(worker.name);

  await worker.checkDocuments();
  await collection.insertOne({ _id: 1 });
  await assert.rejects(worker.checkDocuments(), /1 documents, expected 0/);
  await worker.deleteDocuments();
  await worker.runDataCommand({ name: 'insert', fields: { documents: [{ _id: 1 }] } });
  const changeDocument = () => collection.updateOne({}, { $inc: { n: 1 } });
  await assert.rejects(worker.checkUnchanged('a test', changeDocument), /changed documents/);
  await collection.deleteOne({});
  await assert.rejects(worker.checkDocuments(), /0 documents, expected 1/);

  await worker.deleteDocuments();
  const insertDocument = () =>
    worker.runDataCommand({ name: 'insert', fields: { documents: [{ _id: 2 }] } });
  await worker.checkEvents(insertDocument);
  assert.deepEqual(round.logs.listTrimmedSets(0n), []);
  const smallLogs = new LogRetention(cluster.directory, 1);
  assert.deepEqual(smallLogs.listTrimmedSets(0n).sort(), ['config', 'shard0']);
  assert.throws(() => compareEvents(['a'], ['a', 'b'], []), /wrong events/);
  assert.throws(() => compareEvents(['a'], ['a', 'b'], ['insert', 'insert']), /wrong events/);
  assert.throws(() => compareEvents(['a', 'b'], ['c', 'd'], ['update']), /wrong events/);

  const monitor = new NodeMonitor(cluster);
  await monitor.adoptNodes();
  await monitor.checkProcesses();
  await monitor.checkLogs();
  monitor.maxMemoryBytes = 2 ** 20;
  await assert.rejects(monitor.checkProcesses(), /memory: router-0 has used/);
  monitor.maxMemoryBytes = Infinity;
  const router = await cluster.getRouter(0);
  await appendFile(path.join(cluster.directory, 'logs', `${router.name}.log`), 'not JSON\n');
  await assert.rejects(monitor.checkLogs(), /logged error: router-0: not JSON/);
  process.kill(router.pid, 'SIGSEGV');
  const getFinding = () => monitor.checkProcesses().catch((error) => error.message);
  assert.match(
    await waitUntil('the router has exited', getFinding),
    /^node exited: router-0: SIGSEGV, peak memory [1-9].*\nfatal signal SIGSEGV in thread/s,
  );
});
