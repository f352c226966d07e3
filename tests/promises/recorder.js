// Runs the workload against a cluster and writes the history file.
import { randomInt } from 'node:crypto';
import { EventEmitter, once } from 'node:events';
import { createWriteStream } from 'node:fs';
import { finished } from 'node:stream/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { MongoClient } from 'mongodb';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';
import {
  changeLayout,
  recreateCollection,
  runAdministration,
  secondaryIndexes,
} from './administration.js';
import { databaseName, formatVersion, keyCounts, overloadCode, pushesEvent } from './history.js';
import { IndexBuilds } from './index_builds.js';
import { OperatorCommands } from './operator_commands.js';
import { RecordingSession } from './session.js';
import { StreamConsumer } from './stream_consumer.js';
import { listKeys, Workload } from './workload.js';

/** @typedef {import('./history.js').Operation} Operation */

const loadBatchSize = 1024;

/**
 * Returns one URI per host of `uri`.
 * @param {string} uri
 */
function splitUri(uri) {
  const match = /^(mongodb:\/\/(?:[^/]*@)?)([^/]+)(.*)$/.exec(uri);
  if (!match) throw new Error('uri must have the form mongodb://[user:password@]host,.../');
  return match[2].split(',').map((host) => match[1] + host + match[3]);
}

export class Recorder {
  /** @type {Map<string, number>} Completed operations per command. */
  completedCounts = new Map();
  /** Write statements that got an overload error. */
  overloadedWriteCount = 0;
  #workload = new Workload();
  indexBuilds = new IndexBuilds(this.#workload);
  #sentCommands = new EventEmitter();
  #sessionCount = 0;
  #isStopping = false;
  /** @type {Promise<void>[]} */
  #loops = [];
  /** @type {{start: number, operationTime: string}[]} */
  #acknowledgedWrites = [];
  /** @type {{consumer: StreamConsumer, session: RecordingSession}[]} */
  #streams = [];
  #output;
  #clients;
  #operatorCommands;

  /**
   * @param {string} uri Lists every router.
   * @param {string} historyFile
   * @param {string[]} [clusterArguments] Enables backups and `waybill compare-members`.
   * @param {import('../harness/log_retention.js').LogRetention} [logs] Without it, every code 286
   *   and every gap in the archive is a violation.
   */
  constructor(uri, historyFile, clusterArguments, logs) {
    this.#operatorCommands = clusterArguments && new OperatorCommands(clusterArguments, logs);
    this.logs = logs;
    this.uri = uri;
    // The sessions retry by themselves, so that the history holds every attempt.
    const options = { retryWrites: false, retryReads: false, minHeartbeatFrequencyMS: 100 };
    const timeouts = {
      socketTimeoutMS: 5000,
      connectTimeoutMS: 5000,
      serverSelectionTimeoutMS: 200,
    };
    this.#clients = splitUri(uri).map((one) => new MongoClient(one, { ...options, ...timeouts }));
    this.#output = createWriteStream(historyFile);
    const header = { formatVersion, startUnixMs: performance.timeOrigin };
    this.#output.write(`${JSON.stringify({ ...header, routerCount: this.#clients.length })}\n`);
  }

  #startSession() {
    const session = new RecordingSession(this.#sessionCount++, this.#clients, (operation) => {
      this.#output.write(`${JSON.stringify(operation)}\n`);
      this.#workload.observeOperation(operation);
      const { command, outcome, attempts, start, operationTime } = operation;
      if (pushesEvent(operation) && attempts.some(({ code }) => code === overloadCode)) {
        this.overloadedWriteCount++;
      }
      if (outcome !== 'completed') return;
      if (operationTime) this.#acknowledgedWrites.push({ start, operationTime });
      this.completedCounts.set(command, (this.completedCounts.get(command) ?? 0) + 1);
    });
    session.onSend = (command) => this.#sentCommands.emit(command);
    return session;
  }

  /** Replaces the database `promise_check`. The cluster must be healthy. */
  async createCollections() {
    const client = await new MongoClient(this.uri).connect();
    try {
      await client.db(databaseName).dropDatabase();
      for (const [name, keyCount] of Object.entries(keyCounts)) {
        const middles = [1, 2, 3, 4].map((part) => ({ key: Math.floor((keyCount * part) / 5) }));
        const namespace = `${databaseName}.${name}`;
        const collection = await createShardedCollection(client, namespace, { key: 1 }, middles);
        await collection.createIndexes(secondaryIndexes);
        if (name === 'unique') await collection.createIndex({ key: 1, group: 1 }, { unique: true });
      }
    } finally {
      await client.close();
    }
    for (const routerClient of this.#clients) {
      await waitUntil('a router accepts a connection', () =>
        routerClient.connect().catch(() => null),
      );
    }
    const session = this.#startSession();
    for (const collection of ['large', 'permanent']) {
      for (let firstKey = 0; firstKey < keyCounts[collection]; firstKey += loadBatchSize) {
        const keys = listKeys(firstKey, loadBatchSize);
        await waitUntil(`${collection} is loaded from key ${firstKey}`, async () => {
          const operations = await this.#workload.insertDocuments(session, collection, keys);
          return operations.every(({ outcome }) => outcome === 'completed');
        });
      }
    }
  }

  /**
   * @param {number} meanPauseMs
   * @param {(session: RecordingSession) => Promise<unknown>} runStep
   */
  #startLoop(meanPauseMs, runStep) {
    const session = this.#startSession();
    const runLoop = async () => {
      while (!this.#isStopping) {
        await runStep(session);
        const resumeTime = performance.now() + randomInt(2 * meanPauseMs);
        while (!this.#isStopping && performance.now() < resumeTime)
          await sleep(Math.min(100, resumeTime - performance.now()));
      }
    };
    const loop = runLoop();
    // recordFinalState() rethrows the error.
    loop.catch(() => {});
    this.#loops.push(loop);
    return session;
  }

  startWorkload(sessionCount = 24, meanPauseMs = 10) {
    for (let index = 0; index < sessionCount; index++) {
      this.#startLoop(meanPauseMs, (session) => this.#workload.runRandomOperation(session));
    }
    for (let index = 0; index < 2; index++) {
      this.#startLoop(100, (session) => this.#workload.runLongScan(session));
      this.#startLoop(20, (session) => this.#workload.runLargeCollectionOperation(session));
    }
    this.#startLoop(50, (session) => this.#workload.runBulkyOperation(session));
    for (const consumer of [200, 5000].map((count) => new StreamConsumer(count, this.logs))) {
      const session = this.#startLoop(10, (session) => consumer.readCursor(session));
      this.#streams.push({ consumer, session });
    }
    // Those sessions soon all wait for a failed node. These keep both sides of a partition busy.
    for (const router of this.#clients.keys()) {
      for (const isWrite of [true, false, false]) {
        const runStep = (/** @type {RecordingSession} */ session) =>
          this.#workload.runKeyedOperation(session, isWrite);
        const session = this.#startLoop(isWrite ? 40 : meanPauseMs, runStep);
        Object.assign(session, { fixedRouter: router, timeoutMs: 100 });
      }
    }
  }

  startAdministration() {
    for (const collection of Object.keys(keyCounts)) {
      const meanPauseMs = ['large', 'bulky'].includes(collection) ? 1000 : 150;
      this.#startLoop(meanPauseMs, (session) => changeLayout(session, collection));
    }
    const operatorCommands = this.#operatorCommands;
    if (operatorCommands) {
      this.#startLoop(10_000, (session) => operatorCommands.restartArchiver(session));
      this.#startLoop(10_000, (session) => operatorCommands.takeBackup(session));
    }
    this.#startLoop(1500, recreateCollection);
    this.#startLoop(3000, (session) =>
      runAdministration(session, '', randomInt(2) ? { balancerStart: 1 } : { balancerStop: 1 }),
    );
  }

  /** Loads the collection `indexed`, then builds its indexes. The cluster must be healthy. */
  async startIndexBuilds() {
    const client = await new MongoClient(this.uri).connect();
    await this.indexBuilds.createCollection(client).finally(() => client.close());
    const writeSession = this.#startSession();
    await this.indexBuilds.insertDocuments(writeSession);
    this.#startLoop(100, (session) => this.indexBuilds.rebuildIndexes(session, writeSession));
    this.#startLoop(2000, (session) => this.indexBuilds.moveRange(session));
  }

  /**
   * Scans every collection through every router, on primaries, on followers and on primaries again.
   * Throws if a scan does not succeed within a minute.
   * @param {Partial<Operation>} [fields] Added to each record.
   */
  async scanCollections(fields = {}) {
    const session = this.#startSession();
    for (const collection of Object.keys(keyCounts)) {
      for (const follower of [false, true, true, false]) {
        for (const router of this.#clients.keys()) {
          session.fixedRouter = router;
          await this.#scanCollection(session, collection, { ...fields, follower });
        }
      }
    }
  }

  /**
   * @param {RecordingSession} session
   * @param {string} collection
   * @param {Partial<Operation>} fields
   */
  #scanCollection(session, collection, fields) {
    const selection = { keys: listKeys(0, keyCounts[collection]), form: 'full scan', filter: {} };
    const mode = { ...fields, causal: true };
    return waitUntil(
      `router ${session.fixedRouter ?? 'any'} scans ${collection}, follower=${fields.follower}`,
      async () => {
        const scan = this.#workload.readDocuments(session, collection, selection, mode);
        return (await scan).outcome === 'completed';
      },
    );
  }

  /** Appends to all of `permanent` through every router. Throws if one fails for a minute. */
  async writeToEveryShard() {
    const selection = { keys: listKeys(0, keyCounts.permanent), form: 'full scan', filter: {} };
    for (const router of this.#clients.keys()) {
      const session = this.#startSession();
      session.fixedRouter = router;
      await waitUntil(`router ${router} writes to every shard`, async () => {
        const [operation] = await this.#workload.appendEvent(session, 'permanent', selection, true);
        return operation.outcome === 'completed';
      });
    }
  }

  /** Writes once more, and reads each stream that still has its history up to that write. */
  async #drainStreams() {
    const writeSession = this.#startSession();
    // Only what a session has seen is ordered before its write.
    for (const collection of Object.keys(keyCounts)) {
      await this.#scanCollection(writeSession, collection, { follower: false });
    }
    const selection = { keys: [0], form: 'key', filter: { key: 0 } };
    const event = await waitUntil('the last write completes', async () => {
      const [operation] = await this.#workload.appendEvent(writeSession, 'permanent', selection);
      return operation.outcome === 'completed' ? operation.event : undefined;
    });
    const drains = this.#streams.map(({ consumer, session }) =>
      waitUntil(`the stream of session ${session.id} returns event ${event}`, async () => {
        return !consumer.isOpen || (await consumer.readCursor(session, event));
      }),
    );
    await Promise.all(drains);
  }

  /** Ends the workload and records the final state. Call it after the faults have ended. */
  async recordFinalState() {
    this.#isStopping = true;
    await Promise.all(this.#loops);
    await this.writeToEveryShard();
    await this.#drainStreams();
    await this.scanCollections({ final: true });
    await this.#operatorCommands?.compareMembers(this.#startSession());
    await this.#operatorCommands?.restoreBackups(this.#startSession());
    await this.#operatorCommands?.restorePointsInTime(
      this.#startSession(),
      this.#acknowledgedWrites,
    );
  }

  /**
   * Returns 0 to 10 ms after the next administration command of this name is sent.
   * @param {string} command
   */
  async waitUntilSent(command) {
    await once(this.#sentCommands, command, { signal: AbortSignal.timeout(60_000) });
    await sleep(randomInt(10));
  }

  async close() {
    this.#isStopping = true;
    await Promise.allSettled(this.#loops);
    await this.#operatorCommands?.deleteBackups();
    await finished(this.#output.end());
    await Promise.allSettled(this.#clients.map((client) => client.close()));
  }
}
