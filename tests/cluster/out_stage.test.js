import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';

const requestTimeoutMs = 3000;

test('an $out that fails during an outage drops its temporary collection afterwards', async (t) => {
  const settings = { cache_bytes: '64MiB', request_timeout_ms: requestTimeoutMs };
  const cluster = await startCluster({ shards: 2, routers: 1, settings });
  t.after(() => cluster.destroy());
  const client = await cluster.connect();
  const database = client.db('reports');
  const input = await createShardedCollection(client, 'reports.input', { _id: 1 }, [{ _id: 5 }]);
  await input.insertMany([{ _id: 1 }, { _id: 9 }]);
  const hasTemporaryCollection = async () =>
    (await database.listCollections().toArray()).some(({ name }) => name.startsWith('tmp.'));

  const { primary } = await client.db('config').collection('databases').findOne({ _id: 'reports' });
  const nodes = await cluster.getNodes();
  const inputNodes = nodes.filter(({ role, shard }) => role === 'shard' && shard !== primary);
  const configNodes = nodes.filter(({ role }) => role === 'config');
  try {
    for (const { pid } of inputNodes) process.kill(pid, 'SIGSTOP');
    const outcome = assert.rejects(input.aggregate([{ $out: 'copy' }]).toArray(), { code: 262 });
    await waitUntil('the temporary collection exists', hasTemporaryCollection);
    for (const { pid } of configNodes) process.kill(pid, 'SIGSTOP');
    await outcome;
    // The first attempt to drop it must time out.
    await sleep(1.5 * requestTimeoutMs);
  } finally {
    for (const { pid } of [...inputNodes, ...configNodes]) process.kill(pid, 'SIGCONT');
  }
  await waitUntil('it is dropped', async () => !(await hasTemporaryCollection().catch(() => true)));
});
