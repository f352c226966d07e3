// One short run of the generator, and proof that each of its checks can fail.
import assert from 'node:assert/strict';
import { appendFile } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { test } from 'node:test';
import { BSON } from 'mongodb';
import { Random } from '../differential/random.js';
import { startCluster } from '../harness/cluster.js';
import { LogRetention } from '../harness/log_retention.js';
import { waitUntil } from '../harness/process.js';
import { compareEvents } from './change_reader.js';
import { checkReply } from './client.js';
import { CollectionWorker, compareReplies } from './collection_worker.js';
import { encodeValue } from './encoding.js';
import { runGenerator } from './generator.js';
import { NodeMonitor } from './node_monitor.js';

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
