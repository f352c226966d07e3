// Nodes that die, pause, stop or depend on something that hangs.
import { closeSync, constants, openSync, rmSync, writeSync } from 'node:fs';
import path from 'node:path';
import { runProcess } from '../../../tests/harness/process.js';
import { createShardedCollection, listRanges, moveRange } from '../../../tests/harness/sharding.js';
import { insertDocuments } from '../data.js';
import { faultNames } from '../process_faults.js';

/** @typedef {import('../trial.js').Trial} Trial */
/** @typedef {import('../trial.js').BenchmarkCase} BenchmarkCase */

/**
 * @param {string} name
 * @param {string} description
 * @param {number} maxStallMs
 * @param {(cluster: Trial['cluster'], primary: import('../../../tests/harness/cluster.js').NodeStatus) => unknown} injectFault
 * @returns {BenchmarkCase}
 */
function makeFailoverCase(name, description, maxStallMs, injectFault) {
  return {
    name,
    description,
    async run(trial) {
      await trial.startMainJob({ connections: 8000 });
      const { primary } = await trial.getMembers();
      await trial.waitUntilSecond(1);
      await injectFault(trial.cluster, primary);
      await trial.waitUntilSecond(3);
      await trial.finishMainJob();
      return trial.getMainFigures({ maxStallMs, allowsElection: true });
    },
  };
}

/**
 * @param {Trial} trial
 * @param {() => unknown} change Called while no node is running.
 */
async function restartCluster({ cluster }, change) {
  await cluster.runCommand('stop');
  await change();
  await cluster.start();
  await cluster.waitUntilHealthy();
}

/**
 * Replaces each node's log with a pipe that nothing reads. Returns the function that fills them.
 * @param {Trial} trial
 */
async function logToPipes(trial) {
  const { directory } = trial.cluster;
  const paths = (await trial.cluster.getNodes()).map(({ name }) =>
    path.join(directory, 'logs', `${name}.log`),
  );
  /** @type {number[]} */
  const pipes = [];
  trial.cleanups.push(() => pipes.forEach((pipe) => closeSync(pipe)));
  await restartCluster(trial, async () => {
    paths.forEach((file) => rmSync(file));
    await runProcess('mkfifo', paths);
    pipes.push(...paths.map((file) => openSync(file, constants.O_RDWR | constants.O_NONBLOCK)));
  });
  return () => {
    for (const pipe of pipes) {
      try {
        for (;;) writeSync(pipe, '\n');
      } catch (error) {
        if (/** @type {NodeJS.ErrnoException} */ (error).code !== 'EAGAIN') throw error;
      }
    }
  };
}

/** @param {Trial} trial */
async function measureRouterShutdown(trial) {
  const client = await trial.cluster.connect({ router: 2, retryWrites: false });
  const collection = client.db('other').collection('slow');
  // Each document takes a few milliseconds, so that the update is long on little data.
  const update = [
    { $set: { sum: { $sum: { $range: [0, '$count'] } }, run: { $add: ['$run', 1] } } },
  ];
  await insertDocuments(collection, 200, (_id) => ({ _id, count: 50_000, run: 0 }));
  const calibrationStartMs = performance.now();
  await collection.updateMany({}, update);
  const documentCount = Math.ceil((200 * 16_000) / (performance.now() - calibrationStartMs));
  await collection.deleteMany({});
  await insertDocuments(collection, documentCount, (_id) => ({ _id, count: 50_000, run: 0 }));

  const [first, second, stopped] = await trial.getRouters();
  await trial.startMainJob({ uri: `mongodb://127.0.0.1:${first.port},127.0.0.1:${second.port}/` });
  const result = collection.updateMany({}, update).catch(() => ({ modifiedCount: 0 }));
  await trial.waitUntilSecond(0);
  process.kill(stopped.pid, 'SIGTERM');
  const signalMs = performance.now();
  const { modifiedCount } = await result;
  const elapsedSeconds = (performance.now() - signalMs) / 1000;
  await trial.finishMainJob();
  return [
    { name: 'updated_percent', value: (100 * modifiedCount) / documentCount, min: 100 },
    { name: 'after_signal_s', value: elapsedSeconds },
    ...trial.getMainFigures({}),
  ];
}

/** @type {BenchmarkCase[]} */
export const nodeCases = [
  makeFailoverCase('primary-killed', 'A primary is killed', 75, (cluster, primary) =>
    cluster.killNodes(primary),
  ),
  makeFailoverCase('primary-paused', 'A primary is paused', 300, (cluster, primary) =>
    cluster.pauseNode(primary),
  ),
  makeFailoverCase('step-down', 'A primary steps down', 75, (cluster) =>
    cluster.stepDownPrimary('shard0'),
  ),
  {
    name: 'silent-dns',
    description: 'Name look-ups take 10 s and fail, and one follower is dead',
    needsProcessFaults: true,
    async run(trial) {
      const { cluster, processFaults } = trial;
      const WAYBILL_INITIAL_FAULT = String(faultNames.indexOf('working_dns'));
      await restartCluster(trial, () =>
        Object.assign(cluster.options.environment ?? {}, { WAYBILL_INITIAL_FAULT }),
      );
      await trial.startMainJob();
      const [nodes, { followers }] = [await cluster.getNodes(), await trial.getMembers()];
      await trial.waitUntilSecond(0);
      await processFaults.setFault(nodes, 'silent_dns');
      await cluster.killNodes(followers[0]);
      await trial.waitUntilSecond(12);
      await trial.finishMainJob(() => processFaults.setFault(nodes, 'working_dns'));
      return [
        ...trial.getMainFigures({ isUnaffected: true }),
        await processFaults.getHitFigure(nodes),
      ];
    },
  },
  {
    name: 'full-log-pipe',
    description:
      "Every node's standard error is a full pipe, while moves and slow commands are logged",
    cluster: { settings: { slow_operation_threshold_ms: 5 } },
    async run(trial) {
      const fillPipes = await logToPipes(trial);
      const client = await trial.cluster.connect();
      const { namespace } = await createShardedCollection(client, 'other.empty', { _id: 1 });
      const [range] = await listRanges(client, namespace);
      await trial.startMainJob();
      await trial.waitUntilSecond(0);
      fillPipes();
      const move = moveRange(client, namespace, range, 'shard1').then(
        () => 1,
        () => 0,
      );
      const value = await Promise.race([move, trial.waitUntilSecond(5).then(() => 0)]);
      await trial.waitUntilSecond(5);
      await trial.finishMainJob();
      return [...trial.getMainFigures({ isUnaffected: true }), { name: 'moves', value, min: 1 }];
    },
  },
  {
    name: 'router-shutdown',
    description: 'A router gets SIGTERM during an updateMany of about 16 s',
    cluster: { routers: 3 },
    run: measureRouterShutdown,
  },
];
