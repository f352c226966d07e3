// Runs one case of the MongoDB driver specifications' unified test format.
import assert from 'node:assert/strict';
import { ChangeStream, GridFSBucket, MongoClient, ReadPreference } from 'mongodb';
import { assertErrorMatch, assertMatch } from './matching.js';
import { operations } from './operations.js';

/**
 * @typedef {object} Deployment
 * @property {string} uri Names all routers.
 * @property {{uri: string, client: MongoClient}[]} routers Each with the runner's own client.
 */

const sensitiveCommands = ['configureFailPoint', 'hello', 'isMaster', 'ismaster'];

/**
 * Converts the options of an entity or an operation to the driver's form.
 * @param {any} options
 */
function convertOptions({ readPreference, ...options } = {}) {
  if (options.writeConcern) {
    const { wtimeoutMS, ...writeConcern } = options.writeConcern;
    if (wtimeoutMS) options.writeConcern = { ...writeConcern, wtimeout: wtimeoutMS };
  }
  if (!readPreference) return options;
  const { mode, tagSets, ...preferenceOptions } = readPreference;
  return { ...options, readPreference: new ReadPreference(mode, tagSets, preferenceOptions) };
}

/**
 * Returns a monitored command in the form that the specifications expect. The Node driver omits
 * bypassDocumentValidation: false, GridFS wraps its filters' values in $eq, and the first attempt
 * of a commit or an abort already has the wtimeout that the specifications add to retries.
 * @param {any} command
 * @param {any} expected
 */
function normalizeCommand(command, expected) {
  const result = { ...command };
  if (expected.bypassDocumentValidation === false) result.bypassDocumentValidation ??= false;
  const isTransactionEnd = 'commitTransaction' in command || 'abortTransaction' in command;
  if (
    isTransactionEnd &&
    command.writeConcern?.wtimeout === 10_000 &&
    !expected.writeConcern?.wtimeout
  ) {
    result.writeConcern = { ...command.writeConcern, wtimeout: undefined };
  }
  if (command.find?.startsWith('fs.')) {
    const fields = Object.entries(command.filter).map(([name, value]) => [
      name,
      value.$eq ?? value,
    ]);
    result.filter = Object.fromEntries(fields);
  }
  return result;
}

class UnifiedCase {
  /** @type {import('./matching.js').Entities} */
  #entities = new Map();
  /** @type {Map<string, {type: string, event: any}[]>} */
  #eventsByClient = new Map();
  /** @type {string[]} */
  #failPoints = [];
  /** @type {unknown[]} The lsid of each session entity. */
  #sessionIds = [];
  #hasStartedTransaction = false;

  /** @param {Deployment} deployment */
  constructor(deployment) {
    this.deployment = deployment;
    this.internalClient = deployment.routers[0].client;
  }

  /** @param {any} description */
  async #createClient({
    id,
    uriOptions,
    useMultipleMongoses,
    observeEvents = [],
    ignoreCommandMonitoringEvents = [],
  }) {
    // By default all clients share one router, so that a fail point affects each of them.
    const { uri } = useMultipleMongoses ? this.deployment : this.deployment.routers[0];
    const client = new MongoClient(uri, {
      monitorCommands: true,
      // A streaming monitor waits 10 s before it rechecks a server that a fail point marked unknown.
      serverMonitoringMode: 'poll',
      minHeartbeatFrequencyMS: 10,
      ...uriOptions,
    });
    const ignoredCommands = [...sensitiveCommands, ...ignoreCommandMonitoringEvents];
    /** @type {{type: string, event: any}[]} */
    const events = [];
    for (const type of observeEvents) {
      client.on(type.replace(/Event$/, ''), (/** @type {any} */ event) => {
        if (!ignoredCommands.includes(event.commandName)) events.push({ type, event });
      });
    }
    this.#eventsByClient.set(id, events);
    return client.connect();
  }

  /**
   * @param {MongoClient} client
   * @param {any} options
   */
  async #createSession(client, { defaultTransactionOptions, snapshotTime, ...options } = {}) {
    const session = client.startSession({
      ...options,
      defaultTransactionOptions: convertOptions(defaultTransactionOptions),
    });
    // The driver has the property, but no option that sets it.
    if (snapshotTime) Object.assign(session, { snapshotTime: this.#entities.get(snapshotTime) });
    this.#sessionIds.push(session.id);
    // The session must be causally later than the initial data.
    const { $clusterTime } = await this.internalClient.db('admin').command({ ping: 1 });
    session.advanceClusterTime($clusterTime);
    return session;
  }

  /** @param {any[]} descriptions */
  async createEntities(descriptions) {
    for (const [type, entity] of descriptions.flatMap((entry) => Object.entries(entry))) {
      const parent = this.#entities.get(entity.client ?? entity.database);
      /** @type {Record<string, () => any>} */
      const factories = {
        client: () => this.#createClient(entity),
        database: () => parent.db(entity.databaseName, convertOptions(entity.databaseOptions)),
        collection: () =>
          parent.collection(entity.collectionName, convertOptions(entity.collectionOptions)),
        bucket: () => new GridFSBucket(parent),
        session: () => this.#createSession(parent, entity.sessionOptions),
      };
      const value = await factories[type]();
      this.#entities.set(entity.id, value);
      if (type === 'session') this.#entities.set(`${entity.id}.lsid`, value.id);
    }
  }

  /**
   * @param {string} name
   * @param {any} options
   */
  async #runRunnerOperation(name, options) {
    if (name === 'createEntities') return this.createEntities(options.entities);
    if (name === 'failPoint') {
      this.#failPoints.push(options.failPoint.configureFailPoint);
      return this.#entities.get(options.client).db('admin').command(options.failPoint);
    }
    if (name === 'targetedFailPoint') {
      const address = options.session.transaction.server?.description.address;
      const router = this.deployment.routers.find(({ uri }) => new URL(uri).host === address);
      assert.ok(
        router,
        `targetedFailPoint: the session is pinned to ${address}, expected a router`,
      );
      this.#failPoints.push(options.failPoint.configureFailPoint);
      return router.client.db('admin').command(options.failPoint);
    }
    if (name === 'assertSessionPinned' || name === 'assertSessionUnpinned') {
      return assert.equal(options.session.isPinned, name === 'assertSessionPinned', name);
    }
    if (name === 'assertSessionDirty' || name === 'assertSessionNotDirty') {
      return assert.equal(options.session.serverSession.isDirty, name === 'assertSessionDirty');
    }
    if (name.endsWith('LsidOnLastTwoCommands')) {
      const [first, second] = (this.#eventsByClient.get(options.client) ?? [])
        .filter(({ type }) => type === 'commandStartedEvent')
        .slice(-2)
        .map(({ event }) => event.command.lsid.id.toString('hex'));
      return assert.equal(first === second, name.startsWith('assertSame'), name);
    }
    if (name === 'assertCollectionExists' || name === 'assertCollectionNotExists') {
      const database = this.internalClient.db(options.databaseName);
      const exists = await database.listCollections({ name: options.collectionName }).hasNext();
      return assert.equal(exists, name === 'assertCollectionExists', name);
    }
    if (name === 'assertIndexExists' || name === 'assertIndexNotExists') {
      const exists = await this.internalClient
        .db(options.databaseName)
        .collection(options.collectionName)
        .indexExists(options.indexName)
        .catch((error) => {
          if (error.codeName === 'NamespaceNotFound') return false;
          throw error;
        });
      return assert.equal(exists, name === 'assertIndexExists', name);
    }
    throw new Error(`the runner does not implement ${name}`);
  }

  /**
   * @param {any} operation
   * @param {boolean} isInCallback Rethrows expected errors too, which withTransaction must handle.
   */
  async runOperation(operation, isInCallback = false) {
    const { name, object, expectError, expectResult, saveResultAsEntity } = operation;
    const options = convertOptions(operation.arguments);
    if (name === 'startTransaction' || name === 'withTransaction')
      this.#hasStartedTransaction = true;
    if (options.callback) {
      options.callback = async () => {
        for (const step of operation.arguments.callback) await this.runOperation(step, true);
      };
    }
    if (options.session) options.session = this.#entities.get(options.session);
    if (options.returnDocument) options.returnDocument = options.returnDocument.toLowerCase();
    // The driver would replace an explicit _id: null with an ObjectId.
    if (JSON.stringify(operation).includes('"_id":null')) options.forceServerObjectId = true;
    if (object === 'testRunner') return this.#runRunnerOperation(name, options);
    assert.ok(name in operations, `the runner does not implement ${name}`);
    let result;
    try {
      result = await operations[name](this.#entities.get(object), options);
    } catch (error) {
      // A mismatch inside a callback is no error of withTransaction.
      if (error instanceof assert.AssertionError) throw error;
      if (expectError) assertErrorMatch(error, expectError, this.#entities);
      if (isInCallback || !(expectError || operation.ignoreResultAndError)) throw error;
      return undefined;
    }
    assert.ok(!expectError, `${name} succeeded, expected an error`);
    if (expectResult !== undefined) assertMatch(result, expectResult, this.#entities, name);
    if (saveResultAsEntity) this.#entities.set(saveResultAsEntity, result);
  }

  /** @param {any} expectation */
  assertEvents({ client, eventType = 'command', events: expectedEvents, ignoreExtraEvents }) {
    const events = (this.#eventsByClient.get(client) ?? []).filter(
      ({ type }) => type.startsWith('command') === (eventType === 'command'),
    );
    if (ignoreExtraEvents) events.splice(expectedEvents.length);
    const getType = (/** @type {any} */ expected) => Object.keys(expected)[0];
    assert.deepEqual(
      events.map(({ type }) => type),
      expectedEvents.map(getType),
    );
    for (const [index, { type, event }] of events.entries()) {
      for (const [name, value] of Object.entries(expectedEvents[index][type])) {
        const actual = name === 'command' ? normalizeCommand(event.command, value) : event[name];
        assertMatch(actual, value, this.#entities, `events.${index}.${name}`);
      }
    }
  }

  async disableFailPoints() {
    for (const configureFailPoint of this.#failPoints.splice(0)) {
      for (const { client } of this.deployment.routers) {
        await client.db('admin').command({ configureFailPoint, mode: 'off' });
      }
    }
  }

  async closeEntities() {
    await this.disableFailPoints();
    for (const entity of [...this.#entities.values()].reverse()) {
      if (entity instanceof MongoClient || entity instanceof ChangeStream) await entity.close();
    }
    // A transaction whose abort met a fail point would block the next case's drop.
    if (this.#hasStartedTransaction) {
      await this.internalClient.db('admin').command({ killSessions: this.#sessionIds });
    }
  }
}

/**
 * Throws if the case fails. Both `file` and `testCase` may be modified.
 * @param {Deployment} deployment
 * @param {any} file
 * @param {any} testCase
 */
export async function runUnifiedCase(deployment, file, testCase) {
  const internalClient = deployment.routers[0].client;
  for (const { databaseName, collectionName, documents } of file.initialData ?? []) {
    const database = internalClient.db(databaseName);
    await database.dropCollection(collectionName);
    if (documents.length > 0) await database.collection(collectionName).insertMany(documents);
    else await database.createCollection(collectionName);
  }
  const runner = new UnifiedCase(deployment);
  try {
    await runner.createEntities(file.createEntities ?? []);
    for (const operation of testCase.operations) await runner.runOperation(operation);
    await runner.disableFailPoints();
    for (const expectation of testCase.expectEvents ?? []) runner.assertEvents(expectation);
  } finally {
    await runner.closeEntities();
  }
  for (const { databaseName, collectionName, documents } of testCase.outcome ?? []) {
    const collection = internalClient.db(databaseName).collection(collectionName);
    const actual = await collection.find({}, { sort: { _id: 1 } }).toArray();
    assertMatch(actual, documents, new Map(), 'outcome', false);
  }
}
