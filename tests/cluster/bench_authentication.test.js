// `waybill bench` takes TLS and SCRAM settings from its URI.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startBench } from '../harness/bench.js';
import { startCluster } from '../harness/cluster.js';

let cluster;
before(async () => (cluster = await startCluster({ isSecure: true })));
after(() => cluster?.destroy());

function runBench(uri) {
  const flags = { documents: 1000, ranges: 4, connections: 4, duration: 1, mix: 'depot' };
  return startBench(flags, { env: { WAYBILL_URI: uri } }).result;
}

test('runs the workload with the right password', async () => {
  const { exitCode, stderr, report } = await runBench(cluster.uri);
  assert.equal(exitCode, 0, stderr);
  assert.equal(report.totals.errors, 0, stderr);
  assert.ok(report.totals.operations > 0);
});

test('reports a wrong password', async () => {
  const uri = new URL(cluster.getRouterUri(0));
  uri.password = 'wrong';
  await assert.rejects(runBench(uri.href), /code 2[^]*AuthenticationFailed/);
});
