// The `waybill cluster` life cycle and the checks of settings and host limits.
import assert from 'node:assert/strict';
import { existsSync } from 'node:fs';
import { chmod, cp, mkdtemp, readdir, readFile, rm, writeFile } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { after, before, describe, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { isProcessRunning, runProcess, startProcess, waybillBinary } from '../harness/process.js';
import { listShardNames } from '../harness/sharding.js';

const runWaybill = (...argumentList) => runProcess(waybillBinary, argumentList);

describe('without a cluster', () => {
  let directory;
  before(async () => (directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-'))));
  after(() => rm(directory, { recursive: true }));

  test('a wrong setting is reported with its name, file and line', async () => {
    const file = path.join(directory, 'node.toml');
    await writeFile(file, 'name = "a"\n\ncache_bytes = "large"\n');
    await assert.rejects(runWaybill('shard', '--settings', file), /node.toml:3: .*'cache_bytes'/);
    await assert.rejects(
      runWaybill('cluster', 'start', '--directory', directory, '--set', 'cache=1'),
      /unknown setting 'cache'/,
    );
    assert.ok(!existsSync(path.join(directory, 'cluster.toml')));
  });

  test('no option or setting takes a URL for a local path', async () => {
    const url = 's3://bucket/monday';
    for (const argumentList of [
      ['backup', '--directory', directory, '--output', url],
      ['backup', '--directory', directory, '--output', '-'],
      ['archive', '--directory', directory, '--output', url],
      ['restore', '--directory', directory, '--input', url],
      ['roll-forward', '--input', directory, '--archive', directory, '--output', url],
      ['cluster', 'start', '--directory', url],
      ['cluster', 'status', '--settings', url],
      ['cluster', 'start', '--directory', directory, '--set', `marker_directory=${url}`],
      ['generate-credentials', '--directory', url],
      ['bench', '--output', url],
      ['bench', '--history', url],
      ['simulate', '--seed', 1, '--history', url],
      ['shard', '--data-directory', url],
      ['router', '--credentials-directory', url],
      ['router', '--pid-file', url],
    ]) {
      await assert.rejects(runWaybill(...argumentList), /expected a path in the local file system/);
    }
  });

  test('a node refuses a private key that other users can read', async () => {
    const credentials = path.join(directory, 'credentials');
    await runWaybill('generate-credentials', '--directory', credentials);
    const checkRouter = () =>
      runWaybill(
        ...['router', '--check', '--name', 'r', '--cluster-id', 'c', '--listen', '0'],
        ...['--config-members', 'c=127.0.0.1:0', '--credentials-directory', credentials],
      );
    await chmod(credentials, 0o755);
    await checkRouter();
    await chmod(path.join(credentials, 'node-key.pem'), 0o644);
    await assert.rejects(checkRouter(), /node-key.pem is secret, but its mode 0644/);
  });

  test('listening beyond loopback requires credentials', async () => {
    const flags = [
      '--check',
      '--name',
      'r',
      '--cluster-id',
      'c',
      '--config-members',
      'c=127.0.0.1:0',
    ];
    await assert.rejects(
      runWaybill('router', ...flags, '--listen', '0.0.0.0:0'),
      /'listen'.*credentials_directory is required/,
    );
    await assert.rejects(
      runWaybill('router', ...flags, '--listen', '0', '--metrics-listen', '0.0.0.0:0'),
      /'metrics_listen'.*credentials_directory is required/,
    );
  });

  test('--check refuses a marker_directory on a disk, and creates none', async () => {
    const checkMember = (markerDirectory) =>
      runWaybill(
        ...['config', '--check', '--name', 'c', '--cluster-id', 'c', '--listen', '127.0.0.1:0'],
        ...['--config-members', 'c=127.0.0.1:0', '--data-directory', directory],
        ...['--set', `marker_directory=${markerDirectory}`],
      );
    for (const markerDirectory of [import.meta.dirname, path.join(import.meta.dirname, 'a/b')]) {
      await assert.rejects(checkMember(markerDirectory), /'marker_directory'.* must be on tmpfs/);
    }
    const missingDirectory = path.join('/dev/shm', path.basename(directory));
    await checkMember(path.join(missingDirectory, 'markers'));
    assert.ok(!existsSync(missingDirectory));
  });

  test('a cluster beyond a limit of the host is refused before any node starts', async () => {
    const start = ['cluster', 'start', '--directory', directory];
    await assert.rejects(
      runProcess('prlimit', ['--nofile=100:100', waybillBinary, ...start, '--shards', 20]),
      /too large for this host[^]*ulimit -Hn\) allows 100/,
    );
    await assert.rejects(runWaybill(...start, '--base-port', 65_530), /highest port is 65535/);
    assert.ok(!existsSync(path.join(directory, 'logs')));
  });

  test('the manual lists every setting', async () => {
    const manual = await readFile(new URL('../../docs/settings.md', import.meta.url), 'utf8');
    const names = (await runWaybill('settings')).match(/^\w+/gm);
    assert.deepEqual(manual.match(/(?<=^\| `)\w+(?=` \|)/gm).sort(), names.sort());
  });
});

describe('with a cluster', () => {
  let cluster;
  let parcels;
  before(async () => {
    cluster = await startCluster({ shards: 1, routers: 2 });
    parcels = (await cluster.connect()).db('test').collection('parcels');
    await parcels.insertOne({ _id: 1 });
  });
  after(() => cluster?.destroy());

  test('status agrees from the directory, a settings file and the URI', async () => {
    const getMembers = async (...target) =>
      JSON.parse(await runWaybill('cluster', 'status', '--json', ...target))
        .nodes.filter((node) => node.role !== 'router')
        .map(({ name, role, shard, port }) => ({ name, role, shard, port }));
    const expected = await getMembers('--directory', cluster.directory);
    assert.equal(expected.length, 6);
    assert.deepEqual(await getMembers('--uri', cluster.uri), expected);
    const settings = path.join(cluster.directory, 'run/router-0.toml');
    assert.deepEqual(await getMembers('--settings', settings), expected);
    assert.match(await cluster.runCommand('status'), /^shard0-\d +shard0 +primary /m);
  });

  test('stop ends paused nodes, and start brings the data back', async () => {
    const nodes = await cluster.getNodes();
    const paused = [nodes[0], nodes.at(-1)];
    paused.forEach(cluster.pauseNode);
    const unreachable = (await cluster.getNodes()).filter(({ state }) => state === 'unreachable');
    assert.deepEqual(
      unreachable.map(({ pid }) => pid),
      paused.map(({ pid }) => pid),
    );
    await cluster.runCommand('stop');
    assert.deepEqual(await cluster.getPids(), []);
    await cluster.start();
    assert.deepEqual(await parcels.findOne(), { _id: 1 });
  });

  test("start-node refuses another member's data, and accepts a missing directory", async () => {
    const [first, second] = await cluster.getMembers('shard0');
    await assert.rejects(cluster.startNode(first), /already running/);
    await cluster.runCommand('stop-node', first.name);
    await cp(`${second.data_directory}/identity`, `${first.data_directory}/identity`);
    await assert.rejects(cluster.startNode(first), /belongs to member shard0-1/);
    await rm(first.data_directory, { recursive: true });
    await cluster.startNode(first);
    await cluster.waitUntilHealthy();
  });

  test('step-down, replace-member and add-shard keep the cluster serving', async () => {
    const primary = await cluster.waitForPrimary('shard0');
    await cluster.runCommand('step-down', 'shard0');
    assert.notEqual((await cluster.waitForPrimary('shard0')).name, primary.name);

    for (const name of [primary.name, 'config-0']) {
      await cluster.killNodes((await cluster.getNodes()).find((node) => node.name === name));
      await cluster.runCommand('replace-member', name);
      await cluster.waitUntilHealthy();
    }
    await cluster.runCommand('add-shard');
    assert.deepEqual(await listShardNames(await cluster.connect()), ['shard0', 'shard1']);
    assert.deepEqual(await parcels.findOne(), { _id: 1 });
  });

  test('force-members rebuilds a shard from one member', async () => {
    const survivor = await cluster.waitForPrimary('shard0');
    const members = await cluster.getMembers('shard0');
    await cluster.killNodes(...members.filter(({ name }) => name !== survivor.name));
    await assert.rejects(cluster.runCommand('can-stop', survivor.name), /shard0/);
    await cluster.runCommand('force-members', 'shard0', '--keep', survivor.name, '--yes');
    await cluster.runCommand('stop');
    await cluster.runCommand('start');
    assert.equal((await cluster.getMembers('shard0')).length, 3);
    assert.deepEqual(await parcels.findOne(), { _id: 1 });
  });

  test('destroy asks first, and deletes only the files of the cluster', async () => {
    const { cluster_id: clusterId } = JSON.parse(await cluster.runCommand('status', '--json'));
    const markers = `/dev/shm/waybill-${process.geteuid()}/${clusterId}`;
    const pids = await cluster.getPids();
    const notes = path.join(cluster.directory, 'notes.txt');
    await writeFile(notes, '');
    const destroy = (input) =>
      startProcess(waybillBinary, ['cluster', 'destroy', '--directory', cluster.directory], {
        input,
      }).result;

    assert.equal((await destroy('n\n')).exitCode, 1);
    assert.ok(pids.every(isProcessRunning) && existsSync(markers));
    assert.equal((await destroy('y\n')).exitCode, 0);
    assert.deepEqual(await readdir(cluster.directory), ['notes.txt']);
    assert.ok(!existsSync(markers));
    // The harness destroys whatever cluster is in the directory.
    await cluster.start();
  });
});
