// Every answer is right while routers' connections move among a member's I/O threads and members
// fail. With a ThreadSanitizer build as the binary, a data race fails the test too.
import assert from 'node:assert/strict';
import { readFileSync, readdirSync } from 'node:fs';
import path from 'node:path';
import { after, describe, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { startBench } from '../harness/bench.js';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';

/** Returns the primary of shard0, once it has I/O threads and has applied 200 more entries. */
async function waitForBusyPrimary(cluster) {
  const { applied_index: startIndex } = await cluster.waitForPrimary('shard0');
  return waitUntil('the primary serves writes with I/O threads', async () => {
    const primary = await cluster.waitForPrimary('shard0');
    const threadNames = readdirSync(`/proc/${primary.pid}/task`).map((thread) =>
      readFileSync(`/proc/${primary.pid}/task/${thread}/comm`, 'utf8'),
    );
    return primary.applied_index > startIndex + 200 && threadNames.includes('io\n') && primary;
  });
}

const faults = [
  (cluster) => cluster.stepDownPrimary('shard0'),
  async (cluster, primary) => {
    cluster.pauseNode(primary);
    // Longer than the election timeout, so that requests accumulate and their routers give up.
    await sleep(1000);
    cluster.resumeNode(primary);
  },
  async (cluster, primary) => {
    await cluster.killNodes(primary);
    await cluster.startNode(primary);
  },
  async (cluster) => {
    const router = await cluster.getRouter(0);
    await cluster.killNodes(router);
    await cluster.startNode(router);
  },
];

for (const isSecure of [false, true]) {
  describe(isSecure ? 'with TLS' : 'without TLS', () => {
    let cluster;
    after(() => cluster?.destroy());

    test('answers are right through a step-down, a pause, crashes and a shutdown', async () => {
      const settings = {
        ...{ io_thread_count: 3, shuffle_io_connections: true },
        ...{ cache_bytes: '16MiB', log_window_bytes: '32MiB' },
      };
      cluster = await startCluster({ shards: 2, routers: 3, settings, isSecure });
      const bench = startBench({
        ...{ uri: cluster.uri, documents: 1000, ranges: 8, threads: 1, duration: 600 },
        ...{ mix: 'depot', rate: 1000, connections: 48, 'move-interval-ms': 500 },
      });
      try {
        await bench.waitUntilRunning();
        for (const injectFault of faults)
          await injectFault(cluster, await waitForBusyPrimary(cluster));
        await waitForBusyPrimary(cluster);
      } finally {
        bench.stop();
      }
      const { exitCode, stderr, report } = await bench.result;
      assert.equal(exitCode, 0, stderr);
      assert.ok(report.totals.operations > 0, stderr);
      await cluster.waitUntilHealthy();
      await cluster.runCommand('stop');
      const logDirectory = path.join(cluster.directory, 'logs');
      for (const name of readdirSync(logDirectory)) {
        const log = readFileSync(path.join(logDirectory, name), 'utf8');
        assert.doesNotMatch(log, /ThreadSanitizer|fatal_error|fatal signal/, name);
      }
    });
  });
}
