// Change streams through the official driver.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { MongoClient, Timestamp } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';

let cluster;
let client;
before(async () => {
  cluster = await startCluster({ shards: 2, routers: 3 });
  client = await cluster.connect({ router: 2 });
});
after(() => cluster.destroy());

/** Returns a stream that has started, and closes it after the test. */
async function openStream(context, target, pipeline = [], options = {}) {
  const stream = target.watch(pipeline, { maxAwaitTimeMS: 50, ...options });
  context.after(() => stream.close());
  assert.equal(await stream.tryNext(), null);
  return stream;
}

async function readEvents(stream, eventCount) {
  const events = [];
  while (events.length < eventCount) events.push(await stream.next());
  return events;
}

const getTypes = (events) => events.map((event) => event.operationType);

test('reports each kind of write, and ends at a drop', async (context) => {
  const shipments = await createShardedCollection(client, 'kinds.shipments', { depot: 1 }, [
    { depot: 5 },
  ]);
  await shipments.insertOne({ _id: 0, depot: 1 });
  const stream = await openStream(context, shipments);
  const key = { depot: 7, _id: 1 };
  await shipments.insertOne({ ...key, scans: ['a'], note: 'fragile' });
  await shipments.updateOne(key, { $push: { scans: 'b' }, $unset: { note: 1 } });
  await shipments.updateOne(key, { $set: { depot: 7 } });
  await shipments.replaceOne(key, { depot: 7, status: 'returned' });
  await shipments.deleteOne(key);
  await client.db('kinds').collection('other').insertOne({});
  await shipments.drop();

  const events = await readEvents(stream, 6);
  assert.deepEqual(getTypes(events), [
    'insert',
    'update',
    'replace',
    'delete',
    'drop',
    'invalidate',
  ]);
  for (const event of events.slice(0, 4)) assert.deepEqual(event.documentKey, key);
  assert.deepEqual(events[0].ns, { db: 'kinds', coll: 'shipments' });
  assert.deepEqual(events[0].fullDocument, { ...key, scans: ['a'], note: 'fragile' });
  assert.deepEqual(events[1].updateDescription, {
    updatedFields: { 'scans.1': 'b' },
    removedFields: ['note'],
    truncatedArrays: [],
  });
  assert.deepEqual(events[2].fullDocument, { ...key, status: 'returned' });

  await shipments.insertOne({ _id: 2 });
  await assert.rejects(shipments.watch([], { resumeAfter: events[5]._id }).next(), { code: 260 });
  const successor = shipments.watch([], { startAfter: events[5]._id });
  assert.deepEqual((await successor.next()).documentKey, { _id: 2 });
  await successor.close();
  const afterDrop = shipments.watch([], { resumeAfter: events[4]._id });
  assert.deepEqual(await afterDrop.next(), events[5]);
});

test('applies a pipeline after looking up updated documents', async (context) => {
  const shipments = client.db('pipelines').collection('shipments');
  const pipeline = [
    { $match: { 'fullDocument.status': 'delivered' } },
    { $project: { reference: '$fullDocument.reference' } },
  ];
  await shipments.insertMany([
    { _id: 1, reference: 'A' },
    { _id: 2, reference: 'B' },
  ]);
  const stream = await openStream(context, shipments, pipeline, { fullDocument: 'updateLookup' });
  await shipments.updateOne({ _id: 1 }, { $set: { status: 'sorted' } });
  await shipments.updateOne({ _id: 2 }, { $set: { status: 'delivered' } });
  assert.equal((await stream.next()).reference, 'B');

  const withoutId = await openStream(context, shipments, [{ $unset: '_id' }]);
  await shipments.deleteOne({ _id: 1 });
  await assert.rejects(withoutId.next(), { code: 280 });
});

test('carries large documents and small updates of them', async (context) => {
  const shipments = client.db('large').collection('shipments');
  const stream = await openStream(context, shipments);
  for (const size of [20_000, 15_000_000]) {
    const document = { _id: size, photo: 'abcdefghij'.repeat(size / 10) };
    await shipments.insertOne(document);
    await shipments.updateOne({ _id: size }, { $set: { status: 'sorted' } });
    await shipments.replaceOne({ _id: size }, document);
    const [insert, update, replace] = await readEvents(stream, 3);
    assert.deepEqual(insert.fullDocument, document);
    assert.deepEqual(update.updateDescription.updatedFields, { status: 'sorted' });
    assert.deepEqual(replace.fullDocument, document);
  }
});

test('watches a database or the cluster, from an operation time', async (context) => {
  const session = client.startSession();
  context.after(() => session.endSession());
  await client.db('first').collection('a').insertOne({ _id: 0 }, { session });
  await client.db('first').collection('a').insertOne({ _id: 1 }, { session });
  const options = { startAtOperationTime: session.operationTime };
  await client.db('second').collection('a').insertOne({ _id: 2 }, { session });
  await client.db('first').collection('b').insertOne({ _id: 3 }, { session });
  await client.db('first').dropDatabase();

  const databaseEvents = await readEvents(client.db('first').watch([], options), 6);
  assert.deepEqual(getTypes(databaseEvents), [
    'insert',
    'insert',
    'drop',
    'drop',
    'dropDatabase',
    'invalidate',
  ]);
  const clusterStream = client.watch([], options);
  const inserts = await readEvents(clusterStream, 3);
  await clusterStream.close();
  assert.deepEqual(
    inserts.map((event) => event.documentKey._id),
    [1, 2, 3],
  );
});

test('refuses what it does not support', async () => {
  const shipments = client.db('refusals').collection('shipments');
  const open = (pipeline, options) => shipments.watch(pipeline, options).tryNext();
  await assert.rejects(open([{ $sort: { a: 1 } }]), { code: 20 });
  await assert.rejects(open([{ $unknown: 1 }]), { code: 40324 });
  await assert.rejects(open([{ $match: { a: { $unknown: 1 } } }]), { code: 2 });
  await assert.rejects(open([], { resumeAfter: { _data: '8265' } }), { code: 260 });
  await assert.rejects(
    open([], { fullDocumentBeforeChange: 'required' }),
    /fullDocumentBeforeChange/,
  );
  await assert.rejects(open([], { showExpandedEvents: true }), /showExpandedEvents/);
});

test('delivers each write once and in order across moves, a failover and a lost router', async (context) => {
  const namespace = 'faults.shipments';
  const shipments = await createShardedCollection(client, namespace, { _id: 1 }, [{ _id: 4 }]);
  // Only the consumer uses the routers that are killed.
  const consumer = new MongoClient(
    `mongodb://127.0.0.1:${cluster.basePort},127.0.0.1:${cluster.basePort + 1}`,
  );
  const stream = await openStream(context, consumer.db('faults'), [], { batchSize: 50 });
  context.after(() => consumer.close());
  let isWriting = true;
  let writeCount = 0;
  const writer = client.withSession(async (session) => {
    for (; isWriting; writeCount++) {
      const update = { $set: { sequence: writeCount } };
      await shipments.updateOne({ _id: writeCount % 8 }, update, { upsert: true, session });
    }
  });
  let eventCount = 0;
  const readUntil = async (endCount) => {
    for (; eventCount < endCount; eventCount++) {
      const event = await stream.next();
      const { sequence } = event.fullDocument ?? event.updateDescription.updatedFields;
      assert.equal(sequence, eventCount);
    }
  };
  try {
    for (const range of await listRanges(client, namespace)) {
      await moveRange(client, namespace, range, range.shard === 'shard0' ? 'shard1' : 'shard0');
      await readUntil(writeCount);
    }
    await cluster.killNodes(await cluster.waitForPrimary('shard0'));
    await readUntil(writeCount + 100);
    for (const routerIndex of [0, 1]) {
      await cluster.killNodes(await cluster.getRouter(routerIndex));
      await cluster.start();
      await readUntil(writeCount + 100);
      await waitUntil('the driver sees both routers', () =>
        [...consumer.topology.description.servers.values()].every(
          (server) => server.type === 'Mongos',
        ),
      );
    }
  } finally {
    isWriting = false;
    await writer;
  }
  await readUntil(writeCount);
  assert.equal(await stream.tryNext(), null);
});

test('an unread stream holds up no write, and then reports its lost history', async (context) => {
  const small = await startCluster({
    shards: 1,
    routers: 1,
    settings: { log_window_bytes: 8 << 20 },
  });
  context.after(() => small.destroy());
  const shipments = (await small.connect()).db('ravelo').collection('shipments');
  const stream = await openStream(context, shipments);
  await waitUntil('every log is trimmed', async () => {
    await shipments.insertMany(Array.from({ length: 100 }, () => ({ note: 'x'.repeat(50_000) })));
    const oldest = shipments.watch([], { startAtOperationTime: new Timestamp({ t: 1, i: 1 }) });
    return oldest.tryNext().then(
      () => oldest.close(),
      (error) => error.code === 286,
    );
  });
  await assert.rejects(stream.next(), { code: 286 });
});
