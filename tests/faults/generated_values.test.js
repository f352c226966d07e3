// Values that a router generates, and writes whose document could land on any shard.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Long, ObjectId, Timestamp } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

let cluster;
let clients;

before(async () => {
  cluster = await startCluster();
  clients = await Promise.all([0, 1].map((router) => cluster.connect({ router })));
});
after(() => cluster?.destroy());

/** Runs `command` with one session and txnNumber through each router, calling `between` once. */
async function runOnBothRouters(command, between = async () => {}) {
  const sessions = clients.map((client) => client.startSession());
  Object.assign(sessions[1].id, sessions[0].id);
  const run = (router) =>
    clients[router]
      .db('ravelo')
      .command({ ...command, txnNumber: Long.fromNumber(1) }, { session: sessions[router] });
  const first = await run(0);
  await between();
  return [first, await run(1)];
}

// More than the results that a session's high-water mark holds itself.
const documentCount = 1100;
const makeDocuments = (makeDocument) =>
  Array.from({ length: documentCount }, (_, index) => makeDocument(index));
const emptyTimestamp = new Timestamp({ t: 0, i: 0 });

test('a retried insert with Timestamp(0, 0) in a hashed shard key is stored once', async () => {
  const scans = await createShardedCollection(clients[0], 'ravelo.times', { time: 'hashed' });
  const documents = makeDocuments((index) => ({ _id: index, time: emptyTimestamp }));
  for (const reply of await runOnBothRouters({ insert: 'times', documents })) {
    assert.equal(reply.n, documentCount);
  }
  assert.equal((await scans.find().toArray()).length, documentCount);
  const times = await scans.distinct('time');
  assert.equal(times.length, documentCount);
  assert.ok(times.every((time) => time.t > 0));
});

test('a replacement stores the current time for Timestamp(0, 0)', async () => {
  const scans = clients[0].db('ravelo').collection('replaced');
  await scans.replaceOne({ _id: 1 }, { time: emptyTimestamp }, { upsert: true });
  assert.ok((await scans.findOne()).time.t > 0);
});

for (const type of ['hashed', 1]) {
  test(`a generated _id has the real time and is stored once under {_id: ${type}}`, async () => {
    const name = `ids_${type}`;
    const firstSecond = Math.floor(Date.now() / 1000);
    const middles = type === 1 ? [{ _id: ObjectId.createFromTime(firstSecond) }] : [];
    const scans = await createShardedCollection(
      clients[0],
      `ravelo.${name}`,
      { _id: type },
      middles,
    );
    const documents = makeDocuments((index) => ({ index }));
    for (const reply of await runOnBothRouters({ insert: name, documents })) {
      assert.equal(reply.n, documentCount);
    }
    const stored = await scans.find().toArray();
    assert.equal(stored.length, documentCount);
    for (const { _id } of stored) {
      const time = _id.getTimestamp().getTime();
      assert.ok(firstSecond * 1000 <= time && time <= Date.now(), `${_id} has the time ${time}`);
    }
  });
}

test('concurrent upserts without the shard key are refused and store nothing', async () => {
  const scans = await createShardedCollection(clients[0], 'ravelo.upserts', { _id: 'hashed' });
  const update = { $setOnInsert: { weight: 1 } };
  for (const method of ['updateOne', 'updateMany', 'findOneAndUpdate']) {
    const runUpsert = (client) =>
      client.db('ravelo').collection('upserts')[method]({ scanId: 1 }, update, { upsert: true });
    await Promise.all(clients.map((client) => assert.rejects(runUpsert(client), { code: 61 })));
  }
  assert.equal(await scans.countDocuments(), 0);
});

test('an upsert that ran before shardCollection is answered from its record', async () => {
  const updates = [{ q: { scanId: 1 }, u: { $inc: { count: 1 } }, upsert: true }];
  let scans;
  const [first, retry] = await runOnBothRouters({ update: 'late', updates }, async () => {
    scans = await createShardedCollection(clients[0], 'ravelo.late', { _id: 'hashed' });
  });
  assert.deepEqual(retry.upserted, first.upserted);
  assert.deepEqual(await scans.find().toArray(), [
    { _id: first.upserted[0]._id, scanId: 1, count: 1 },
  ]);
});

test('concurrent upserts that scan an unsharded collection store one document', async () => {
  const scans = clients[0].db('ravelo').collection('unsharded');
  // The scan takes several batches, and a generated _id sorts before these.
  await scans.insertMany(Array.from({ length: 50_000 }, (_, index) => ({ _id: new Date(index) })));
  for (let scanId = 0; scanId < 10; ++scanId) {
    const runUpsert = (client) =>
      client
        .db('ravelo')
        .collection('unsharded')
        .updateOne({ scanId }, { $setOnInsert: { weight: 1 } }, { upsert: true });
    await Promise.all([...clients, ...clients].map(runUpsert));
    assert.equal(await scans.countDocuments({ scanId }), 1);
  }
});
