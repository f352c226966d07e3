// `waybill cluster replace-member` is repeated after an interruption.
import assert from 'node:assert/strict';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, startProcess, waitUntil, waybillBinary } from '../harness/process.js';

let cluster;
before(async () => (cluster = await startCluster({ shards: 1, routers: 1 })));
after(() => cluster?.destroy());

const listMemberNames = async () => (await cluster.getMembers('shard0')).map(({ name }) => name);

test('a repeated command resumes with the same new member', async () => {
  const parcels = (await cluster.connect()).db('test').collection('parcels');
  await parcels.insertOne({ _id: 1 });
  // Without a majority, the replacement cannot finish before the interruption.
  const [, ...paused] = await cluster.getMembers('shard0');
  paused.forEach(cluster.pauseNode);
  const command = ['cluster', 'replace-member', '--directory', cluster.directory, 'shard0-0'];
  const { child, result } = startProcess(waybillBinary, command);
  const added = await waitUntil('the new member runs', async () =>
    (await cluster.getMembers('shard0')).slice(3).find(({ pid }) => pid > 0),
  );
  child.kill('SIGKILL');
  await result;
  await cluster.killNodes(added);
  paused.forEach(cluster.resumeNode);

  await assert.rejects(cluster.runCommand('replace-member', 'shard0-1'), /shard0-0 .* unfinished/);
  assert.equal((await cluster.runCommand('replace-member', 'shard0-0')).trim(), added.name);
  assert.deepEqual(await listMemberNames(), ['shard0-1', 'shard0-2', added.name]);
  await cluster.waitUntilHealthy();
  assert.deepEqual(await parcels.findOne(), { _id: 1 });
});

test('with --settings, a repeated command succeeds once the old member is removed', async () => {
  const name = (await cluster.runCommand('replace-member', 'shard0-1')).trim();
  const { port } = (await cluster.getMembers('shard0')).find((member) => member.name === name);
  const replaceMember = (replacement) =>
    runProcess(waybillBinary, [
      ...['cluster', 'replace-member', 'shard0-1', '--with', `${replacement}=127.0.0.1:${port}`],
      ...['--settings', path.join(cluster.directory, 'run/router-0.toml')],
    ]);
  await replaceMember(name);
  await assert.rejects(replaceMember('shard0-9'), /no replica set or member 'shard0-1'/);
  assert.equal((await listMemberNames()).length, 3);
});
