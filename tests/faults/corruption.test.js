// Damaged table files and value files neither spread nor make a member discard its data.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { existsSync } from 'node:fs';
import { readFile, rm, stat, truncate } from 'node:fs/promises';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { assertCriticalAlerts } from '../harness/alerts.js';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../harness/process.js';
import {
  findLargestTable,
  invertByte,
  invertStoredBytes,
  listTables,
} from '../harness/table_files.js';

const documentCount = 2000;
const logWindowBytes = 8 << 20;
const suffixes = ['.sst', '.values'];

const waitUntilApplied = (cluster) =>
  waitUntil('every member has applied the documents', async () => {
    const members = await cluster.getMembers('shard0');
    return new Set(members.map((member) => member.applied_index)).size === 1;
  });

/**
 * Starts one shard whose members have all documents in files.
 * `damageFiles` runs while the members are stopped, so that no cache holds the intact bytes.
 */
async function startLoadedCluster(context, { settings, damageFiles } = {}) {
  const cluster = await startCluster({
    shards: 1,
    routers: 1,
    // A stopping member gives up its last write-back at the shutdown timeout.
    settings: {
      cache_bytes: '1GiB',
      log_window_bytes: logWindowBytes,
      shutdown_timeout_ms: 10_000,
      ...settings,
    },
  });
  context.after(() => cluster.destroy());
  const database = (await cluster.connect()).db('test');
  const parcels = database.collection('parcels');
  const labels = Array.from({ length: documentCount }, () => randomBytes(2000));
  await parcels.insertMany(labels.map((label, _id) => ({ _id, label })));
  await waitUntilApplied(cluster);
  const members = await cluster.getMembers('shard0');
  await cluster.runCommand('stop');
  await damageFiles?.(members, labels);
  await cluster.start();
  if (!damageFiles) await cluster.waitUntilHealthy();
  return { cluster, database, parcels, members };
}

/** A compaction would replace a damaged block with the intact one from its cache. */
async function waitUntilCompacted(member) {
  const listTables = async () =>
    JSON.stringify(await Promise.all(suffixes.map((suffix) => findLargestTable(member, suffix))));
  await waitUntil('no compaction runs', async () => {
    const tables = await listTables();
    await sleep(2000);
    return tables === (await listTables());
  });
}

const countByScan = async (parcels) => (await parcels.find().toArray()).length;

const compareMembers = (cluster) =>
  runProcess(waybillBinary, ['compare-members', '--directory', cluster.directory]);

const waitForRepair = (cluster, member) =>
  waitUntil(`${member.name} is repaired`, () =>
    cluster.sumMetric([member], 'waybill_snapshot_rebuilds_total'),
  );

async function assertIntact(cluster, parcels) {
  await cluster.waitUntilHealthy();
  assert.equal(await countByScan(parcels), documentCount);
  await compareMembers(cluster);
}

for (const suffix of suffixes) {
  // The documents are in the damaged kind of file.
  const settings = suffix === '.sst' ? { min_file_value_bytes: '1MiB' } : {};

  test(`followers that rebuild do not copy a damaged byte of a ${suffix} file`, async (context) => {
    const { cluster, database, parcels } = await startLoadedCluster(context, { settings });
    const primary = await cluster.waitForPrimary('shard0');
    let damagedFile;
    for (const follower of await cluster.getMembers('shard0')) {
      if (follower.name === primary.name) continue;
      await cluster.killNodes(follower);
      // The follower falls off the log.
      for (let count = 0; count < 16; count++) {
        const padding = randomBytes(logWindowBytes / 8);
        await database.collection('padding').replaceOne({ _id: 0 }, { padding }, { upsert: true });
      }
      if (!damagedFile) {
        await waitUntilCompacted(primary);
        damagedFile = await invertByte(primary, 0.5, suffix);
      }
      await cluster.startNode(follower);
      await waitForRepair(cluster, follower);
      await cluster.waitUntilHealthy();
    }
    // A repair deletes the file, and so does a compaction that has the intact block in its cache.
    await waitUntil('the damaged file is gone', () => !existsSync(damagedFile));
    await assertIntact(cluster, parcels);
  });

  test(`reads succeed and two members with a damaged ${suffix} file are repaired`, async (context) => {
    const { cluster, parcels, members } = await startLoadedCluster(context, {
      settings,
      damageFiles: (members) =>
        Promise.all(members.slice(0, 2).map((member) => invertByte(member, 0.5, suffix))),
    });
    const ids = Array.from({ length: documentCount }, (_, id) => id);
    assert.equal((await parcels.find({ _id: { $in: ids } }).toArray()).length, documentCount);
    // Each member reads every block for this.
    await compareMembers(cluster).catch(() => {});
    for (const member of members.slice(0, 2)) await waitForRepair(cluster, member);
    await assertIntact(cluster, parcels);
  });

  test(`the scrub repairs damage in a ${suffix} file that nothing reads`, async (context) => {
    const { cluster, parcels } = await startLoadedCluster(context, {
      settings: { scrub_interval_ms: 500 },
    });
    const follower = (await cluster.getMembers('shard0')).find(({ state }) => state === 'follower');
    await waitUntilCompacted(follower);
    await invertByte(follower, 0.5, suffix);
    await waitForRepair(cluster, follower);
    await assertIntact(cluster, parcels);
  });
}

for (const [cause, damageFile] of Object.entries({
  'a damaged footer of a table file': (member) => invertByte(member, 1, '.sst'),
  'a missing value file': async (member) => rm((await findLargestTable(member, '.values')).file),
})) {
  test(`a member that starts with ${cause} is repaired`, async (context) => {
    const { cluster, parcels } = await startLoadedCluster(context);
    const [member] = await cluster.getMembers('shard0');
    await cluster.killNodes(member);
    await damageFile(member);
    await cluster.startNode(member);
    await waitForRepair(cluster, member);
    await assertIntact(cluster, parcels);
  });
}

test('members that start with different truncated value files repair one another', async (context) => {
  const { cluster, parcels, members } = await startLoadedCluster(context);
  const labels = members.map(() => randomBytes(2000));
  for (const [index, label] of labels.entries()) {
    await parcels.insertOne({ _id: -1 - index, label });
    await waitUntilApplied(cluster);
    // The stop's write-back gives the document a value file without the other two.
    await cluster.runCommand('stop');
    if (index === labels.length - 1) break;
    await cluster.start();
    await cluster.waitUntilHealthy();
  }
  for (const [index, member] of members.entries()) {
    const files = (await listTables(member)).filter((file) => file.endsWith('.values'));
    const contents = await Promise.all(files.map((file) => readFile(file)));
    const bytes = labels[index].subarray(1000, 1016);
    await truncate(files[contents.findIndex((content) => content.includes(bytes))], 100);
  }
  await cluster.start();
  for (const member of members) await waitForRepair(cluster, member);
  await cluster.waitUntilHealthy();
  assert.equal(await countByScan(parcels), documentCount + labels.length);
  await compareMembers(cluster);
});

test('if every copy is damaged, only requests that touch the damage fail', async (context) => {
  let files = [];
  const { cluster, parcels, members } = await startLoadedCluster(context, {
    // The same document on each member: a scan can pass different ones by changing the primary.
    damageFiles: async (members, labels) => {
      const bytes = labels[documentCount / 2].subarray(1000, 1016);
      files = (await Promise.all(members.map((member) => invertStoredBytes(member, bytes)))).flat();
    },
  });
  await assert.rejects(countByScan(parcels), { code: 96, message: /test.parcels is damaged/ });
  await waitUntil(
    'every member reports damage',
    async () => (await cluster.sumMetric(members, 'waybill_member_damaged')) === 3,
  );
  await assertCriticalAlerts(cluster, ['WaybillDataDamaged']);
  await assert.rejects(cluster.runCommand('status'), /has damaged data/);
  await cluster.killNodes(...(await cluster.getMembers('shard0')));
  await cluster.start();

  assert.equal((await parcels.findOne({ _id: 0 }))._id, 0);
  await parcels.insertOne({ _id: -1 });
  await assert.rejects(compareMembers(cluster), /damaged/);
  const table = await cluster.runCommand('status').catch((error) => error.message);
  for (const { name } of members)
    assert.match(table, RegExp(`${name} .*damaged data: .*checksum mismatch`));
  await Promise.all(files.map((file) => stat(file)));
});
