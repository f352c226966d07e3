// A shard that answers nothing must not occupy a driver's whole connection pool.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection, listRanges } from '../harness/sharding.js';

test('another shard is served while a paused shard has more writes than the pool', async (t) => {
  const poolSize = 100;
  const settings = { request_timeout_ms: 600_000 };
  const cluster = await startCluster({ shards: 2, routers: 1, settings });
  t.after(() => cluster.destroy());
  const client = await cluster.connect({ maxPoolSize: poolSize, waitQueueTimeoutMS: 30_000 });
  const shipments = await createShardedCollection(client, 'ravelo.shipments', { _id: 1 }, [
    { _id: 0 },
  ]);
  await shipments.insertMany([{ _id: -1, scans: [] }, { _id: 1 }]);
  const [{ shard }] = await listRanges(client, 'ravelo.shipments');
  const members = await cluster.getMembers(shard);

  members.forEach((member) => cluster.pauseNode(member));
  const writes = Promise.allSettled(
    Array.from({ length: 2 * poolSize }, (_, scan) =>
      shipments.updateOne({ _id: -1 }, { $push: { scans: scan } }),
    ),
  );
  try {
    // This read queues behind the writes, so it gets a connection only after refusals.
    await new Promise((resolve) => setImmediate(resolve));
    assert.deepEqual(await shipments.findOne({ _id: 1 }), { _id: 1 });
  } finally {
    members.forEach((member) => cluster.resumeNode(member));
  }

  const outcomes = await writes;
  const { scans } = await shipments.findOne({ _id: -1 });
  assert.equal(new Set(scans).size, scans.length, 'a write was applied twice');
  for (const [scan, outcome] of outcomes.entries()) {
    if (outcome.status === 'fulfilled') assert.ok(scans.includes(scan), `scan ${scan} was lost`);
    else assert.ok([262, 462].includes(outcome.reason.code), outcome.reason.message);
  }
});

test('another collection is served while more writes than the pool wait behind a drop', async (t) => {
  const poolSize = 100;
  const settings = { request_timeout_ms: 600_000 };
  const cluster = await startCluster({ shards: 2, routers: 1, settings });
  t.after(() => cluster.destroy());
  const client = await cluster.connect({ maxPoolSize: poolSize, waitQueueTimeoutMS: 30_000 });
  const operator = await cluster.connect();
  const [dropped, shipments] = await Promise.all(
    ['ravelo.dropped', 'ravelo.shipments'].map((namespace) =>
      createShardedCollection(client, namespace, { _id: 1 }, [{ _id: 0 }]),
    ),
  );
  await shipments.insertMany([{ _id: -1 }, { _id: 1 }]);
  const [{ shard: pausedShard }] = await listRanges(client, dropped.namespace);
  const [{ shard: firstShard }] = await listRanges(client, shipments.namespace);
  const servedId = firstShard === pausedShard ? 1 : -1;
  const members = await cluster.getMembers(pausedShard);

  members.forEach((member) => cluster.pauseNode(member));
  const drop = operator.db('ravelo').collection('dropped').drop();
  let inserts;
  try {
    await waitUntil('the running shard has its tombstone', () =>
      dropped.findOne({ _id: 1 }, { maxTimeMS: 500 }).then(
        () => false,
        ({ message }) => message.includes('refreshing the routing table'),
      ),
    );
    // None of these keys belongs to the paused shard.
    inserts = Promise.allSettled(
      Array.from({ length: 2 * poolSize }, (_, index) => dropped.insertOne({ _id: 1 + index })),
    );
    await new Promise((resolve) => setImmediate(resolve));
    const found = await shipments.findOne({ _id: servedId });
    assert.deepEqual(found, { _id: servedId });
  } finally {
    members.forEach((member) => cluster.resumeNode(member));
    await drop;
  }

  const outcomes = await inserts;
  const storedIds = await dropped.distinct('_id');
  for (const [index, outcome] of outcomes.entries()) {
    assert.equal(storedIds.includes(1 + index), outcome.status === 'fulfilled');
    if (outcome.status === 'rejected') assert.equal(outcome.reason.code, 462);
  }
});
