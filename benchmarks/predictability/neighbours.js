// The work that runs beside the main job, on the collection other.data, which is on both shards.
import { randomUUID } from 'node:crypto';
import { mkdtemp, rm, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import tls from 'node:tls';
import { readFileSync } from 'node:fs';
import { BSON, MongoClient } from 'mongodb';
import { getPeerProgram, runProcess, waybillBinary } from '../../tests/harness/process.js';
import { listRanges, moveRange } from '../../tests/harness/sharding.js';
import { CommandConnection, encodeCommand } from './command_connection.js';
import { insertDocuments, makeText } from './data.js';

/** @typedef {import('mongodb').Document} Document */
/** @typedef {import('mongodb').Collection<any>} Collection */

/**
 * @typedef {object} Context
 * @property {string} uri
 * @property {number[]} ports The routers.
 * @property {string} directory The cluster's directory.
 * @property {MongoClient} client
 * @property {Collection} collection
 */

/** @typedef {() => Promise<unknown>} Operation */

/**
 * @typedef {object} Neighbour
 * @property {string} name
 * @property {string} description
 * @property {number} clientCount Closed loops in each process.
 * @property {number} [processCount]
 * @property {boolean} [isSecure]
 * @property {boolean} [isRanged] The shard key is `_id` itself, split at 0, and not its hash.
 * @property {(context: Context) => Promise<unknown>} [prepare] Runs once, before any measurement.
 * @property {(context: Context, clientIndex: number) => Operation} createOperation
 */

const mebibyte = 2 ** 20;
const listNumbers = (/** @type {number} */ length) => Array.from({ length }, (_, index) => index);
const formatCount = (/** @type {number} */ count) => count.toLocaleString('en-US');

/**
 * Returns a createOperation whose operations send the next of a client's commands, in a cycle.
 * Writes are retryable, cursors are read to their end, and overload errors are retried.
 * @param {(clientIndex: number) => Document[]} listCommands
 * @returns {Neighbour['createOperation']}
 */
function repeatCommands(listCommands) {
  return ({ ports }, clientIndex) => {
    const connection = new CommandConnection({ port: ports[clientIndex % ports.length] });
    const session = { txnNumber: 0n, lsid: { id: new BSON.UUID(randomUUID()) } };
    const messages = listCommands(clientIndex).map((command) => {
      const isRetryable = command.insert || (command.update && !command.updates[0].multi);
      const [first] = Object.entries(command);
      return encodeCommand({ [first[0]]: first[1], ...(isRetryable && session), ...command });
    });
    let count = 0;
    return async () => {
      const message = messages[count++ % messages.length];
      const numberOffset = message.subarray(0, 64).indexOf('txnNumber\0');
      if (numberOffset > 0)
        message.writeBigInt64LE(BigInt(count), numberOffset + 'txnNumber\0'.length);
      let reply = await connection.sendMessage(message);
      while (
        reply.errorLabels?.some((/** @type {string} */ label) => label.startsWith('Retryable'))
      ) {
        reply = await sleep(100 * Math.random()).then(() => connection.sendMessage(message));
      }
      while (reply.cursor?.id)
        reply = await connection.runCommand({ getMore: reply.cursor.id, collection: 'data' });
      if (!reply.ok || reply.writeErrors) throw new Error((reply.writeErrors?.[0] ?? reply).errmsg);
    };
  };
}

/** @type {(count: number, textBytes: number) => (context: Context) => Promise<unknown>} */
const loadDocuments =
  (count, textBytes) =>
  ({ collection }) =>
    insertDocuments(collection, count, (_id) => ({
      _id,
      n: (_id * 7919) % count,
      text: makeText(textBytes),
    }));

/** @type {(_id: number, u: Document) => Document} */
const makeUpdate = (_id, u) => ({ update: 'data', updates: [{ q: { _id }, u }] });

/** @type {(name: string, keyCount: number, clientCount: number) => Neighbour} */
const makeInQuery = (name, keyCount, clientCount) => ({
  name,
  description: `${clientCount} clients: $in of ${formatCount(keyCount)} keys with a projection`,
  clientCount,
  prepare: loadDocuments(100_000, 100),
  createOperation: repeatCommands(() => [
    { find: 'data', filter: { _id: { $in: listNumbers(keyCount) } }, projection: { n: 1 } },
  ]),
});

/** @type {(name: string, mebibytes: number, clientCount: number) => Neighbour} */
const makeReplacement = (name, mebibytes, clientCount) => ({
  name,
  description: `${clientCount} client${clientCount > 1 ? 's' : ''}: replace a document of ${mebibytes} MiB`,
  clientCount,
  prepare: loadDocuments(clientCount, mebibytes * mebibyte),
  createOperation: repeatCommands((_id) =>
    [0, 1].map(() => makeUpdate(_id, { text: makeText(mebibytes * mebibyte) })),
  ),
});

/** @type {(name: string, deletesOutput: boolean) => Neighbour} */
const makeBackup = (name, deletesOutput) => ({
  name,
  description: `A backup of 400 MB to the same disk${deletesOutput ? ', which is then deleted' : ''}`,
  clientCount: 1,
  prepare: loadDocuments(30_000, 10_000),
  createOperation:
    ({ directory }) =>
    async () => {
      const output = await mkdtemp(path.join(directory, 'backup-'));
      await runProcess(waybillBinary, ['backup', '--directory', directory, '--output', output]);
      if (deletesOutput) await rm(output, { recursive: true });
    },
});

/**
 * Logs in `count` new connections at once, and closes them.
 * @param {string} uri
 * @param {number} count Per router.
 */
async function logInConnections(uri, count) {
  const [address, authorityFile] = uri.split('&tlsCAFile=');
  // One context for all connections, since the driver would parse the authority for each.
  const secureContext = tls.createSecureContext({ ca: readFileSync(authorityFile) });
  const client = new MongoClient(address, {
    secureContext,
    maxPoolSize: count,
    maxConnecting: count,
    localThresholdMS: 1e6,
  });
  try {
    await client.db('admin').command({ ping: 1 });
    await Promise.all(listNumbers(2 * count).map(() => client.db('admin').command({ ping: 1 })));
  } finally {
    await client.close();
  }
}

/** @type {Neighbour[]} */
export const neighbours = [
  makeInQuery('in-100k', 100_000, 16),
  makeInQuery('in-5k', 5000, 64),
  makeReplacement('replace-15m', 15, 1),
  makeReplacement('replace-15m-32', 15, 32),
  makeReplacement('replace-1m-32', 1, 32),
  {
    name: 'logins',
    description: '10,000 TLS logins at once',
    clientCount: 1,
    processCount: 5,
    isSecure: true,
    createOperation:
      ({ uri }) =>
      () =>
        logInConnections(uri, 1000),
  },
  {
    name: 'first-after-delete',
    description: '64 clients: read the first key after a deleteMany of 500,000',
    clientCount: 64,
    isRanged: true,
    async prepare({ collection }) {
      await insertDocuments(collection, 500_010, (index) => ({
        _id: index - 500_000,
        text: makeText(200),
      }));
      await collection.deleteMany({ _id: { $lt: 0 } });
    },
    createOperation: repeatCommands(() => [{ find: 'data', sort: { _id: 1 }, limit: 1 }]),
  },
  {
    name: 'push-8m',
    description: '16 clients: $push to an array of 8 MiB',
    clientCount: 16,
    prepare: ({ collection }) =>
      collection.insertOne({ _id: 0, list: listNumbers(200_000).map(() => makeText(30)) }),
    createOperation: repeatCommands(() => [makeUpdate(0, { $push: { list: makeText(30) } })]),
  },
  {
    name: 'multikey-200k',
    description: '1 client: insert and delete a document with 200,000 indexed elements',
    clientCount: 1,
    prepare: ({ collection }) => collection.createIndex({ list: 1 }),
    createOperation: repeatCommands(() => [
      { insert: 'data', documents: [{ _id: 0, list: listNumbers(200_000) }] },
      { delete: 'data', deletes: [{ q: { _id: 0 }, limit: 1 }] },
    ]),
  },
  {
    name: 'regex-scans',
    description: '64 clients: scan with a regular expression that backtracks',
    clientCount: 64,
    prepare: ({ collection }) =>
      insertDocuments(collection, 40, (_id) => ({ _id, text: `${'a'.repeat(14)}!b` })),
    createOperation: repeatCommands(() => [
      { find: 'data', filter: { text: { $regex: '^(a|a?)+b' } } },
    ]),
  },
  {
    name: 'read-15m',
    description: '8 clients: read a document of 15 MiB',
    clientCount: 8,
    prepare: loadDocuments(8, 15 * mebibyte),
    createOperation: repeatCommands((_id) => [{ find: 'data', filter: { _id } }]),
  },
  {
    name: 'batches-100k',
    description: '4 clients: batches of 100,000 updates',
    clientCount: 4,
    prepare: loadDocuments(100_000, 100),
    createOperation: repeatCommands(() => [
      {
        update: 'data',
        ordered: false,
        updates: listNumbers(100_000).map((_id) => ({ q: { _id }, u: { $inc: { n: 1 } } })),
      },
    ]),
  },
  {
    name: 'sorts',
    description: '8 clients: sort 50,000 documents of 1 KB without an index',
    clientCount: 8,
    prepare: loadDocuments(50_000, 1000),
    createOperation: repeatCommands(() => [{ find: 'data', sort: { n: 1 } }]),
  },
  {
    name: 'groups',
    description: '8 clients: $group 200,000 documents into as many groups',
    clientCount: 8,
    prepare: loadDocuments(200_000, 20),
    createOperation: repeatCommands(() => [
      {
        aggregate: 'data',
        pipeline: [{ $group: { _id: '$text', n: { $sum: '$n' } } }, { $count: 'n' }],
        cursor: {},
      },
    ]),
  },
  {
    name: 'update-many',
    description: '4 clients: updateMany of 50,000 documents of 1 KB',
    clientCount: 4,
    prepare: loadDocuments(50_000, 1000),
    createOperation: repeatCommands(() => [
      { update: 'data', updates: [{ q: {}, u: { $inc: { n: 1 } }, multi: true }] },
    ]),
  },
  {
    name: 'hot-document',
    description: '2,000 clients: update one document',
    clientCount: 2000,
    prepare: loadDocuments(1, 2000),
    createOperation: repeatCommands(() => [makeUpdate(0, { $inc: { n: 1 } })]),
  },
  {
    name: 'mongorestore',
    description: 'mongorestore of 100,000 documents of 2 KB',
    clientCount: 1,
    prepare: ({ directory }) =>
      writeFile(
        path.join(directory, 'data.bson'),
        Buffer.concat(
          listNumbers(100_000).map((_id) => BSON.serialize({ _id, text: makeText(2000) })),
        ),
      ),
    createOperation:
      ({ uri, directory }) =>
      () =>
        runProcess(getPeerProgram('clients', 'mongorestore'), [
          ...[
            `--uri=${uri}`,
            '--db=other',
            '--collection=restored',
            '--drop',
            '--numInsertionWorkersPerCollection=4',
          ],
          path.join(directory, 'data.bson'),
        ]),
  },
  {
    name: 'index-build',
    description: 'Build and drop an index on 300,000 documents',
    clientCount: 1,
    prepare: loadDocuments(300_000, 200),
    createOperation:
      ({ collection }) =>
      async () =>
        collection.dropIndex(await collection.createIndex({ text: 1 })),
  },
  makeBackup('backup', true),
  makeBackup('backup-retained', false),
  {
    name: 'range-moves',
    description: 'A range of 32 MiB moves back and forth',
    clientCount: 1,
    prepare: loadDocuments(32_000, 2000),
    createOperation:
      ({ client, collection }) =>
      async () => {
        const [range] = await listRanges(client, collection.namespace);
        await moveRange(
          client,
          collection.namespace,
          range,
          range.shard === 'shard0' ? 'shard1' : 'shard0',
        );
      },
  },
];
