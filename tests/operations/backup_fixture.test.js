import assert from 'node:assert/strict';
import { readdir, rm } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';
import { listRanges } from '../harness/sharding.js';
import { backupFixtureDirectory, extraCollections, user } from './backup_fixture.js';
import { assertFixtureContent, makeFixtureCluster, unpackDataFixture } from './data_fixture.js';

async function restoreBackup(archive, { directory }, ...argumentList) {
  await runProcess('tar', ['-xf', path.join(backupFixtureDirectory, archive), '-C', directory]);
  const input = path.join(directory, 'backup');
  const command = ['restore', '--input', input, '--directory', directory, ...argumentList];
  return runProcess(waybillBinary, command);
}

async function assertExtraCollections(client) {
  const database = client.db('extras');
  for (const [name, content] of Object.entries(extraCollections)) {
    const { shardKey = { _id: 1 }, middles, documents, indexes } = content;
    const collection = database.collection(name);
    assert.deepEqual(await collection.find().sort(shardKey).toArray(), documents);
    const listedIndexes = await collection.indexes();
    for (const index of indexes) {
      assert.deepEqual(
        listedIndexes.find((listed) => listed.name === index.name),
        { v: 2, ...index },
      );
    }
    if (!middles) continue;
    assert.equal((await listRanges(client, collection.namespace)).length, middles.length + 1);
    for (const document of documents) {
      assert.deepEqual(await collection.find(document).toArray(), [document]);
    }
  }
  await assert.rejects(database.collection('depots').insertOne({ code: 'a' }), { code: 11000 });
}

/** Only a restore, of the cluster or of one shard, may exceed the limit on index entries. */
async function assertOversizedDocument(client, cluster) {
  const { directory } = cluster;
  const manifests = client.db('extras').collection('manifests');
  const { documents, indexes } = extraCollections.manifests;
  const assertIndexed = async () => {
    for (const { name: hint } of indexes) {
      assert.equal(await manifests.countDocuments({ parcels: 999 }, { hint }), 1);
    }
  };
  await assertIndexed();
  await assert.rejects(manifests.createIndex({ depot: 1 }), { code: 146 });

  const backup = path.join(directory, 'new_backup');
  await runProcess(waybillBinary, ['backup', '--directory', directory, '--output', backup]);
  assert.equal((await manifests.deleteMany()).deletedCount, 1);
  await assert.rejects(manifests.insertMany(documents), { code: 146 });
  for (const shard of ['shard0', 'shard1']) {
    const members = await cluster.getMembers(shard);
    await cluster.killNodes(...members);
    await cluster.removeMarkers(...members);
    for (const member of members) await rm(member.data_directory, { recursive: true });
    for (const member of members) await cluster.startNode(member);
    await cluster.runCommand('reset-shard', shard, '--yes');
    const command = ['restore', '--input', backup, '--directory', directory, '--shard', shard];
    await runProcess(waybillBinary, command);
  }
  await assertIndexed();
}

for (const archive of await readdir(backupFixtureDirectory)) {
  test(`restores the backup of ${archive}`, async (context) => {
    const cluster = await startCluster({ routers: 1 });
    context.after(() => cluster.destroy());
    await restoreBackup(archive, cluster);
    const client = await cluster.connect();
    assert.equal((await listRanges(client, 'tracking.shipments')).length, 3);
    await assertFixtureContent(client);
    await assertExtraCollections(client);
    await assertOversizedDocument(client, cluster);
    const userClient = await cluster.connect({ auth: user });
    const { authInfo } = await userClient.db('admin').command({ connectionStatus: 1 });
    assert.deepEqual(authInfo.authenticatedUserRoles, [{ role: 'readAnyDatabase', db: 'admin' }]);
  });

  test(`refills a lost shard of the upgraded cluster from ${archive}`, async (context) => {
    const cluster = await makeFixtureCluster();
    context.after(() => cluster.destroy());
    await unpackDataFixture(archive, cluster);
    for (const index of [0, 1, 2]) {
      await rm(path.join(cluster.directory, `shard1-${index}`), { recursive: true });
    }
    await cluster.start();
    await cluster.runCommand('finalize-upgrade', '--lost-shard', 'shard1');
    await cluster.runCommand('reset-shard', 'shard1', '--yes');
    await restoreBackup(archive, cluster, '--shard', 'shard1', '--assume-same-cluster');
    await assertFixtureContent(await cluster.connect());
  });
}
