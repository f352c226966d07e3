// Reads a change stream through faults, and compares its events with the collection's documents.
import { getCurrentTime, getTokenTime } from '../harness/log_retention.js';
import { waitUntil } from '../harness/process.js';
import { Finding, hangTimeoutMs, retryableCodes } from './client.js';

/** @typedef {import('mongodb').Document} Document */

const historyLostCode = 286;
/** A trimmed log and an event above the size limit rightly end a stream. */
const finalCodes = [historyLostCode, 10334];
const cursorNotFoundCode = 43;
/** Each small update can look up a document of 16 MiB. */
const maxReadBytes = 128 * 2 ** 20;

/**
 * Throws unless events of `operationTypes` can have turned one list of digests into the other.
 * @param {string[]} oldDigests
 * @param {string[]} newDigests
 * @param {string[]} operationTypes
 */
export function compareEvents(oldDigests, newDigests, operationTypes) {
  const countEvents = (/** @type {string} */ type) =>
    operationTypes.filter((each) => each === type).length;
  const [insertCount, deleteCount] = ['insert', 'delete'].map(countEvents);
  const oldSet = new Set(oldDigests);
  const changedCount = newDigests.filter((digest) => !oldSet.has(digest)).length;
  const isCountEqual = oldDigests.length + insertCount - deleteCount === newDigests.length;
  if (isCountEqual && changedCount <= operationTypes.length - deleteCount) return;
  throw new Finding(
    'wrong events',
    `${operationTypes.length} events with ${insertCount} inserts and ${deleteCount} deletes, but ` +
      `${oldDigests.length} documents became ${newDigests.length}, of which ${changedCount} are new`,
  );
}

export class ChangeReader {
  /** @type {string} The position after the last event that was read. Tokens sort as text. */
  #token = '';

  /**
   * @param {import('./client.js').Client} client
   * @param {string} collection
   * @param {import('../differential/random.js').Random} random
   * @param {import('../harness/log_retention.js').LogRetention} logs
   */
  constructor(client, collection, random, logs) {
    this.logs = logs;
    this.client = client;
    this.random = random;
    this.scope = random.choose([
      { aggregate: collection, $db: client.database },
      { aggregate: 1, $db: client.database },
      { aggregate: 1, $db: 'admin' },
    ]);
    this.options = {
      ...random.maybe(50, { fullDocument: 'updateLookup' }),
      ...(this.scope.$db === 'admin' && { allChangesForCluster: true }),
    };
    this.filter = { 'ns.db': client.database, 'ns.coll': collection };
  }

  /**
   * Throws if `reply` reports a lost history although the logs hold the changes after `time`.
   * @param {Document} reply
   * @param {bigint} time
   */
  #checkHistory(reply, time) {
    if (reply.code !== historyLostCode || this.logs.listTrimmedSets(time).length > 0) return;
    throw new Finding('lost history', `every replica set holds time ${time}: ${reply.errmsg}`);
  }

  /**
   * @param {Document} start
   * @param {bigint} time Of `start`.
   */
  async #openStream(start, time) {
    const pipeline = [{ $changeStream: { ...this.options, ...start } }, { $match: this.filter }];
    const command = { ...this.scope, pipeline, cursor: { batchSize: 0 } };
    const reply = await this.client.requireCommand(command, ...finalCodes);
    this.#checkHistory(reply, time);
    return reply;
  }

  get #cursorName() {
    return this.scope.aggregate === 1 ? '$cmd.aggregate' : this.scope.aggregate;
  }

  /** @param {bigint} id */
  #closeCursor(id) {
    const command = { killCursors: this.#cursorName, cursors: [id], $db: this.scope.$db };
    return this.client.requireCommand(command);
  }

  /** Returns a token that follows every acknowledged write. */
  async #readCurrentToken() {
    // Large writes can fill a small log window even while a stream opens.
    const openCursor = async () => (await this.#openStream({}, getCurrentTime())).cursor;
    const cursor = await waitUntil('a change stream opens', openCursor, hangTimeoutMs).catch(
      (error) => {
        throw error instanceof Finding ? error : new Finding('hang', error.message);
      },
    );
    await this.#closeCursor(cursor.id);
    return cursor.postBatchResumeToken._data;
  }

  async skipEvents() {
    this.#token = await this.#readCurrentToken();
  }

  /**
   * @param {Document} cursor
   * @param {string[]} operationTypes Receives those of the batch.
   */
  #acceptBatch({ nextBatch, postBatchResumeToken }, operationTypes) {
    for (const { _id, operationType } of nextBatch) {
      if (_id._data <= this.#token)
        throw new Finding('wrong events', `token ${_id._data} follows ${this.#token}`);
      this.#token = _id._data;
      operationTypes.push(operationType);
    }
    this.#token = postBatchResumeToken._data;
  }

  /** Returns the operation types of the events since skipEvents, or null if the stream has ended. */
  async readEvents() {
    const { client, random } = this;
    const endToken = await this.#readCurrentToken();
    /** @type {string[]} */
    const operationTypes = [];
    let id;
    for (let progressMs = performance.now(), byteCount = 0; this.#token < endToken;) {
      if (performance.now() - progressMs > hangTimeoutMs)
        throw new Finding('hang', `a change stream stays at ${this.#token}`);
      const start = { [random.choose(['resumeAfter', 'startAfter'])]: { _data: this.#token } };
      id ??= (await this.#openStream(start, getTokenTime(this.#token))).cursor?.id;
      if (!id) return null;
      const batchSize = operationTypes.length < 20 ? random.choose([1, undefined]) : undefined;
      const reply = await client.requireCommand(
        {
          getMore: id,
          collection: this.#cursorName,
          batchSize,
          maxTimeMS: 50,
          $db: this.scope.$db,
        },
        ...[cursorNotFoundCode, ...retryableCodes, ...finalCodes],
      );
      byteCount += reply.bytes.length;
      this.#checkHistory(reply, getTokenTime(this.#token));
      if (finalCodes.includes(reply.code)) return null;
      // A repeated getMore can skip a batch.
      const canContinue = reply.ok && !client.wasRepeated;
      const previousToken = this.#token;
      if (canContinue) this.#acceptBatch(reply.cursor, operationTypes);
      if (this.#token > previousToken) progressMs = performance.now();
      if (canContinue && byteCount < maxReadBytes && random.drawChance(80)) continue;
      await this.#closeCursor(id);
      if (byteCount >= maxReadBytes) return null;
      id = undefined;
      client.port = random.choose(client.ports);
    }
    if (id) await this.#closeCursor(id);
    return operationTypes;
  }
}
