// Sends commands as a driver does, with retries, and checks what holds for every reply.
import { isUtf8 } from 'node:buffer';
import { randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { BSON } from 'mongodb';
import { splitElements } from '../differential/connection.js';
import { encodeMessage, encodeSequence, sendRawMessage } from '../harness/wire.js';
import { describeValue, DocumentTooLargeError, encodeValue } from './encoding.js';
import { maxDocumentBytes } from './values.js';

/** @typedef {import('mongodb').Document} Document */
/** @typedef {Document & {bytes: Buffer}} Reply */

/** A fault of the cluster, as opposed to an error of this program. */
export class Finding extends Error {
  /**
   * @param {string} kind
   * @param {string} details
   */
  constructor(kind, details) {
    super(`${kind}: ${details}`);
    this.kind = kind;
  }
}

/** A command without a final reply after this time hangs, whatever the load of the host. */
export const hangTimeoutMs = 120_000;
/** What each update of a batch adds to that time, since one of a long indexed array takes 200 ms. */
const updateTimeoutMs = 500;
/** MongoDB's limit on a reply, less the 21 bytes that precede its body. */
const maxReplyBytes = maxDocumentBytes + 32 * 1024 - 21;
/** No upsert is applied after ids of this size. */
const maxUpsertedBytes = 36_000_000;
export const retryableCodes = [6, 7, 89, 91, 133, 189, 262, 462, 9001, 10107, 11600, 11602, 13435];
/** InternalError, UnknownError, ProtocolError, and the codes that a router must translate. */
const isInternalCode = (/** @type {number} */ code) =>
  [1, 8, 17].includes(code) || (code > 9_000_000 && code < 9_001_000);
/** @type {Record<string, string>} */
const sequenceNames = { insert: 'documents', update: 'updates', delete: 'deletes' };

/**
 * Returns null for a command that exceeds the message limit.
 * @param {Document} command
 */
function encodeCommand(command) {
  try {
    const name = sequenceNames[Object.keys(command)[0]];
    const list = command[name];
    if (!Array.isArray(list)) return encodeMessage(encodeValue(command));
    const elements = splitElements(encodeValue(list));
    if (elements.some(({ type }) => type !== 3)) return encodeMessage(encodeValue(command));
    const message = encodeMessage(
      encodeValue({ ...command, [name]: undefined }),
      encodeSequence(name, Buffer.concat(elements.map(({ payload }) => payload))),
    );
    return message.length <= 48_000_000 ? message : null;
  } catch (error) {
    if (error instanceof DocumentTooLargeError) return null;
    throw error;
  }
}

/**
 * @param {Buffer} document
 * @param {string[]} path
 * @returns {Buffer | undefined} The payload of the element at `path`.
 */
export function findPayload(document, ...path) {
  const payload = splitElements(document).find(({ name }) => name === path[0])?.payload;
  return payload && path.length > 1 ? findPayload(payload, ...path.slice(1)) : payload;
}

/**
 * The ids of applied upserts must be reported, so only they may take a reply past maxReplyBytes.
 * @param {Buffer} bytes
 */
function checkLargeReply(bytes) {
  const upserted = findPayload(bytes, 'upserted') ?? Buffer.alloc(5);
  if (bytes.length - upserted.length > maxReplyBytes || bytes.length > 48_000_000 - 21)
    throw new Finding('malformed reply', `${bytes.length} bytes`);
  const idBytes = splitElements(upserted)
    .slice(0, -1)
    .reduce((sum, { payload }) => sum + (findPayload(payload, '_id')?.length ?? 0), 0);
  if (idBytes > maxUpsertedBytes)
    throw new Finding('malformed reply', `an upsert follows ${idBytes} bytes of upserted ids`);
}

/**
 * @param {Buffer} bytes
 * @param {boolean} hasInvalidText Whether the client's own values may be invalid UTF-8.
 * @returns {Reply}
 */
export function checkReply(bytes, hasInvalidText) {
  if (bytes.length > maxReplyBytes) checkLargeReply(bytes);
  let reply;
  try {
    reply = BSON.deserialize(bytes, {
      bsonRegExp: true,
      useBigInt64: true,
      validation: { utf8: !hasInvalidText },
    });
  } catch (error) {
    throw new Finding(
      'malformed reply',
      `${error} in ${describeValue(bytes.toString('utf8', 0, 190))}`,
    );
  }
  const writeErrors = splitElements(findPayload(bytes, 'writeErrors') ?? Buffer.alloc(5));
  for (const error of [bytes, ...writeErrors.map(({ payload }) => payload)]) {
    const message = findPayload(error, 'errmsg')?.subarray(4, -1);
    if (!message) continue;
    const code = findPayload(error, 'code')?.readInt32LE() ?? 1;
    const description = `code ${code}, ${describeValue(message.toString().slice(0, 200))}`;
    if (!isUtf8(message))
      throw new Finding('malformed reply', `errmsg is not UTF-8: ${description}`);
    if (isInternalCode(code)) throw new Finding('internal error', description);
  }
  return { ...reply, bytes };
}

export class Client {
  /** @type {string[]} Every command so far and its outcome. */
  history = [];
  /** Whether an attempt of the last command, before the one that was answered, may have applied. */
  wasRepeated = false;
  /** When the latest attempt of a command began, by performance.now(). */
  attemptStartMs = 0;
  hangTimeoutMs = hangTimeoutMs;
  /** Whether another client's shardCollection is running, which ends the collection's cursors. */
  isShardingConcurrent = false;
  /** @type {Record<string, Buffer>} The messages of a reply that was a finding, by file name. */
  failedMessages = {};

  /**
   * @param {number[]} ports The routers.
   * @param {string} database
   * @param {boolean} hasInvalidText
   * @param {AbortSignal} signal Ends all retries.
   */
  constructor(ports, database, hasInvalidText, signal) {
    this.ports = ports;
    this.port = ports[0];
    this.database = database;
    this.hasInvalidText = hasInvalidText;
    this.signal = signal;
  }

  /**
   * Returns the first reply that a driver would not retry, or null if no message can hold `command`.
   * @param {Document} command
   * @param {number} [timeoutMs] By default it grows with the number of updates.
   * @returns {Promise<Reply | null>}
   */
  async runCommand(command, timeoutMs) {
    const message = encodeCommand({ ...command, $db: command.$db ?? this.database });
    if (!message) return null;
    const startMs = performance.now();
    const updateCount =
      Array.isArray(command.updates) && !command.maxTimeMS ? command.updates.length : 0;
    timeoutMs ??= this.hangTimeoutMs + updateTimeoutMs * updateCount;
    this.history.push(`${new Date().toISOString()} ${describeValue(command).slice(0, 3000)}`);
    for (this.wasRepeated = false; ; this.wasRepeated = true) {
      this.signal.throwIfAborted();
      this.attemptStartMs = performance.now();
      const reply = await this.#sendMessage(message, timeoutMs);
      /** @type {Document} */
      const { bytes, cursor, ...summary } = reply ?? { bytes: null, errmsg: 'connection closed' };
      const elapsedMs = Math.round(performance.now() - startMs);
      const outcome = describeValue({ ...summary, $clusterTime: undefined, cursorId: cursor?.id });
      this.history.push(`  ${elapsedMs} ms, ${bytes?.length} bytes: ${outcome.slice(0, 600)}`);
      if (reply && !retryableCodes.includes(reply.code)) return reply;
      if (reply && 'maxTimeMS' in command) return reply;
      if (elapsedMs > timeoutMs) throw new Finding('hang', `after ${elapsedMs} ms: ${outcome}`);
      if (!reply) this.port = this.ports[(this.ports.indexOf(this.port) + 1) % this.ports.length];
      await sleep(200);
    }
  }

  /**
   * Runs `command`, while `killer` sends killOp for it whenever currentOp lists it.
   * @param {Document} command
   * @param {Client} killer
   * @param {(isFinished: () => boolean) => Promise<void>} [waitBeforeKill]
   */
  async runKilledCommand(command, killer, waitBeforeKill) {
    const comment = randomUUID();
    let isFinished = false;
    const killOperations = async () => {
      await waitBeforeKill?.(() => isFinished);
      while (!isFinished) {
        const filter = { 'command.comment': comment, $db: 'admin' };
        const { inprog } = await killer.requireCommand({ currentOp: 1, ...filter });
        for (const { opid } of inprog) {
          await killer.requireCommand({ killOp: 1, op: opid, $db: 'admin' });
        }
      }
    };
    const reply = this.runCommand({ ...command, comment }).finally(() => (isFinished = true));
    return (await Promise.all([reply, killOperations()]))[0];
  }

  /**
   * @param {Buffer} message
   * @param {number} timeoutMs
   */
  async #sendMessage(message, timeoutMs) {
    const bytes = await sendRawMessage(this.port, message, { timeoutMs }).catch((error) => {
      if (error.code === 'ECONNREFUSED' || error.code === 'ECONNRESET') return null;
      throw error.code ? error : new Finding('hang', error.message);
    });
    if (!bytes) return null;
    try {
      return checkReply(bytes, this.hasInvalidText);
    } catch (error) {
      this.failedMessages = { 'request.bin': message, 'reply.bson': bytes };
      throw error;
    }
  }

  /**
   * Runs a command that must succeed, or fail with one of `acceptedCodes`.
   * @param {Document} command
   * @param {number[]} acceptedCodes
   */
  async requireCommand(command, ...acceptedCodes) {
    const reply = await this.runCommand(command);
    const error = reply?.writeErrors?.[0] ?? (reply?.ok ? null : reply);
    if (reply && (!error || acceptedCodes.includes(error.code))) return reply;
    throw new Finding(
      'refusal',
      `${Object.keys(command)[0]}: code ${error?.code}, ${describeValue(error?.errmsg)}`,
    );
  }

  /**
   * Passes each result of a query that must succeed to `decode`, and returns the list of results.
   * @template T
   * @param {Document} command
   * @param {(document: Buffer) => T} decode
   * @returns {Promise<T[]>}
   */
  async readAll(command, decode) {
    /** @type {T[]} */
    const results = [];
    const acceptedCodes = this.isShardingConcurrent ? [175] : [];
    let reply = await this.requireCommand(command, ...acceptedCodes);
    if (!reply.ok) return this.readAll(command, decode);
    for (let batchName = 'firstBatch'; ; batchName = 'nextBatch') {
      const batch = /** @type {Buffer} */ (findPayload(reply.bytes, 'cursor', batchName));
      for (const { payload } of splitElements(batch)) results.push(decode(payload));
      if (reply.cursor.id === 0n) return results;
      const getMore = {
        getMore: reply.cursor.id,
        collection: Object.values(command)[0],
        $db: command.$db,
      };
      reply = await this.requireCommand(getMore, 43, ...acceptedCodes);
      // A restarted router has lost its cursors, and a repeated getMore can skip a batch.
      if (this.wasRepeated || !reply.ok) return this.readAll(command, decode);
    }
  }
}
