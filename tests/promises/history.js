// The format of a recorded history: one JSON object per line, a header first.
import { createReadStream } from 'node:fs';
import { createInterface } from 'node:readline';

export const formatVersion = 1;
export const databaseName = 'promise_check';
/** Keys per value of the indexed field `group`, and per scan or multi-document write. */
export const groupSize = 8;
/** The error code with which a router refuses a command, such as one for a stalled shard. */
export const overloadCode = 462;
/** The error code for a change stream whose position is no longer in every log. */
export const historyLostCode = 286;

/**
 * `permanent` never loses a document, so its counts are known. `churn` has deletes and few keys.
 * `unique` has a new `_id` per insert, so only its unique index prevents two documents per key.
 * `recreated` is dropped and sharded again, alternately by range and by hash.
 * `large` holds 64 MB, more than the members' caches, and never loses a document with an even key.
 * `bulky` has documents of 80 to 640 KB.
 * @type {Record<string, number>}
 */
export const keyCounts = {
  permanent: 1024,
  churn: 64,
  unique: 32,
  recreated: 32,
  large: 16_384,
  bulky: 8,
};
/** @type {Record<string, number>} The only correct result of a count, per collection. */
export const expectedCounts = { permanent: keyCounts.permanent, large: keyCounts.large / 2 };
/** The field `residue` is the key modulo this number. It has no index. */
export const residueModulus = 512;

/**
 * @typedef {object} Version A document as a client received it.
 * @property {number} _id
 * @property {number} key The shard key.
 * @property {number[]} events One unique number per write. `events[0]` identifies the document.
 * @property {number} count Incremented by each write.
 * @property {number} last Set to its event by each write.
 * @property {boolean} [isDamaged] Its field `first`, `padding` or `attachment` is not as inserted.
 */

/**
 * @typedef {object} Change One element of a change stream.
 * @property {string} type Its operationType.
 * @property {string} time Its clusterTime, from formatClusterTime().
 * @property {string} [collection]
 * @property {number} [key]
 * @property {number} [event] The event that an insert or an update pushed.
 * @property {number} [count] The document's number of events afterwards.
 * @property {boolean} [isDamaged] Its other fields are not those that were written.
 */

/**
 * @typedef {object} Attempt One request to one router.
 * @property {number} router
 * @property {string} [error] The message, if the request failed.
 * @property {number} [code] Absent for a network error.
 * @property {string[]} [labels]
 * @property {boolean} [duplicate] Sent although an earlier attempt had succeeded.
 * @property {string} [result] The reply's counts and document, to compare duplicates.
 */

/**
 * @typedef {object} Operation One statement, with all its attempts.
 * @property {string} action insert, upsert, append, remove, read, lookup, count, drop, duplicate,
 *   index count, ranges, compare, watch, archive gap, roll forward or administer.
 * @property {string} command The form in which it was sent.
 * @property {string} collection
 * @property {number} session
 * @property {number} start Milliseconds on the recorder's monotonic clock.
 * @property {number} end
 * @property {'completed' | 'refused' | 'unknown'} outcome
 * @property {Attempt[]} attempts
 * @property {number[]} keys The keys that the filter selects.
 * @property {number} [event] The event that a write pushes, or that a lookup searches for.
 * @property {number[]} [targets] A remove matches only documents whose first event is listed.
 * @property {boolean} [multi] updateMany or deleteMany.
 * @property {boolean} [retryable] Sent with a txnNumber.
 * @property {boolean} [existed] Whether a single write found a document.
 * @property {number} [count] The reply's count of documents.
 * @property {number} [expectedCount] The only correct result of an index count.
 * @property {Version[]} [documents]
 * @property {boolean} [follower]
 * @property {boolean} [causal]
 * @property {boolean} [final] Sent after the faults and the workload ended.
 * @property {string} [output] What a failed operator command printed.
 * @property {boolean} [isTrimmed] When code 286 or a gap in the archive was reported, the log files
 *   showed that no member of a replica set held those changes.
 * @property {string} [operationTime] Of a write's reply, from formatClusterTime().
 * @property {string} [stream] Names the change stream that a cursor opened or resumed.
 * @property {Change[]} [changes] What that cursor returned.
 * @property {import('./restore_checker.js').Cut} [cut] The documents of a point-in-time restore.
 * @property {string[][]} [bounds] The minimum and maximum of each range in config.chunks.
 */

/** @typedef {{formatVersion: number, startUnixMs: number, routerCount: number}} Header */
/** @typedef {Header & {operations: Operation[]}} History */

/**
 * @param {string} file
 * @returns {Promise<History>}
 */
export async function readHistory(file) {
  const records = [];
  for await (const line of createInterface({ input: createReadStream(file) })) {
    records.push(JSON.parse(line));
  }
  const header = records.shift();
  if (header?.formatVersion !== formatVersion) {
    throw new Error(
      `${file}: formatVersion is ${header?.formatVersion}, expected ${formatVersion}`,
    );
  }
  return { ...header, operations: records };
}

/**
 * Returns the constant field of a document. It makes migrations take several messages and small log
 * windows overflow. One document in eight is large enough for its updates to be logged as patches.
 * @param {number} firstEvent
 */
export function buildPadding(firstEvent) {
  return `${firstEvent} `.repeat(firstEvent % 8 === 0 ? 2500 : 200);
}

/**
 * Returns the constant field of a document of `bulky`.
 * @param {number} firstEvent
 */
export function buildAttachment(firstEvent) {
  return `${firstEvent} `.repeat(10_000 * (1 + (firstEvent % 8)));
}

/**
 * Returns `SECONDS:INCREMENT` with leading zeros, so that the strings sort as the times do.
 * @param {{t: number, i: number}} timestamp
 */
export function formatClusterTime({ t, i }) {
  return [t, i].map((part) => String(part).padStart(10, '0')).join(':');
}

/** @type {WeakMap<Operation, Map<number, Version[]>>} */
const versionsByOperation = new WeakMap();

/**
 * Returns the documents with `key` in the reply of `operation`.
 * @param {Operation} operation
 * @param {number} key
 */
export function listVersions(operation, key) {
  const { documents = [] } = operation;
  if (documents.length <= groupSize) return documents.filter((version) => version.key === key);
  let versions = versionsByOperation.get(operation);
  if (!versions) {
    versions = new Map();
    for (const one of documents) versions.set(one.key, [...(versions.get(one.key) ?? []), one]);
    versionsByOperation.set(operation, versions);
  }
  return versions.get(key) ?? [];
}

/** @param {Operation} write */
export function isReportedAsNotApplied({ action, outcome, existed }) {
  if (outcome === 'refused') return true;
  return action === 'insert' ? existed === true : action === 'append' && existed === false;
}

/** @param {Operation} operation */
export function pushesEvent(operation) {
  return ['insert', 'upsert', 'append'].includes(operation.action);
}
