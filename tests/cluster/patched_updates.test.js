// Updates of a recently written document are logged as patches.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { listShardNames } from '../harness/sharding.js';

let cluster;
before(async () => {
  cluster = await startCluster({ shards: 1, routers: 1 });
});
after(() => cluster.destroy());

test('scans log few bytes, and streams, followers and a successor see their effects', async () => {
  const noteBytes = 8000;
  const scanCount = 300;
  const client = await cluster.connect();
  const [shard] = await listShardNames(client);
  const shipments = client.db('patches').collection('shipments');
  const shipment = { _id: 1, before: 'b', note: 'n'.repeat(noteBytes), events: [-2, -1], count: 0 };
  await shipments.insertOne(shipment);
  const stream = shipments.watch([], { maxAwaitTimeMS: 50 });
  assert.equal(await stream.tryNext(), null);

  const primary = await cluster.waitForPrimary(shard);
  const readLogBytes = () => cluster.sumMetric([primary], 'waybill_log_written_bytes_total');
  const initialBytes = await readLogBytes();
  const session = client.startSession();
  const scans = Array.from({ length: scanCount }, (_, scan) => ({
    updateOne: {
      filter: { _id: 1 },
      update: { $inc: { count: 1 }, $push: { events: { $each: [scan], $slice: -2 } } },
    },
  }));
  await shipments.bulkWrite(scans, { session });
  const bytesPerScan = ((await readLogBytes()) - initialBytes) / scanCount;
  assert.ok(bytesPerScan < noteBytes / 2, `${bytesPerScan} bytes per scan`);

  for (let scan = 0; scan < scanCount; scan++) {
    const { documentKey, updateDescription } = await stream.next();
    assert.deepEqual(documentKey, { _id: 1 });
    assert.deepEqual(updateDescription.updatedFields, {
      events: [scan - 1, scan],
      count: scan + 1,
    });
  }
  await stream.close();

  const expected = { ...shipment, events: [scanCount - 2, scanCount - 1], count: scanCount };
  assert.deepEqual(await shipments.findOne({}, { session, readPreference: 'secondary' }), expected);
  await cluster.stepDownPrimary(shard);
  assert.deepEqual(await shipments.findOne({}), expected);
});
