// Nodes read requests at ticks under an open loop, and at once for a lone client.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startBench } from '../harness/bench.js';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';

let cluster;
before(async () => {
  cluster = await startCluster({ shards: 1, routers: 1 });
});
after(() => cluster?.destroy());

async function countPacedNodes() {
  const nodes = [await cluster.getRouter(0), await cluster.waitForPrimary('shard0')];
  return cluster.sumMetric(nodes, 'waybill_loop_paced');
}

async function runBesideLoad(flags, runChecks) {
  const defaults = { documents: 1000, ranges: 4, threads: 1, duration: 300 };
  const bench = startBench({ uri: cluster.uri, ...defaults, ...flags });
  try {
    await bench.waitUntilRunning();
    await runChecks();
  } finally {
    bench.stop();
  }
  const { exitCode, stderr, report } = await bench.result;
  assert.equal(exitCode, 0, stderr);
  assert.equal(report.totals.errors, 0, stderr);
}

test('an open loop is paced and answered correctly, also by a new primary', () =>
  runBesideLoad({ rate: 2500, connections: 500 }, async () => {
    await waitUntil('both nodes are paced', async () => (await countPacedNodes()) === 2);
    await cluster.stepDownPrimary('shard0');
    await waitUntil('the new primary is paced', async () => (await countPacedNodes()) === 2);
  }));

test('a lone client is not paced', async () => {
  await waitUntil('no node is paced', async () => (await countPacedNodes()) === 0);
  await runBesideLoad({ connections: 1 }, async () => {
    for (const endTime = performance.now() + 3000; performance.now() < endTime;) {
      assert.equal(await countPacedNodes(), 0);
    }
  });
});
