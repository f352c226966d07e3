// The log's history on small file systems. Mounting them needs root, so the test is skipped without it.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { canMount, mountSmallDisks } from '../harness/small_disks.js';

const mebibyte = 1 << 20;

test('the log gives up history before a write is refused', { skip: !canMount }, async (context) => {
  const settings = { log_window_bytes: '10GiB', cache_bytes: '64MiB' };
  const cluster = await startCluster({ shards: 1, routers: 1, settings });
  const members = await cluster.getMembers('shard0');
  const unmountDisks = await mountSmallDisks(cluster, members);
  context.after(async () => {
    await unmountDisks();
    await cluster.destroy();
  });
  const parcels = (await cluster.connect()).db('test').collection('parcels');
  const writeLog = async (mebibyteCount) => {
    for (let count = 0; count < 8 * mebibyteCount; count++) {
      const replacement = { label: randomBytes(mebibyte / 8) };
      await parcels.replaceOne({ _id: 'replaced' }, replacement, { upsert: true });
      // Unlike a replacement, an insert is refused while the disk counts as full.
      if (count % 8 === 0) await parcels.insertOne({});
    }
  };

  await writeLog(60);
  assert.equal(await cluster.sumMetric(members, 'waybill_log_early_trims_total'), 0);
  await writeLog(200);
  assert.ok((await cluster.sumMetric(members, 'waybill_log_early_trims_total')) > 0);
  await waitUntil(
    'the members report their windows',
    async () => (await cluster.sumMetric(members, 'waybill_log_window_seconds')) > 0,
  );
  assert.ok((await cluster.sumMetric(members, 'waybill_member_log_bytes')) > 3 * 60 * mebibyte);
});
