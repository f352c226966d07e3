// Another program takes every free byte of running members' disks.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { test } from 'node:test';
import { assertCriticalAlerts } from '../harness/alerts.js';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../harness/sharding.js';
import { canMount, DiskFiller, mountSmallDisks } from '../harness/small_disks.js';

const outOfDiskSpace = 14031;
const namespace = 'test.parcels';
const parcelCount = 3000;
const options = { skip: !canMount };

/** Starts two shards. The first has every document; it and the config service have small disks. */
async function prepareCluster(context, diskMib = 256, settings = {}) {
  const cluster = await startCluster({
    routers: 1,
    settings: { cache_bytes: '64MiB', log_window_bytes: '16MiB', ...settings },
  });
  const members = [
    ...(await cluster.getMembers('shard0')),
    ...(await cluster.getMembers('config')),
  ];
  const unmountDisks = await mountSmallDisks(cluster, members, diskMib);
  let filler;
  context.after(async () => {
    filler?.removeFiles();
    await unmountDisks();
    await cluster.destroy();
  });
  const client = await cluster.connect();
  const parcels = await createShardedCollection(client, namespace, { _id: 1 });
  await client.db('admin').command({ split: namespace, middle: { _id: 100 } });
  const ranges = await listRanges(client, namespace);
  assert.deepEqual(new Set(ranges.map(({ shard }) => shard)), new Set(['shard0']));
  await parcels.insertMany(Array.from({ length: parcelCount }, (_, _id) => ({ _id })));
  const labels = client.db('test').collection('labels');
  await labels.insertMany(Array.from({ length: 1536 }, () => ({ label: randomBytes(16_384) })));
  await waitUntil('the ballasts cover the documents', async () => {
    const byteCount = await cluster.sumMetric(members.slice(0, 3), 'waybill_storage_ballast_bytes');
    return byteCount >= (3 * 24) << 20;
  });

  const waitForFullCount = (count) =>
    waitUntil(
      `${count} disks are full`,
      async () => (await cluster.sumMetric(members, 'waybill_storage_disk_full')) === count,
    );
  const fillDisks = async (selected) => {
    filler = new DiskFiller(selected);
    await waitForFullCount(selected.length);
    return filler;
  };
  const expectRecovery = async () => {
    filler.removeFiles();
    await waitForFullCount(0);
    await waitUntil('an insert succeeds', () =>
      parcels.insertOne({ _id: 'last' }).catch((error) => assert.equal(error.code, outOfDiskSpace)),
    );
    await cluster.waitUntilHealthy();
  };
  return { cluster, client, members, parcels, labels, ranges, fillDisks, expectRecovery };
}

async function deleteOneByOne(parcels, firstId, count) {
  for (let _id = firstId; _id < firstId + count; _id++) {
    assert.equal((await parcels.deleteOne({ _id })).deletedCount, 1);
  }
}

test(
  'all full disks: reads, deletes, moves, drops and restarts go on',
  options,
  async (context) => {
    const { cluster, client, members, parcels, labels, ranges, fillDisks, expectRecovery } =
      await prepareCluster(context);
    const pids = await cluster.getPids();
    await fillDisks(members);
    await assert.rejects(parcels.insertOne({ _id: 'new' }), { code: outOfDiskSpace });
    await deleteOneByOne(parcels, 100, 2000);
    await moveRange(client, namespace, ranges[0], 'shard1');
    await labels.drop();
    assert.deepEqual(await cluster.getPids(), pids);

    await cluster.killNodes(...(await cluster.getNodes()).filter(({ role }) => role !== 'router'));
    await cluster.start();
    await deleteOneByOne(parcels, 2100, 100);
    assert.equal(await parcels.countDocuments(), parcelCount - 2100);
    await expectRecovery();
  },
);

test('a drop frees space on disks that have none', options, async (context) => {
  const { cluster, members, labels, fillDisks } = await prepareCluster(context);
  // The documents are then in table files.
  await cluster.runCommand('stop');
  await cluster.start();
  const shardMembers = members.slice(0, 3);
  (await fillDisks(shardMembers)).stopGrowing();
  await labels.drop();
  await waitUntil('the collection has left the disks', async () => {
    const byteCount = await cluster.sumMetric(shardMembers, 'waybill_storage_file_bytes');
    return byteCount > 0 && byteCount < 3 << 20;
  });
});

test("a follower's full disk stops neither it nor the inserts", options, async (context) => {
  const { cluster, members, labels, fillDisks, expectRecovery } = await prepareCluster(
    context,
    512,
  );
  const pids = await cluster.getPids();
  const primary = await cluster.waitForPrimary('shard0');
  const follower = members.find(({ name }) => name !== primary.name);
  await fillDisks([follower]);
  // More than its ballast and its log together.
  for (let count = 0; count < 48; count++) {
    const documents = Array.from({ length: 64 }, () => ({ label: Buffer.alloc(16_384) }));
    await labels.insertMany(documents).catch((error) => {
      // On a loaded host, the follower may have become the primary.
      assert.ok(error.code === outOfDiskSpace && error.message.includes(follower.name), error);
      return cluster.stepDownPrimary('shard0');
    });
  }
  await expectRecovery();
  assert.deepEqual(await cluster.getPids(), pids);
});

/**
 * @param {Awaited<ReturnType<typeof prepareCluster>>} prepared
 * @param {() => Promise<unknown>} update Enlarges no document, so it is not refused early.
 */
async function checkExhaustion({ cluster, members, parcels, fillDisks, expectRecovery }, update) {
  const pids = await cluster.getPids();
  await fillDisks(members.slice(0, 3));
  await waitUntil('no room is left', async () => {
    const error = await update().then(
      () => null,
      (failure) => failure,
    );
    return error?.code === outOfDiskSpace && /has no disk space left/.test(error.message);
  });
  assert.equal(await parcels.countDocuments(), parcelCount);
  await assertCriticalAlerts(cluster, ['WaybillDiskFull', 'WaybillDiskExhausted']);
  await expectRecovery();
  assert.deepEqual(await cluster.getPids(), pids);
}

test('with the ballasts used up, writes get an error and reads go on', options, async (context) => {
  const prepared = await prepareCluster(context, 256, { min_file_value_bytes: '1MiB' });
  await checkExhaustion(prepared, () =>
    prepared.labels.updateMany({}, { $set: { label: randomBytes(16_384) } }, { maxTimeMS: 1000 }),
  );
});

// Garbage collection would free what the updates of the previous test replace.
test('so it is when value files have used them up', options, async (context) => {
  const prepared = await prepareCluster(context);
  const blankCount = 1000;
  const labelBytes = 100_000;
  const blanks = (await prepared.cluster.connect()).db('test').collection('blanks');
  await blanks.insertMany(
    Array.from({ length: blankCount }, (_, _id) => ({ _id, label: Buffer.alloc(labelBytes) })),
  );
  let nextId = 0;
  const replaceBlank = () => ({
    replaceOne: {
      filter: { _id: nextId++ % blankCount },
      replacement: { label: randomBytes(labelBytes) },
    },
  });
  await checkExhaustion(prepared, () =>
    blanks.bulkWrite(Array.from({ length: 20 }, replaceBlank), { maxTimeMS: 1000 }),
  );
});
