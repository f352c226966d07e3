// No acknowledged write is lost or doubled when processes are killed under checked load.
// WAYBILL_SOAK_SECONDS=300 runs the long form: a move every 2 s and a kill every 30 s.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { startBench } from '../harness/bench.js';
import { startCluster } from '../harness/cluster.js';
import { listShardNames } from '../harness/sharding.js';

const soakSeconds = Number(process.env.WAYBILL_SOAK_SECONDS ?? 0);
const { killCount, killIntervalMs, ...workload } = soakSeconds
  ? {
      killCount: Math.ceil(soakSeconds / 30),
      killIntervalMs: 30_000,
      documents: 100_000,
      connections: 64,
      'move-interval-ms': 2000,
    }
  : {
      killCount: 3,
      killIntervalMs: 3000,
      documents: 5000,
      connections: 16,
      'move-interval-ms': 300,
    };

let cluster;
before(async () => {
  cluster = await startCluster({ shards: 3, routers: 4 });
});
after(() => cluster?.destroy());

/** Runs `injectFaults` under checked load, and returns the generator's totals. */
async function runUnderLoad(context, injectFaults) {
  const flags = { uri: cluster.uri, threads: 2, duration: 86_400, 'timeout-ms': 120_000 };
  const bench = startBench({ ...flags, ...workload });
  try {
    await bench.waitUntilRunning();
    await injectFaults();
  } finally {
    bench.stop();
  }
  const { exitCode, stderr, report } = await bench.result;
  context.diagnostic(JSON.stringify({ ...report.totals, max_stall_us: report.max_stall_us }));
  assert.equal(exitCode, 0, stderr);
  assert.equal(report.totals.errors, 0, stderr);
  assert.ok(report.latencies.all_writes.count > 0);
  return report.totals;
}

test('shard primaries are killed and restarted while ranges move', async (context) => {
  const shards = await listShardNames(await cluster.connect());
  const totals = await runUnderLoad(context, async () => {
    for (let round = 0; round < killCount; round++) {
      const interval = sleep(killIntervalMs);
      await sleep(killIntervalMs / 2);
      const shard = shards[round % shards.length];
      const primary = await cluster.waitForPrimary(shard);
      await cluster.killNodes(primary);
      await cluster.waitForPrimary(shard);
      await cluster.startNode(primary);
      await cluster.waitUntilHealthy();
      await interval;
    }
  });
  assert.ok(totals.moves > 0);
});

test('every process is killed at once and the cluster is restarted', async (context) => {
  const totals = await runUnderLoad(context, async () => {
    for (let round = 0; round < 2; round++) {
      await sleep(2000);
      await cluster.killNodes(...(await cluster.getNodes()));
      await cluster.start();
      await cluster.waitUntilHealthy();
    }
  });
  assert.ok(totals.retries > 0);
});
