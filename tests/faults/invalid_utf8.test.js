// A stored error message that is not UTF-8 must not make its session's record unreadable.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';

let cluster;

before(async () => {
  cluster = await startCluster({ settings: { request_timeout_ms: 3000 } });
});
after(() => cluster?.destroy());

test('a collection works after an update fails on a multi-byte format character', async () => {
  const client = await cluster.connect();
  const scans = await createShardedCollection(client, 'ravelo.scans', { _id: 1 });
  await scans.insertOne({ _id: 1, time: new Date() });
  const session = client.startSession();
  const update = [{ $set: { day: { $dateToString: { date: '$time', format: '%Y%年' } } } }];
  const error = await scans.updateOne({ _id: 1 }, update, { session }).catch((caught) => caught);
  assert.equal(error.code, 18536);

  const { modifiedCount } = await scans.updateOne({ _id: 1 }, { $set: { day: 1 } }, { session });
  assert.equal(modifiedCount, 1);
  const [range] = await listRanges(client, 'ravelo.scans');
  await moveRange(client, 'ravelo.scans', range, 'shard1');
  assert.equal(await scans.drop(), true);
  assert.match(error.message, /%年/);
});
