// What an operator is told about a dead shard, certificates, failure domains and wrong settings.
import assert from 'node:assert/strict';
import { readFile, readdir, rm, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { MongoClient } from 'mongodb';
import { assertCriticalAlerts } from '../harness/alerts.js';
import { startCluster } from '../harness/cluster.js';
import { FakeClock } from '../harness/fake_clock.js';
import { reservePorts } from '../harness/ports.js';
import { runProcess, startProcess, waitUntil, waybillBinary } from '../harness/process.js';

const day = 86_400;

async function startTestCluster(context, options) {
  const cluster = await startCluster({ shards: 1, routers: 1, ...options });
  context.after(() => cluster.destroy());
  return cluster;
}

const getSettingsPath = (cluster, name) => path.join(cluster.directory, `run/${name}.toml`);
const runStatus = (...target) =>
  startProcess(waybillBinary, ['cluster', 'status', ...target]).result;

/** Requires that `cluster status` fails with `pattern`, however the cluster is named. */
async function assertCritical(cluster, pattern) {
  for (const target of [
    ['--directory', cluster.directory],
    ['--settings', getSettingsPath(cluster, 'router-0')],
    ['--uri', cluster.uri],
  ]) {
    const { exitCode, stdout, stderr } = await runStatus(...target);
    assert.equal(exitCode, 1);
    assert.match(stdout, /^config-0 /m);
    assert.match(stderr, pattern);
  }
  const { problems } = JSON.parse(await cluster.runCommand('status', '--json'));
  assert.equal(problems[0].severity, 'critical');
  assert.match(problems[0].message, pattern);
}

/** Replaces the cluster's credentials with ones that were generated at another time. */
async function regenerateCredentials(cluster, offsetSeconds) {
  await cluster.runCommand('stop');
  await rm(cluster.getCredentialsPath(), { recursive: true });
  const command = ['generate-credentials', '--directory', cluster.getCredentialsPath()];
  await runProcess(waybillBinary, command, {
    env: new FakeClock(cluster, 'tool', offsetSeconds).env,
  });
}

test('a dead shard, and then an emptied one, fails the status and has a metric', async (context) => {
  const cluster = await startTestCluster(context);
  const members = await cluster.getMembers('shard0');
  await cluster.killNodes(members.find(({ state }) => state === 'follower'));
  assert.match(await cluster.runCommand('status'), /^warning: shard0-\d is unreachable/m);
  await assertCriticalAlerts(cluster, []);

  await cluster.killNodes(...members);
  await assertCritical(cluster, /shard0 has no primary/);
  const { metrics_port } = await cluster.waitForPrimary('config');
  await waitUntil('the config primary reports the shard', async () => {
    const metrics = await (await fetch(`http://127.0.0.1:${metrics_port}/metrics`)).text();
    return metrics.includes('waybill_shard_available{replica_set="shard0"} 0');
  });
  await assertCriticalAlerts(cluster, ['WaybillShardUnavailable']);

  for (const member of members) await rm(member.data_directory, { recursive: true });
  await cluster.removeMarkers(...members);
  for (const member of members) await cluster.startNode(member);
  await cluster.waitForPrimary('shard0');
  await assertCritical(cluster, /shard0 has id=\w+, expected id=/);
});

test('a certificate that expires within 30 days fails the status', async (context) => {
  const cluster = await startTestCluster(context, { isSecure: true });
  await cluster.runCommand('status');
  await assertCriticalAlerts(cluster, []);
  await regenerateCredentials(cluster, -3640 * day);
  await cluster.start();
  await assertCritical(cluster, /a certificate of \S+ expires in 12 days/);
  await assertCriticalAlerts(cluster, ['WaybillCertificateExpiring']);
});

test('a certificate that is not yet valid is named', async (context) => {
  const cluster = await startTestCluster(context, { isSecure: true });
  await regenerateCredentials(cluster, 10 * day);
  await assert.rejects(cluster.start(), /is not yet valid: the period is/);
  const member = startProcess(waybillBinary, [
    'config',
    '--settings',
    getSettingsPath(cluster, 'config-0'),
  ]);
  context.after(() => member.child.kill('SIGKILL'));
  await waitUntil('the member listens', () => member.output.stderr.includes('node_started'));
  assert.match(member.output.stderr, /certificate_invalid.*is not yet valid/);
  assert.match((await runStatus('--directory', cluster.directory)).stdout, /not yet valid/);
});

test('a client without TLS is told to use it', async (context) => {
  const cluster = await startTestCluster(context, { isSecure: true });
  const uri = `mongodb://127.0.0.1:${cluster.basePort}/?serverSelectionTimeoutMS=2000`;
  await assert.rejects(MongoClient.connect(uri), /requires TLS/);
});

test('credential files with CRLF line ends load', async (context) => {
  const cluster = await startTestCluster(context, { isSecure: true });
  const record = await readFile(cluster.getCredentialsPath('root-user'), 'latin1');
  const convertFile = (name, content) =>
    writeFile(cluster.getCredentialsPath(name), content.replaceAll('\n', '\r\n'), 'latin1');
  for (const name of await readdir(cluster.getCredentialsPath())) {
    await convertFile(name, await readFile(cluster.getCredentialsPath(name), 'latin1'));
  }
  // The second form is that of format 1.
  for (const content of [record, Buffer.from(record, 'base64').toString('latin1')]) {
    await convertFile('root-user', content);
    await cluster.runCommand('stop');
    await cluster.start();
    await (await cluster.connect()).db('test').collection('parcels').insertOne({});
  }
});

test('a wrong cluster_id is named', async (context) => {
  const cluster = await startTestCluster(context);
  const file = path.join(cluster.directory, 'wrong.toml');
  const settings = await readFile(getSettingsPath(cluster, 'router-0'), 'utf8');
  await writeFile(file, settings.replace(/^cluster_id = .*$/m, 'cluster_id = "wrong"'));
  const pattern = /config-\d has cluster_id=\w+, but \S+ has cluster_id=wrong/;
  assert.match((await runStatus('--settings', file)).stderr, pattern);
  const backup = ['backup', '--settings', file, '--output', path.join(cluster.directory, 'backup')];
  await assert.rejects(runProcess(waybillBinary, backup), pattern);

  await cluster.runCommand('stop-node', 'router-0');
  const router = startProcess(waybillBinary, ['router', '--settings', file]);
  context.after(() => router.child.kill('SIGKILL'));
  await waitUntil('the router logs the cause', () => pattern.test(router.output.stderr));
});

test('replace-member refuses a second member in one failure domain', async (context) => {
  const cluster = await startTestCluster(context);
  const { basePort, release } = await reservePorts(2);
  const children = [];
  context.after(release);
  context.after(() => children.forEach((child) => child.kill('SIGKILL')));
  const startMember = (name, ...options) => {
    const command = ['shard', '--settings', getSettingsPath(cluster, name), ...options];
    children.push(startProcess(waybillBinary, command).child);
  };
  for (const [index, member] of (await cluster.getMembers('shard0')).entries()) {
    await cluster.killNodes(member);
    startMember(member.name, '--set', `failure_domain=rack${index}`);
    await cluster.waitUntilHealthy();
  }
  startMember(
    'shard0-0',
    ...['--name', 'shard0-3', '--set', 'failure_domain=rack1', '--listen', `127.0.0.1:${basePort}`],
    ...['--metrics-listen', `127.0.0.1:${basePort + 1}`],
    ...['--data-directory', path.join(cluster.directory, 'shard0-3')],
    ...['--pid-file', path.join(cluster.directory, 'shard0-3.pid')],
  );
  await waitUntil('the new member runs', () =>
    fetch(`http://127.0.0.1:${basePort + 1}/health`).catch(() => false),
  );
  const target = ['--settings', getSettingsPath(cluster, 'router-0')];
  const replace = [
    'cluster',
    'replace-member',
    ...target,
    'shard0-0',
    '--with',
    `shard0-3=127.0.0.1:${basePort}`,
  ];
  await assert.rejects(runProcess(waybillBinary, replace), /shard0-3 and shard0-1 .* rack1/);
  await runProcess(waybillBinary, [...replace, '--allow-shared-domain']);
  assert.match((await runStatus(...target)).stdout, /shard0-1 and shard0-3 share .* rack1/);
});
