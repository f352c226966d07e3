import assert from 'node:assert/strict';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

const writerCount = 16;

test('restarting every node in turn under load gives clients no error', async (context) => {
  const cluster = await startCluster({ shards: 2, routers: 2 });
  context.after(() => cluster.destroy());
  const client = await cluster.connect();
  const counters = await createShardedCollection(client, 'test.counters', { _id: 1 }, [
    { _id: writerCount / 2 },
  ]);
  const pidsBefore = await cluster.getPids();

  let isRestarting = true;
  const runWriter = async (_id) => {
    let count = 0;
    while (isRestarting) {
      await counters.updateOne({ _id }, { $inc: { count: 1 } }, { upsert: true });
      assert.deepEqual(await counters.findOne({ _id }), { _id, count: ++count });
    }
    return count;
  };
  const restartNodes = () => cluster.runCommand('restart').finally(() => (isRestarting = false));
  const results = await Promise.allSettled([
    restartNodes(),
    ...Array.from({ length: writerCount }, (_, index) => runWriter(index)),
  ]);

  assert.deepEqual(
    results.filter(({ status }) => status === 'rejected'),
    [],
  );
  assert.ok(results.slice(1).every(({ value }) => value > 0));
  const pidsAfter = await cluster.getPids();
  assert.equal(pidsAfter.filter((pid) => !pidsBefore.includes(pid)).length, pidsBefore.length);
});
