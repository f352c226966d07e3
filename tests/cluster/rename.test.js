// renameCollection, seen through routers whose maps are stale.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { BSON, Long, UUID } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';
import { encodeMessage, sendRawMessage } from '../harness/wire.js';

let cluster, client, staleClient;

const rename = (from, to, options) =>
  client.db('admin').command({ renameCollection: from, to, ...options });

function getCollection(owner, namespace) {
  const [database, name] = namespace.split('.');
  return owner.db(database).collection(name);
}

/** Creates 20 documents on two shards, and loads the map into both routers. */
async function createParcels(namespace, origin) {
  const parcels = await createShardedCollection(client, namespace, { _id: 1 }, [{ _id: 10 }]);
  await parcels.insertMany(Array.from({ length: 20 }, (_, _id) => ({ _id, origin })));
  assert.equal(await getCollection(staleClient, namespace).countDocuments(), 20);
  return parcels;
}

before(async () => {
  cluster = await startCluster();
  [client, staleClient] = [
    await cluster.connect({ router: 0 }),
    await cluster.connect({ router: 1 }),
  ];
});

after(() => cluster?.destroy());

test('moves the documents, ranges and indexes, and frees the old name', async () => {
  const parcels = await createParcels('first.parcels', 'a');
  await parcels.createIndex({ origin: 1 });
  const cursor = getCollection(staleClient, 'first.parcels').find().batchSize(2);
  await cursor.next();
  await rename('first.parcels', 'second.renamed');

  await assert.rejects(cursor.toArray(), { code: 175 });
  assert.equal(await getCollection(staleClient, 'first.parcels').findOne({ _id: 3 }), null);
  await getCollection(staleClient, 'first.parcels').insertOne({ _id: 3, origin: 'new' });
  const ranges = await listRanges(client, 'second.renamed');
  assert.deepEqual(
    ranges.map(({ shard }) => shard),
    ['shard0', 'shard1'],
  );
  await moveRange(client, 'second.renamed', ranges[0], 'shard1');
  await cluster.runCommand('stop');
  await cluster.start();
  [client, staleClient] = [
    await cluster.connect({ router: 0 }),
    await cluster.connect({ router: 1 }),
  ];
  const renamed = getCollection(staleClient, 'second.renamed');
  assert.equal(await renamed.countDocuments({ origin: 'a' }, { hint: { origin: 1 } }), 20);
  assert.equal(await getCollection(client, 'first.parcels').countDocuments(), 1);
});

test('dropTarget replaces a collection that is newer than the source', async () => {
  await createParcels('test.older', 'older');
  await createParcels('test.newer', 'newer');
  await assert.rejects(rename('test.older', 'test.newer'), { code: 48 });
  await rename('test.older', 'test.newer', { dropTarget: true });
  for (const owner of [staleClient, client]) {
    assert.deepEqual(await getCollection(owner, 'test.newer').distinct('origin'), ['older']);
    assert.equal(await getCollection(owner, 'test.older').countDocuments(), 0);
  }
});

test('refuses a missing source and invalid names', async () => {
  await createParcels('test.kept', 'a');
  await assert.rejects(rename('test.absent', 'test.kept', { dropTarget: true }), { code: 26 });
  await assert.rejects(rename('test.kept', 'test.kept', { dropTarget: true }), { code: 20 });
  await assert.rejects(rename('test.kept', 'config.chunks'), { code: 73 });
  await assert.rejects(rename('test.kept', 'no_database'), { code: 73 });
  assert.equal(await getCollection(client, 'test.kept').countDocuments(), 20);
});

test('a write under either name is not applied again by a retry after the rename', async () => {
  await createParcels('test.source', 'source');
  await createParcels('test.target', 'target');
  const writes = ['source', 'target'].map((insert) => ({
    ...{ insert, documents: [{ _id: insert }] },
    ...{ lsid: { id: new UUID() }, txnNumber: Long.ONE, $db: 'test' },
  }));
  const send = async (write) => {
    const message = encodeMessage(BSON.serialize(write));
    const reply = BSON.deserialize(await sendRawMessage(cluster.basePort + 1, message));
    return reply.code ?? reply.writeErrors?.[0].code;
  };
  for (const write of writes) assert.equal(await send(write), undefined);
  await rename('test.source', 'test.target', { dropTarget: true });
  for (const write of writes) assert.equal(await send(write), 175);
  assert.equal(await getCollection(client, 'test.source').countDocuments(), 0);
  assert.equal(await getCollection(client, 'test.target').countDocuments(), 21);
});

test('under writes and failovers, each acknowledged insert is in exactly one collection', async () => {
  const live = await createParcels('load.live', 'a');
  const acknowledged = [];
  let isRunning = true;
  const runWriter = async (writer) => {
    const parcels = getCollection(writer % 2 ? client : staleClient, live.namespace);
    for (let sequence = 0; isRunning; sequence++) {
      const _id = `${writer}-${sequence}`;
      await parcels.insertOne({ _id }).then(
        () => acknowledged.push(_id),
        (error) => assert.equal(error.code, 175, error.message),
      );
    }
  };
  const writers = Promise.all([0, 1, 2, 3].map(runWriter));
  try {
    for (const [index, setName] of ['config', 'shard0', 'shard1', 'config'].entries()) {
      const count = acknowledged.length;
      await waitUntil('the writers make progress', () => acknowledged.length > count + 20);
      const primary = await cluster.waitForPrimary(setName);
      await Promise.all([rename('load.live', `load.archive${index}`), cluster.killNodes(primary)]);
      await cluster.startNode(primary);
      await cluster.waitUntilHealthy();
    }
  } finally {
    isRunning = false;
    await writers;
  }
  const stored = [];
  for (const collection of await client.db('load').collections()) {
    stored.push(...(await collection.distinct('_id')));
  }
  const unique = new Set(stored);
  assert.equal(unique.size, stored.length);
  assert.deepEqual(
    acknowledged.filter((_id) => !unique.has(_id)),
    [],
  );
});

test('change streams report the rename, and those on either name end', async (context) => {
  const parcels = await createParcels('watched.before', 'a');
  const renamed = getCollection(client, 'watched.after');
  const streams = [parcels, renamed, client.db('watched')].map((target) =>
    target.watch([], { maxAwaitTimeMS: 50 }),
  );
  context.after(() => Promise.all(streams.map((stream) => stream.close())));
  for (const stream of streams) assert.equal(await stream.tryNext(), null);
  await rename(parcels.namespace, renamed.namespace);
  await renamed.insertOne({ _id: 100 });

  const followers = [];
  for (const stream of streams) {
    const { operationType, ns, to } = await stream.next();
    assert.deepEqual([operationType, ns.coll, to.coll], ['rename', 'before', 'after']);
    followers.push(await stream.next());
  }
  assert.deepEqual(
    followers.map(({ operationType, ns }) => [operationType, ns?.coll]),
    [
      ['invalidate', undefined],
      ['invalidate', undefined],
      ['insert', 'after'],
    ],
  );
});
