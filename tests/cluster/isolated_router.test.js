// Drivers must leave a router that reaches no shard, and return to it afterwards.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';

test('a driver leaves a router that reaches no shard, and its write is retried later', async (t) => {
  const cluster = await startCluster({ shards: 1, routers: 1 });
  t.after(() => cluster.destroy());
  const client = await cluster.connect();
  const shipments = client.db('ravelo').collection('shipments');
  await shipments.insertOne({ _id: 1, scanCount: 0 });
  const heartbeatErrors = [];
  client.on('serverHeartbeatFailed', (event) => heartbeatErrors.push(event.failure.message));

  const members = [
    ...(await cluster.getMembers('shard0')),
    ...(await cluster.getMembers('config')),
  ];
  members.forEach((member) => cluster.pauseNode(member));
  const write = shipments.updateOne({ _id: 1 }, { $inc: { scanCount: 1 } });
  try {
    await waitUntil('hello fails', () => heartbeatErrors.length > 0);
  } finally {
    members.forEach((member) => cluster.resumeNode(member));
  }
  assert.match(heartbeatErrors[0], /reaches no shard/);
  assert.equal((await write).modifiedCount, 1);
  assert.deepEqual(await shipments.findOne({ _id: 1 }), { _id: 1, scanCount: 1 });
});
