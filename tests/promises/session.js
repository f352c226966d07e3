// One logical client session that uses every router and records each request and reply.
import { randomInt } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { Long, MongoNetworkError, MongoServerError, MongoServerSelectionError } from 'mongodb';
import {
  buildAttachment,
  buildPadding,
  databaseName,
  formatClusterTime,
  overloadCode,
} from './history.js';

/** @typedef {import('./history.js').Operation} Operation */
/** @typedef {import('./history.js').Attempt} Attempt */
/** @typedef {import('mongodb').Document} Document */
/** @typedef {import('mongodb').MongoClient} MongoClient */
/** @typedef {import('mongodb').ClientSession} ClientSession */
/** @typedef {Pick<Operation, 'action' | 'command' | 'collection' | 'keys'> & Partial<Operation>} Request */

const maxAttemptCount = 4;
/** Longer than the driver's timeouts for a connection and for a reply together. */
const writeTimeoutMs = 15_000;
const duplicateKeyCode = 11000;
/** The codes after which the manual leaves the effect of a write open. */
const unknownOutcomeCodes = [175, 217, 225];

/**
 * @template T
 * @param {T[]} values
 */
export function pickRandom(values) {
  return values[randomInt(values.length)];
}

/**
 * Rethrows an error that comes from neither the server nor the network.
 * @param {any} error
 */
function describeError(error) {
  if (error instanceof MongoServerError) {
    return { error: error.message, code: Number(error.code), labels: error.errorLabels };
  }
  // The driver does not wrap the error of a write to a socket that the router has just closed.
  if (
    ['EPIPE', 'ECONNRESET'].includes(error.code) ||
    error instanceof MongoNetworkError ||
    error instanceof MongoServerSelectionError
  ) {
    return { error: `${error.name}: ${error.message}` };
  }
  throw error;
}

/**
 * The driver never settles a command whose socket closes while it waits to send a large request.
 * @param {Promise<Document>} reply
 * @returns {Promise<Document>}
 */
function applyWriteTimeout(reply) {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(
      () => reject(new MongoNetworkError(`no result within writeTimeoutMs=${writeTimeoutMs}`)),
      writeTimeoutMs,
    );
    reply.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/** @param {Attempt} attempt */
function isRefusal({ code, labels }) {
  return labels?.includes('NoWritesPerformed') || code === overloadCode;
}

/** @param {Document} document */
export function extractVersion({ _id, key, events, count, last, first, padding, attachment }) {
  const isDamaged =
    first !== events[0] ||
    (padding !== undefined && padding !== buildPadding(first)) ||
    (attachment !== undefined && attachment !== buildAttachment(first));
  return { _id, key, events, count, last, ...(isDamaged && { isDamaged }) };
}

/**
 * Returns the outcome of statement `index` according to a reply with `ok: 1`.
 * @param {Request} request
 * @param {number} index
 * @param {Document} reply
 * @param {number} statementCount
 * @returns {Partial<Operation>}
 */
function interpretReply(request, index, reply, statementCount) {
  const error = reply.writeErrors?.find((/** @type {Document} */ entry) => entry.index === index);
  if (error?.code === duplicateKeyCode && request.action === 'insert') {
    return { outcome: 'completed', existed: true };
  }
  if (error) {
    if (unknownOutcomeCodes.includes(error.code)) return { outcome: 'unknown' };
    // A multi-document statement has stopped after the counted documents.
    return request.multi && reply.n > 0
      ? { outcome: 'unknown', count: reply.n }
      : { outcome: 'refused' };
  }
  if (reply.writeConcernError) return { outcome: 'unknown' };
  if (request.action === 'insert') return { outcome: 'completed', existed: false };
  if (reply.lastErrorObject) {
    return {
      outcome: 'completed',
      existed: reply.lastErrorObject.n === 1 && !('upserted' in reply.lastErrorObject),
      documents: reply.value ? [extractVersion(reply.value)] : [],
    };
  }
  if (request.multi) return { outcome: 'completed', count: reply.n };
  if (request.action === 'upsert') {
    const isInserted = reply.upserted?.some((/** @type {Document} */ item) => item.index === index);
    return { outcome: 'completed', existed: !isInserted };
  }
  return { outcome: 'completed', existed: statementCount === 1 ? reply.n > 0 : undefined };
}

export class RecordingSession {
  /** @type {number | undefined} If set, each operation starts at this router. */
  fixedRouter;
  /** The maxTimeMS of requests; by default long enough for a failover. */
  timeoutMs = 2000;
  /** @type {(command: string) => void} Called before each read and administration command. */
  onSend = () => {};
  #transactionNumber = 0;
  /** @type {{request: Request, command: Document} | undefined} An earlier write that took effect. */
  #appliedWrite;

  /**
   * @param {number} id
   * @param {MongoClient[]} clients One per router.
   * @param {(operation: Operation) => void} record
   */
  constructor(id, clients, record) {
    this.id = id;
    this.clients = clients;
    this.record = record;
    // A driver session belongs to one client, so the sessions share their lsid and their times.
    this.sessions = clients.map((client) => client.startSession({ causalConsistency: true }));
    for (const session of this.sessions) {
      session.serverSession.id = this.sessions[0].serverSession.id;
    }
  }

  #pickRouter() {
    return this.fixedRouter ?? randomInt(this.clients.length);
  }

  /**
   * @template T
   * @param {number} router
   * @param {(client: MongoClient, session: ClientSession) => Promise<T>} send
   * @returns {Promise<{attempt: Attempt, reply?: T}>}
   */
  async #sendAttempt(router, send) {
    const session = this.sessions[router];
    for (const { clusterTime, operationTime } of this.sessions) {
      if (clusterTime) session.advanceClusterTime(clusterTime);
      if (operationTime) session.advanceOperationTime(operationTime);
    }
    try {
      return { attempt: { router }, reply: await send(this.clients[router], session) };
    } catch (error) {
      const attempt = { router, ...describeError(error) };
      await sleep(10);
      return { attempt };
    }
  }

  /**
   * @param {number} router
   * @param {Document} command
   */
  async #sendWrite(router, command) {
    // A very short timeout abandons the write in flight.
    const maxTimeMS = Math.random() < 0.05 ? randomInt(1, 20) : this.timeoutMs;
    const { attempt, reply } = await this.#sendAttempt(router, (client, session) =>
      applyWriteTimeout(client.db(databaseName).command({ ...command, maxTimeMS }, { session })),
    );
    const error = reply?.writeErrors?.find(
      (/** @type {Document} */ entry) => entry.code !== duplicateKeyCode,
    );
    if (error) Object.assign(attempt, { error: error.errmsg, code: error.code });
    if (reply && !reply.writeErrors) {
      const { n, upserted, lastErrorObject, value } = reply;
      attempt.result = JSON.stringify([n, upserted, lastErrorObject, value?.events]);
    }
    return { attempt, reply };
  }

  /**
   * Sends a write command with one statement per element of `requests`. A retryable one is retried
   * through other routers, and sometimes repeated after its success or after the next write.
   * @param {Request[]} requests
   * @param {Document} command
   */
  async write(requests, command) {
    const retryable = !requests[0].multi && Math.random() < 0.9;
    if (retryable) command = { ...command, txnNumber: Long.fromNumber(++this.#transactionNumber) };
    command = { ...command, writeConcern: { w: pickRandom([1, 'majority']) } };
    const start = performance.now();
    let router = this.#pickRouter();
    /** @type {Attempt[]} */
    const attempts = [];
    let reply;
    do {
      const response = await this.#sendWrite(router, command);
      router = (router + 1) % this.clients.length;
      attempts.push(response.attempt);
      reply = response.reply;
      if (unknownOutcomeCodes.includes(response.attempt.code ?? 0)) break;
      // A successful retry would hide a refused attempt that took effect.
      if (attempts.every(isRefusal) && Math.random() < 0.5) break;
    } while (!reply && retryable && attempts.length < maxAttemptCount);
    const end = performance.now();

    const isRefused = attempts.every(isRefusal);
    /** @type {Operation[]} */
    const operations = requests.map((request, index) => ({
      ...request,
      ...{ session: this.id, start, end, attempts, retryable },
      outcome: isRefused ? 'refused' : 'unknown',
      operationTime: reply?.operationTime && formatClusterTime(reply.operationTime),
      ...(reply && interpretReply(request, index, reply, requests.length)),
    }));
    const appliedCount = reply?.writeErrors ? 0 : (reply?.lastErrorObject ?? reply)?.n;
    const isApplied = retryable && appliedCount === requests.length;
    if (isApplied && Math.random() < 0.1) {
      await sleep(randomInt(100));
      const { attempt } = await this.#sendWrite(router, command);
      attempts.push({ ...attempt, duplicate: true });
    }
    operations.forEach(this.record);
    if (Math.random() < 0.05) await this.#repeatAppliedWrite();
    if (isApplied && Math.random() < 0.1) this.#appliedWrite = { request: requests[0], command };
    return operations;
  }

  /** Sends a delayed duplicate. Whatever the reply, its events must not appear a second time. */
  async #repeatAppliedWrite() {
    if (!this.#appliedWrite) return;
    const { request, command } = this.#appliedWrite;
    const start = performance.now();
    const { attempt } = await this.#sendWrite(this.#pickRouter(), command);
    this.record({
      ...{ ...request, action: 'duplicate', command: 'delayed duplicate', session: this.id },
      ...{ start, end: performance.now(), attempts: [{ ...attempt, duplicate: true }] },
      outcome: attempt.error ? 'refused' : 'completed',
    });
  }

  /**
   * Runs a read or an administration command once. `send` returns the fields to record.
   * @param {Request} request
   * @param {(client: MongoClient, session: ClientSession) => Promise<Partial<Operation>>} send
   */
  async run(request, send) {
    this.onSend(request.command);
    const start = performance.now();
    const { attempt, reply } = await this.#sendAttempt(this.#pickRouter(), send);
    /** @type {Operation} */
    const operation = {
      ...{ ...request, session: this.id, start, end: performance.now() },
      attempts: [attempt],
      outcome: reply ? 'completed' : 'unknown',
      ...reply,
    };
    this.record(operation);
    return operation;
  }
}
