// Members on small file systems. Mounting them needs root, so the test is skipped without it.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { after, before, describe, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { canMount, DiskFiller, mountSmallDisks } from '../harness/small_disks.js';

const outOfDiskSpace = 14031;

describe('a shard whose disks fill up', { skip: !canMount }, () => {
  let cluster;
  let database;
  let unmountDisks;
  let nextId = 0;

  before(async () => {
    const settings = {
      range_removal_delay_ms: 200,
      log_window_bytes: '16MiB',
      cache_bytes: '64MiB',
    };
    cluster = await startCluster({ shards: 1, routers: 1, settings });
    unmountDisks = await mountSmallDisks(cluster, await cluster.getMembers('shard0'));
    database = (await cluster.connect()).db('test');
  });
  after(async () => {
    await unmountDisks?.();
    await cluster?.destroy();
  });

  const insertMebibyte = (name) =>
    database
      .collection(name)
      .insertMany(
        Array.from({ length: 64 }, () => ({ _id: nextId++, label: randomBytes(16_384) })),
      );

  async function insertUntilRefused(name) {
    const fill = async () => {
      for (let count = 0; count < 300; count++) await insertMebibyte(name);
    };
    await assert.rejects(fill, { code: outOfDiskSpace, message: /MiB free, below its reserve/ });
  }

  const waitUntilInsertsSucceed = () =>
    waitUntil('the disks have room', async () => {
      const members = await cluster.getMembers('shard0');
      if ((await cluster.sumMetric(members, 'waybill_storage_disk_full')) > 0) return false;
      return insertMebibyte('parcels').catch((error) => assert.equal(error.code, outOfDiskSpace));
    });

  async function restartMembers() {
    await cluster.killNodes(...(await cluster.getMembers('shard0')));
    await cluster.start();
    await cluster.waitUntilHealthy();
  }

  test('refuses inserts, restarts, and has room again after a drop', async () => {
    await insertMebibyte('parcels');
    await insertUntilRefused('dropped');
    await restartMembers();
    assert.equal((await database.collection('parcels').findOne({ _id: 0 }))._id, 0);
    await database.collection('dropped').drop();
    const members = await cluster.getMembers('shard0');
    await waitUntil('the collection has left the disks', async () => {
      const byteCount = await cluster.sumMetric(members, 'waybill_storage_file_bytes');
      return byteCount > 0 && byteCount < 24 << 20;
    });
    await waitUntilInsertsSucceed();
  });

  test('has room again after deletes', async () => {
    await insertUntilRefused('deleted');
    const documentCount = await database.collection('deleted').countDocuments();
    assert.ok(documentCount > 0);
    assert.equal((await database.collection('deleted').deleteMany({})).deletedCount, documentCount);
    await waitUntilInsertsSucceed();
  });

  test('restarts, reads and deletes after another file has taken every free byte', async () => {
    await cluster.killNodes(...(await cluster.getMembers('shard0')));
    const filler = new DiskFiller(await cluster.getMembers('shard0'));
    await restartMembers();
    // The restart may delete obsolete files, whose space the filler takes next.
    const members = await cluster.getMembers('shard0');
    await waitUntil(
      'every disk is full',
      async () => (await cluster.sumMetric(members, 'waybill_storage_free_bytes')) < 1 << 20,
    );
    await assert.rejects(insertMebibyte('parcels'), { code: outOfDiskSpace });
    assert.equal((await database.collection('parcels').deleteOne({ _id: 0 })).deletedCount, 1);
    assert.equal((await database.collection('parcels').findOne({ _id: 1 }))._id, 1);
    filler.removeFiles();
    await waitUntilInsertsSucceed();
  });
});
