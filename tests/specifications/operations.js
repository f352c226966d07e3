// The operations of the unified test format, on the official Node driver.
import { buffer } from 'node:stream/consumers';

/** @typedef {(target: any, options: any) => any} Operation */

const iterationTimeoutMs = 10_000;

/**
 * Returns an operation that calls `method` with the named arguments, then the rest as options.
 * A cursor is read to its end.
 * @param {string} method
 * @param {string[]} argumentNames
 * @returns {Operation}
 */
function makeCall(method, ...argumentNames) {
  return (target, options) => {
    const remainder = Object.entries(options).filter(([name]) => !argumentNames.includes(name));
    const result = target[method](
      ...argumentNames.map((name) => options[name]),
      Object.fromEntries(remainder),
    );
    return result.toArray ? result.toArray() : result;
  };
}

/**
 * @param {Operation} operation
 * @returns {Operation}
 */
function selectNames(operation) {
  return async (target, options) =>
    (await operation(target, options)).map((/** @type {any} */ entry) => entry.name);
}

/** @type {(client: any, options: any) => Promise<any>} */
const listDatabases = async (client, options) =>
  (await client.db().admin().listDatabases(options)).databases;

/** @type {Record<string, Operation>} */
export const operations = {
  abortTransaction: (session) => session.abortTransaction(),
  aggregate: makeCall('aggregate', 'pipeline'),
  bulkWrite: makeCall('bulkWrite', 'requests'),
  commitTransaction: (session) => session.commitTransaction(),
  count: makeCall('count', 'filter'),
  countDocuments: makeCall('countDocuments', 'filter'),
  // The driver sends the aggregate command at the first read.
  createChangeStream: async (target, { pipeline, ...options }) => {
    const stream = target.watch(pipeline, options);
    await stream.cursor.cursorInit();
    return stream;
  },
  createCollection: makeCall('createCollection', 'collection'),
  createIndex: makeCall('createIndex', 'keys'),
  deleteMany: makeCall('deleteMany', 'filter'),
  deleteOne: makeCall('deleteOne', 'filter'),
  distinct: makeCall('distinct', 'fieldName', 'filter'),
  download: (bucket, { id }) => buffer(bucket.openDownloadStream(id)),
  downloadByName: (bucket, { filename }) => buffer(bucket.openDownloadStreamByName(filename)),
  dropCollection: makeCall('dropCollection', 'collection'),
  dropDatabase: (client, { database, ...options }) => client.db(database).dropDatabase(options),
  dropIndex: makeCall('dropIndex', 'name'),
  dropIndexes: makeCall('dropIndexes'),
  endSession: makeCall('endSession'),
  estimatedDocumentCount: makeCall('estimatedDocumentCount'),
  find: makeCall('find', 'filter'),
  findOne: makeCall('findOne', 'filter'),
  findOneAndDelete: makeCall('findOneAndDelete', 'filter'),
  findOneAndReplace: makeCall('findOneAndReplace', 'filter', 'replacement'),
  findOneAndUpdate: makeCall('findOneAndUpdate', 'filter', 'update'),
  getSnapshotTime: (session) => session.snapshotTime,
  insertMany: makeCall('insertMany', 'documents'),
  insertOne: makeCall('insertOne', 'document'),
  iterateUntilDocumentOrError: async (stream) => {
    const deadline = performance.now() + iterationTimeoutMs;
    while (performance.now() < deadline) {
      const event = await stream.tryNext();
      if (event) return event;
    }
    throw new Error(`no event within ${iterationTimeoutMs} ms`);
  },
  listCollectionNames: selectNames(makeCall('listCollections', 'filter')),
  listCollectionObjects: makeCall('collections'),
  listCollections: makeCall('listCollections', 'filter'),
  listDatabaseNames: selectNames(listDatabases),
  listDatabaseObjects: listDatabases,
  listDatabases,
  listIndexNames: selectNames(makeCall('listIndexes')),
  listIndexes: makeCall('listIndexes'),
  modifyCollection: (database, { collection, ...options }) =>
    database.command({ collMod: collection, ...options }),
  rename: makeCall('rename', 'to'),
  replaceOne: makeCall('replaceOne', 'filter', 'replacement'),
  runCommand: makeCall('command', 'command'),
  startTransaction: (session, options) => session.startTransaction(options),
  updateMany: makeCall('updateMany', 'filter', 'update'),
  updateOne: makeCall('updateOne', 'filter', 'update'),
  withTransaction: (session, { callback, ...options }) =>
    session.withTransaction(callback, options),
};
