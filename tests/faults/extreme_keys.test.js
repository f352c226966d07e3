// Cases that tests/hostile found, reduced.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { BSON, MaxKey } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';
import { encodeMessage, openCommandConnection, sendRawMessage } from '../harness/wire.js';
import { encodeValue, RawValue } from '../hostile/encoding.js';

let cluster;
let client;

before(async () => {
  cluster = await startCluster({ routers: 1 });
  client = await cluster.connect();
});
after(() => cluster?.destroy());

const listNumbers = (length) => Array.from({ length }, (_, index) => index);

async function restoreCopy({ namespace, collectionName }) {
  const directory = ['--directory', cluster.directory];
  const backup = path.join(cluster.directory, `backup-${collectionName}`);
  await runProcess(waybillBinary, ['backup', ...directory, '--output', backup]);
  const names = ['--collection', namespace, '--as', `copies.${collectionName}`];
  await runProcess(waybillBinary, ['restore', ...directory, '--input', backup, ...names]);
  return client.db('copies').collection(collectionName);
}

for (const [name, value] of Object.entries({ maxKey: new MaxKey(), regex: /a/ })) {
  test(`a split at the median chooses no ${name}, so that every range can be named`, async () => {
    const collection = await createShardedCollection(client, `test.${name}`, { k: 1 });
    await collection.insertMany([{ k: 1 }, { k: 2 }, { k: value }]);
    await client.db('admin').command({ split: collection.namespace, find: { k: 1 } });
    const ranges = await listRanges(client, collection.namespace);
    assert.deepEqual(
      ranges.map(({ max }) => max.k),
      [2, new MaxKey()],
    );
    await moveRange(client, collection.namespace, ranges[1], 'shard1');
    assert.equal(await collection.countDocuments(), 3);
  });
}

test('statements without the shard key do not conflict with earlier ones of their batch', async () => {
  const collection = await createShardedCollection(client, 'test.keyless', { k: 1 }, [{ k: 0 }]);
  const updates = listNumbers(1500).map((n) => ({ q: { n }, u: { $set: { a: 1 } }, upsert: true }));
  const reply = await client
    .db('test')
    .command({ update: collection.collectionName, updates, ordered: false });
  assert.deepEqual(
    reply.writeErrors.map(({ code }) => code),
    updates.map(() => 61),
  );
});

test('a scan of a multikey index is not quadratic in the length of the arrays', async () => {
  const collection = client.db('test').collection('multikey');
  await collection.createIndex({ list: 1 });
  await collection.insertMany(listNumbers(3).map((_id) => ({ _id, list: listNumbers(100_000) })));
  for (const direction of [1, -1]) {
    const options = {
      hint: { list: 1 },
      sort: { list: direction },
      projection: { _id: 1 },
      maxTimeMS: 60_000,
    };
    const documents = await collection.find({ list: { $gte: 0 } }, options).toArray();
    assert.deepEqual(documents.map(({ _id }) => _id).sort(), [0, 1, 2]);
  }
});

test('a name that is not UTF-8 is refused, so that drivers can still list the catalog', async () => {
  const commands = [
    { create: 'a\udcff', $db: 'test' },
    { insert: 'a', documents: [{}], $db: 'b\udce5\udcb9' },
    { enableSharding: 'c\udc80', $db: 'admin' },
    { shardCollection: 'test.d\udced\udca0\udc80', key: { _id: 1 }, $db: 'admin' },
  ];
  for (const command of commands) {
    const reply = await sendRawMessage(cluster.basePort, encodeMessage(encodeValue(command)));
    assert.equal(BSON.deserialize(reply).code, 73, Object.keys(command)[0]);
  }
  await client.db('test').createCollection('年😀');
  const collections = await client.db('test').listCollections().toArray();
  assert.ok(collections.some(({ name }) => name === '年😀'));
});

test('a restore keeps documents of different shards that have one _id', async () => {
  const collection = await createShardedCollection(client, 'test.twins', { k: 1 }, [
    { k: 0 },
    { k: 1 },
  ]);
  const documents = [-1, 0].flatMap((k) => listNumbers(3).map((_id) => ({ _id, k })));
  await collection.insertMany([...documents, { _id: 3, k: 1, text: 'x'.repeat(100_000) }]);
  // The large document makes the restore give the first two ranges to one shard.
  const copy = await restoreCopy(collection);
  assert.deepEqual(
    await copy
      .find({ k: { $lt: 1 } })
      .sort({ k: 1, _id: 1 })
      .toArray(),
    documents,
  );
  await assert.rejects(copy.insertOne({ _id: 0, k: -2 }), { code: 11000 });
});

for (const [name, options] of Object.entries({
  named: { name: 'by_k' },
  unique: { unique: true },
})) {
  test(`a restore keeps a ${name} index on the shard key that preceded the sharding`, async () => {
    const collection = client.db('test').collection(name);
    await collection.createIndex({ k: 1 }, options);
    await collection.insertOne({ k: 1 });
    await createShardedCollection(client, collection.namespace, { k: 1 });
    const copy = await restoreCopy(collection);
    assert.deepEqual(await copy.indexes(), await collection.indexes());
    assert.deepEqual(await copy.find().toArray(), await collection.find().toArray());
  });
}

test("a pipeline's memory does not grow with the number of its stages", async () => {
  const collection = client.db('test').collection('stages');
  await collection.insertOne({ text: 'x'.repeat(2 ** 21) });
  const runStages = (stage) =>
    collection.aggregate([{ $limit: 1 }, ...Array(300).fill(stage)]).toArray();
  // The text is the key of every stage's group.
  const groups = await runStages({ $group: { _id: { $ifNull: ['$text', '$_id'] } } });
  assert.deepEqual(
    groups.map((group) => group._id.length),
    [2 ** 21],
  );
  assert.equal((await runStages({ $match: { absent: null } })).length, 1);
  await assert.rejects(runStages({ $set: { a: 1 } }), { code: 96 });
  const status = readFileSync(`/proc/${(await cluster.getRouter(0)).pid}/status`, 'utf8');
  assert.ok(Number(/VmHWM:\s+(\d+) kB/.exec(status)[1]) < 2 ** 20, status);
});

test('a batch on one shard may take longer than request_timeout_ms', async (context) => {
  const smallCluster = await startCluster({
    shards: 1,
    routers: 1,
    settings: { request_timeout_ms: 3000 },
  });
  context.after(() => smallCluster.destroy());
  const collection = (await smallCluster.connect({ retryWrites: false }))
    .db('test')
    .collection('slow');
  await collection.insertOne({ _id: 0, n: 0, size: 200_000 });
  const update = [{ $set: { n: { $add: ['$n', 1] }, sum: { $sum: { $range: [0, '$size'] } } } }];
  const runBatch = (count) =>
    collection.bulkWrite(Array(count).fill({ updateOne: { filter: { _id: 0 }, update } }));
  const startMs = performance.now();
  await runBatch(50);
  const count = Math.ceil((50 * 6000) / (performance.now() - startMs));
  assert.equal((await runBatch(count)).modifiedCount, count);
  assert.equal((await collection.findOne()).n, 50 + count);
});

test('a batch of slowly refused inserts may take longer than request_timeout_ms', async (context) => {
  const settings = { request_timeout_ms: 2000, election_timeout_ms: 2000 };
  const smallCluster = await startCluster({ shards: 1, routers: 1, settings });
  context.after(() => smallCluster.destroy());
  const collection = (await smallCluster.connect({ retryWrites: false }))
    .db('test')
    .collection('refused');
  await collection.createIndex({ stops: -1, depot: 1 }, { unique: true });
  const stops = Array.from({ length: 1020 }, (_, index) => new Date(index));
  const documents = Array.from({ length: 100 }, (_, index) => ({
    _id: String(index).padStart(15_880, 'x'),
    stops,
  }));
  const error = await collection.insertMany(documents, { ordered: false }).catch((cause) => cause);
  assert.deepEqual([error.code, error.writeErrors.length], [11000, documents.length - 1]);
});

test('$replaceAll of the empty string splits no character', async () => {
  const collection = client.db('test').collection('text');
  await collection.insertOne({ text: 'é年' });
  const result = { $replaceAll: { input: '$text', find: '', replacement: '-' } };
  const documents = await collection.aggregate([{ $project: { _id: 0, result } }]).toArray();
  assert.deepEqual(documents, [{ result: '-é-年-' }]);
});

test('a change stream looks up a document whose shard key is undefined', async (context) => {
  const collection = await createShardedCollection(client, 'test.lookups', { depot: 1 });
  const documents = [{ _id: 1, depot: new RawValue(6, Buffer.alloc(0)) }];
  const insert = encodeValue({ insert: 'lookups', documents, $db: 'test' });
  await sendRawMessage(cluster.basePort, encodeMessage(insert));
  const stream = collection.watch([], { fullDocument: 'updateLookup', maxAwaitTimeMS: 50 });
  context.after(() => stream.close());
  assert.equal(await stream.tryNext(), null);
  await collection.updateOne({ _id: 1 }, { $set: { status: 'sent' } });
  assert.equal((await stream.next()).fullDocument.status, 'sent');
});

test('the records of a multi-document write with many long keys fit the log', async () => {
  const collection = client.db('test').collection('long_bounds');
  await collection.insertOne({ _id: 'z' });
  // A zero byte takes two bytes of a key, and a hint keeps the router from dividing the list.
  const ids = listNumbers(2200).map((number) => String(number).padEnd(8100, '\0'));
  const deletes = [{ q: { _id: { $in: [...ids, 'z'] } }, limit: 0, hint: { _id: 1 } }];
  const command = encodeValue({ delete: 'long_bounds', deletes, $db: 'test' });
  const reply = await sendRawMessage(cluster.basePort, encodeMessage(command), {
    timeoutMs: 120_000,
  });
  assert.equal(BSON.deserialize(reply).n, 1);
});

test('the error of a write without the shard key is recorded for its retry', async (context) => {
  const collection = await createShardedCollection(client, 'test.hinted', { k: 1 }, [{ k: 0 }]);
  await collection.insertOne({ k: 1, label: 'a' });
  const { socket, runCommand } = await openCommandConnection(cluster.basePort);
  context.after(() => socket.destroy());
  const command = {
    delete: 'hinted',
    deletes: [{ q: { label: 'a' }, limit: 1, hint: 'label_1' }],
    lsid: { id: new BSON.UUID() },
    txnNumber: BSON.Long.ONE,
  };
  assert.equal((await runCommand(command)).writeErrors[0].code, 2);
  await collection.createIndex({ label: 1 });
  assert.equal((await runCommand(command)).writeErrors?.[0].code, 2);
  assert.equal(await collection.countDocuments(), 1);
});
