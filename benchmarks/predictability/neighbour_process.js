// Runs one neighbour for cases/neighbours.js. Each message is a duration; the reply is the result.
import { MongoClient } from 'mongodb';
import { createShardedCollection } from '../../tests/harness/sharding.js';
import { neighbours } from './neighbours.js';

const { name, processIndex, ...cluster } = JSON.parse(process.argv[2]);
const neighbour = /** @type {import('./neighbours.js').Neighbour} */ (
  neighbours.find((candidate) => candidate.name === name)
);
const client = new MongoClient(cluster.uri);
const context = { ...cluster, client, collection: client.db('other').collection('data') };
if (processIndex === 0) {
  const [key, middle] = neighbour.isRanged ? [1, 0] : ['hashed', undefined];
  await createShardedCollection(
    client,
    'other.data',
    { _id: key },
    middle === undefined ? [] : [{ _id: middle }],
  );
  await neighbour.prepare?.(context);
}
const operations = Array.from({ length: neighbour.clientCount }, (_, index) =>
  neighbour.createOperation(context, index),
);

/**
 * Starts operations for `durationMs`, and returns when the last has ended.
 * @param {number} durationMs
 */
async function runOperations(durationMs) {
  const startMs = performance.now();
  let [completedCount, errorCount] = [0, 0];
  const runLoop = async (/** @type {import('./neighbours.js').Operation} */ operation) => {
    while (performance.now() < startMs + durationMs) {
      await operation().then(
        () => completedCount++,
        (error) => errorCount++ || console.error(`${name}: ${error.message}`),
      );
    }
  };
  await Promise.all(operations.map(runLoop));
  return { rate: (1000 * completedCount) / (performance.now() - startMs), errorCount };
}

process.on('message', async (durationMs) =>
  process.send?.(await runOperations(Number(durationMs))),
);
process.on('disconnect', () => process.exit());
process.send?.('ready');
