import assert from 'node:assert/strict';
import { writeFile } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { listRanges, moveRange } from '../harness/sharding.js';
import { recordTransactions } from './transaction_workload.js';

const namespace = 'transactions.snapshot';
const operationsPerFault = 250;

const checkHistory = (file) => runProcess(waybillBinary, ['check-history', '--transactions', file]);

test('transactions keep snapshot isolation through crashes and a range move', async (context) => {
  const cluster = await startCluster({
    settings: { cache_bytes: '64MiB' },
  });
  context.after(() => cluster.destroy());
  const clients = await Promise.all([0, 1].map((router) => cluster.connect({ router })));
  await clients[0].db('admin').command({ balancerStop: 1 });

  let startedCount = 0;
  let isFinished = false;
  const waitForOperations = () => {
    const expectedCount = startedCount + operationsPerFault;
    return waitUntil(`${expectedCount} operations have begun`, () => startedCount >= expectedCount);
  };
  const restartNode = async (node) => {
    await cluster.killNodes(node);
    await cluster.startNode(node);
    await cluster.waitUntilHealthy();
    await waitForOperations();
  };
  const injectFaults = async () => {
    await waitForOperations();
    for (const name of ['shard0', 'shard1']) await restartNode(await cluster.waitForPrimary(name));
    await restartNode(await cluster.getRouter(1));
    const [range] = await listRanges(clients[0], namespace);
    const recipient = range.shard === 'shard0' ? 'shard1' : 'shard0';
    // A move fails if a commit in its range takes over a second.
    await waitUntil('the range has moved', () =>
      moveRange(clients[0], namespace, range, recipient).catch((error) => {
        context.diagnostic(`moveRange: ${error.message}`);
      }),
    );
    await waitForOperations();
  };
  const observeProgress = (count) => {
    startedCount = count;
    return isFinished;
  };
  const file = path.join(cluster.directory, 'history.jsonl');
  const [records] = await Promise.all([
    recordTransactions(clients, 'snapshot', observeProgress, file),
    injectFaults().finally(() => (isFinished = true)),
  ]);
  assert.match(await checkHistory(file), / 0 violations/);

  const commits = records.filter(
    ({ outcome, steps }) =>
      outcome === 'completed' && steps.filter((step) => step.append).length > 1,
  );
  assert.ok(commits.length > 20, `only ${commits.length} transactions committed several writes`);
  context.diagnostic(`${commits.length} of ${records.length} operations committed several writes`);
  commits[0].outcome = 'refused';
  await writeFile(
    file,
    records.map((record) => `${JSON.stringify(record)}\n`),
  );
  await assert.rejects(checkHistory(file), /G1a/);
});
