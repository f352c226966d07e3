// A router that was paused during a routing change sends its next write to the right place.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import {
  createShardedCollection,
  listRanges,
  listShardNames,
  moveRange,
} from '../harness/sharding.js';

let cluster;
let client;
before(async () => {
  cluster = await startCluster({ shards: 2, routers: 3 });
  client = await cluster.connect({ router: 0 });
});
after(() => cluster?.destroy());

async function runWhilePaused(nodes, action) {
  nodes.forEach((node) => cluster.pauseNode(node));
  try {
    return await action();
  } finally {
    nodes.forEach((node) => cluster.resumeNode(node));
  }
}

async function connectCollection(router, name) {
  return (await cluster.connect({ router })).db('ravelo').collection(name);
}

test('a router paused across a move writes to the new owner', async () => {
  const shipments = await createShardedCollection(client, 'ravelo.moved', { _id: 1 }, [
    { _id: 10 },
  ]);
  const staleShipments = await connectCollection(1, 'moved');
  await staleShipments.insertOne({ _id: 1, scan_count: 0 });
  const [range, { shard: recipient }] = await listRanges(client, 'ravelo.moved');
  await runWhilePaused([await cluster.getRouter(1)], async () => {
    await moveRange(client, 'ravelo.moved', range, recipient);
    await shipments.updateOne({ _id: 1 }, { $inc: { scan_count: 1 } });
  });

  const donorMembers = await cluster.getMembers(range.shard);
  const countRejections = () =>
    cluster.sumMetric(donorMembers, 'waybill_stale_routing_rejections_total');
  const rejectionCount = await countRejections();
  await staleShipments.updateOne({ _id: 1 }, { $inc: { scan_count: 1 } });
  assert.ok((await countRejections()) > rejectionCount, 'the router had no stale map');

  // With the donor paused, only the recipient can answer.
  const shipment = await runWhilePaused(donorMembers, () => shipments.findOne({ _id: 1 }));
  assert.deepEqual(shipment, { _id: 1, scan_count: 2 });
});

for (const recreatesOnSameShard of [true, false]) {
  const owner = recreatesOnSameShard ? 'the same shard' : 'another shard';
  test(`a router paused across a drop and a recreate on ${owner} writes to the successor`, async () => {
    await cluster.waitUntilHealthy();
    const name = `recreated_${recreatesOnSameShard}`;
    const namespace = `ravelo.${name}`;
    const shipments = await createShardedCollection(client, namespace, { _id: 1 });
    const staleShipments = await connectCollection(2, name);
    await staleShipments.insertMany([{ _id: 1, is_old: true }, { _id: 2 }]);
    await runWhilePaused([await cluster.getRouter(2)], async () => {
      await shipments.drop();
      await createShardedCollection(client, namespace, { _id: 1 });
      if (recreatesOnSameShard) return;
      const [range] = await listRanges(client, namespace);
      await moveRange(client, namespace, range, (await listShardNames(client))[1]);
    });

    // In the dropped incarnation, this key is a duplicate.
    await staleShipments.insertOne({ _id: 1, is_old: false });
    for (const collection of [shipments, staleShipments]) {
      assert.deepEqual(await collection.find().toArray(), [{ _id: 1, is_old: false }]);
    }
  });
}
