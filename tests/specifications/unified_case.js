// Runs one case of the MongoDB driver specifications' unified test format.
import assert from 'node:assert/strict';
import { ChangeStream, GridFSBucket, MongoClient } from 'mongodb';
import { assertErrorMatch, assertMatch } from './matching.js';
import { operations } from './operations.js';

const sensitiveCommands = ['configureFailPoint', 'hello', 'isMaster', 'ismaster'];

/**
 * Converts a collection's or a database's options to the driver's form.
 * @param {any} options
 */
function convertOptions({ readPreference, ...options } = {}) {
  return readPreference ? { ...options, readPreference: readPreference.mode } : options;
}

/**
 * Returns a monitored command in the form that the specifications expect. The Node driver omits
 * bypassDocumentValidation: false, and GridFS wraps its filters' values in $eq.
 * @param {any} command
 * @param {any} expected
 */
function normalizeCommand(command, expected) {
  const result = { ...command };
  if (expected.bypassDocumentValidation === false) result.bypassDocumentValidation ??= false;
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

  /**
   * @param {string} uri A single router, so that fail points affect every client.
   * @param {MongoClient} internalClient
   */
  constructor(uri, internalClient) {
    this.uri = uri;
    this.internalClient = internalClient;
  }

  /** @param {any} description */
  async #createClient({ id, uriOptions, observeEvents = [], ignoreCommandMonitoringEvents = [] }) {
    const client = new MongoClient(this.uri, {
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
        session: () => parent.startSession(entity.sessionOptions),
      };
      const value = await factories[type]();
      this.#entities.set(entity.id, value);
      if (type !== 'session') continue;
      this.#entities.set(`${entity.id}.lsid`, value.id);
      // The session must be causally later than the initial data.
      const { $clusterTime } = await this.internalClient.db('admin').command({ ping: 1 });
      value.advanceClusterTime($clusterTime);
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
    if (name === 'assertCollectionExists') {
      const database = this.internalClient.db(options.databaseName);
      return assert.ok(await database.listCollections({ name: options.collectionName }).hasNext());
    }
    throw new Error(`the runner does not implement ${name}`);
  }

  /** @param {any} operation */
  async runOperation(operation) {
    const { name, object, expectError, expectResult, saveResultAsEntity } = operation;
    const options = { ...operation.arguments };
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
      if (!expectError) throw error;
      return assertErrorMatch(error, expectError, this.#entities);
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
      await this.internalClient.db('admin').command({ configureFailPoint, mode: 'off' });
    }
  }

  async closeEntities() {
    await this.disableFailPoints();
    for (const entity of [...this.#entities.values()].reverse()) {
      if (entity instanceof MongoClient || entity instanceof ChangeStream) await entity.close();
    }
  }
}

/**
 * Throws if the case fails. Both `file` and `testCase` may be modified.
 * @param {string} uri
 * @param {MongoClient} internalClient
 * @param {any} file
 * @param {any} testCase
 */
export async function runUnifiedCase(uri, internalClient, file, testCase) {
  for (const { databaseName, collectionName, documents } of file.initialData ?? []) {
    const database = internalClient.db(databaseName);
    await database.dropCollection(collectionName);
    if (documents.length > 0) await database.collection(collectionName).insertMany(documents);
    else await database.createCollection(collectionName);
  }
  const runner = new UnifiedCase(uri, internalClient);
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
