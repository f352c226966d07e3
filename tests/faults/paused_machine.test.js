// A member whose process and clocks stop, as in a paused virtual machine, serves no stale read.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { startCluster } from '../harness/cluster.js';
import { makeFreezable } from '../harness/frozen_clocks.js';

async function connectCollection(cluster, router) {
  const client = await cluster.connect({ router, retryReads: false });
  return client.db('test').collection('parcels');
}

test('a deposed primary whose clocks stopped serves no stale read', async (context) => {
  const cluster = await startCluster({ shards: 1, settings: { election_timeout_ms: 1000 } });
  context.after(() => cluster.destroy());
  const [member] = await cluster.getMembers('shard0');
  const freeze = await makeFreezable(cluster, member);
  await cluster.makePrimary(member);
  const [writer, reader] = await Promise.all([0, 1].map((id) => connectCollection(cluster, id)));
  const listOthers = async () =>
    (await cluster.getMembers('shard0')).filter(({ name }) => name !== member.name);
  const followers = await listOthers();
  await writer.insertOne({ _id: 1, status: 'old' });
  assert.equal((await reader.findOne({ _id: 1 })).status, 'old');

  const resume = freeze();
  // The successor has no connection to the paused member, which therefore sees the read first.
  await cluster.killNodes(...followers);
  await Promise.all(followers.map((node) => cluster.startNode(node)));
  await writer.updateOne({ _id: 1 }, { $set: { status: 'new' } });
  const others = await listOthers();
  for (const node of others) cluster.pauseNode(node);
  const read = reader.findOne({ _id: 1 });
  await sleep(50);
  await resume();
  await sleep(200);
  for (const node of others) cluster.resumeNode(node);
  assert.equal((await read).status, 'new');
});

test('a follower whose clocks stopped refuses a read past the lag bound', async (context) => {
  const settings = { max_follower_lag_ms: 1000, election_timeout_ms: 400 };
  const cluster = await startCluster({ shards: 1, routers: 1, settings });
  context.after(() => cluster.destroy());
  const primary = await cluster.waitForPrimary('shard0');
  const [member, other] = (await cluster.getMembers('shard0')).filter(
    ({ name }) => name !== primary.name,
  );
  const freeze = await makeFreezable(cluster, member);
  const parcels = await connectCollection(cluster, 0);
  const readFollower = () =>
    parcels.findOne({ _id: 1 }, { readPreference: 'secondary', maxTimeMS: 2000 });
  await parcels.insertOne({ _id: 1, count: 0 });
  for (let index = 0; index < 4; index++) await readFollower();

  const resume = freeze();
  // More batches than the paused member's socket receives.
  for (let index = 0; index < 100; index++) {
    await parcels.updateOne({ _id: 1 }, { $inc: { count: 1 } });
  }
  await sleep(3000);
  await parcels.insertOne({ _id: 2 });
  await cluster.killNodes(primary, other);
  await resume();
  await assert.rejects(readFollower());
});
