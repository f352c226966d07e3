// One client takes all that it can get of a resource, and another client must still be served.
import { randomUUID } from 'node:crypto';
import { BSON } from 'mongodb';
import { CommandConnection } from '../command_connection.js';
import { insertDocuments } from '../data.js';

/** @typedef {import('../trial.js').Trial} Trial */

/** The greedy client's source address, which differs from every other client's. */
const localAddress = '127.0.0.9';

/**
 * Runs `count` commands on the first router from 32 connections, whether or not they succeed.
 * @param {Trial} trial
 * @param {number} count
 * @param {(index: number) => import('mongodb').Document} makeCommand
 */
async function sendCommands(trial, count, makeCommand) {
  let sentCount = 0;
  const runConnection = async () => {
    const connection = new CommandConnection({ port: trial.cluster.basePort, localAddress });
    trial.cleanups.push(() => connection.close());
    while (sentCount < count) await connection.runCommand(makeCommand(sentCount++));
  };
  await Promise.all(Array.from({ length: 32 }, runConnection));
}

/**
 * @param {string} name
 * @param {string} description
 * @param {import('../../../tests/harness/cluster.js').ClusterOptions} cluster
 * @param {(trial: Trial) => Promise<unknown>} exhaustResource
 * @returns {import('../trial.js').BenchmarkCase}
 */
function makeLockoutCase(name, description, cluster, exhaustResource) {
  return {
    name,
    description,
    cluster,
    async run(trial) {
      await insertDocuments(
        (await trial.cluster.connect()).db('other').collection('data'),
        10,
        (_id) => ({ _id }),
      );
      await trial.startMainJob({ connections: 500 });
      await trial.waitUntilSecond(0);
      await exhaustResource(trial);
      const useRouter = async () => {
        const timeouts = {
          serverSelectionTimeoutMS: 2000,
          connectTimeoutMS: 2000,
          socketTimeoutMS: 2000,
        };
        const collection = (await trial.cluster.connect({ router: 0, ...timeouts }))
          .db('other')
          .collection('data');
        await collection.insertOne({});
        await collection.find().batchSize(2).limit(5).toArray();
      };
      const outcomes = await Promise.allSettled(Array.from({ length: 10 }, useRouter));
      await trial.waitUntilSecond(3);
      await trial.finishMainJob();
      const value = outcomes.filter(({ status }) => status === 'rejected').length;
      return [
        { name: 'refused_clients', value, max: 0 },
        ...trial.getMainFigures({ isUnaffected: true }),
      ];
    },
  };
}

export const lockoutCases = [
  makeLockoutCase(
    'many-sessions',
    'One client writes in more sessions than max_session_count, set to 50,000',
    { settings: { max_session_count: 50_000 } },
    (trial) =>
      sendCommands(trial, 55_000, () => ({
        insert: 'data',
        documents: [{}],
        lsid: { id: new BSON.UUID(randomUUID()) },
        txnNumber: 1n,
      })),
  ),
  makeLockoutCase('abandoned-cursors', 'One client abandons 11,000 cursors', {}, (trial) =>
    sendCommands(trial, 11_000, () => ({ find: 'data', batchSize: 1 })),
  ),
  makeLockoutCase(
    'many-connections',
    'One client opens more connections than the limit of open files, set to 4,096',
    { resourceLimits: ['--nofile=4096'] },
    async (trial) => {
      const greetRouter = () => {
        const connection = new CommandConnection({ port: trial.cluster.basePort, localAddress });
        trial.cleanups.push(() => connection.close());
        return connection.runCommand({ hello: 1 });
      };
      await Promise.race([
        Promise.allSettled(Array.from({ length: 4500 }, greetRouter)),
        trial.waitUntilSecond(2),
      ]);
    },
  ),
];
