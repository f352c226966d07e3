// `waybill bench` takes TLS and SCRAM settings from its URI.
import assert from 'node:assert/strict';
import { mkdtemp, readFile, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startBench } from '../harness/bench.js';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';

let cluster;
let temporaryDirectory;
const getCredentialsPath = (name = '') => path.join(temporaryDirectory, 'credentials', name);

before(async () => {
  temporaryDirectory = await mkdtemp(path.join(os.tmpdir(), 'waybill-credentials-'));
  await runProcess(waybillBinary, ['generate-credentials', '--directory', getCredentialsPath()]);
  cluster = await startCluster({ settings: { credentials_directory: getCredentialsPath() } });
});
after(async () => {
  await cluster?.destroy();
  await rm(temporaryDirectory, { recursive: true, force: true });
});

function runBench(password) {
  const uri = new URL(cluster.getRouterUri(0));
  uri.username = 'root';
  uri.password = password;
  uri.searchParams.set('tlsCAFile', getCredentialsPath('authority.pem'));
  const flags = { documents: 1000, ranges: 4, connections: 4, duration: 1, mix: 'depot' };
  return startBench(flags, { env: { WAYBILL_URI: uri.href } }).result;
}

test('runs the workload with the right password', async () => {
  const password = await readFile(getCredentialsPath('root-password'), 'utf8');
  const { exitCode, stderr, report } = await runBench(password.trim());
  assert.equal(exitCode, 0, stderr);
  assert.equal(report.totals.errors, 0, stderr);
  assert.ok(report.totals.operations > 0);
});

test('reports a wrong password', async () => {
  await assert.rejects(runBench('wrong'), /code 2[^]*AuthenticationFailed/);
});
