// One checker per promise of docs/guarantees.md, over a recorded history.
import {
  expectedCounts,
  historyLostCode,
  isReportedAsNotApplied,
  keyCounts,
  listVersions,
  overloadCode,
  pushesEvent,
} from './history.js';
import { findUnexplainedOperation, ObservedVersions } from './linearizability.js';
import { checkPointInTimeRestores } from './restore_checker.js';
import { checkChangeStreams } from './stream_checker.js';

/** @typedef {import('./history.js').History} History */
/** @typedef {import('./history.js').Operation} Operation */
/** @typedef {{message: string, operation?: Operation}} Violation */
/** @typedef {{collection: string, key: number, operations: Operation[], observed: ObservedVersions}} KeyHistory */

/** The tolerated difference between clock rates, by which the follower lag bound scales. */
const clockDriftMargin = 0.1;
/** How long a router keeps retrying a command without maxTimeMS. */
const requestTimeoutMs = 10_000;
/** Codes that drivers retry, and an expired maxTimeMS. */
const retryableCodes = [6, 7, 89, 91, 134, 189, 262, 9001, 10107, 11600, 11602, 13435, 13436, 50];

/** A history, indexed by key and by event. */
export class HistoryIndex {
  /** @type {Map<string, KeyHistory>} */
  keyHistories = new Map();
  /** @type {Map<number | undefined, Operation>} */
  writes = new Map();
  /** @type {Map<number | undefined, number[]>} The keys in which each event was observed. */
  eventKeys = new Map();

  /**
   * @param {History} history
   * @param {number} maxFollowerLagMs
   */
  constructor({ operations, routerCount }, maxFollowerLagMs) {
    this.operations = operations.toSorted((left, right) => left.start - right.start);
    this.routerCount = routerCount;
    this.followerLagMs = maxFollowerLagMs * (1 + clockDriftMargin);
    for (const operation of this.operations) {
      if (pushesEvent(operation)) this.writes.set(operation.event, operation);
      for (const key of operation.keys) {
        this.getKeyHistory(operation.collection, key).operations.push(operation);
      }
    }
    for (const keyHistory of this.keyHistories.values()) {
      const { key, operations } = keyHistory;
      keyHistory.observed = new ObservedVersions(
        operations.flatMap((operation) => listVersions(operation, key)),
      );
      for (const event of [...keyHistory.observed.lists.values()].flat()) {
        this.eventKeys.set(event, [...(this.eventKeys.get(event) ?? []), key]);
      }
    }
  }

  /**
   * @param {string} collection
   * @param {number} key
   */
  getKeyHistory(collection, key) {
    const name = `${collection}/${key}`;
    let keyHistory = this.keyHistories.get(name);
    if (!keyHistory) {
      keyHistory = { collection, key, operations: [], observed: new ObservedVersions([]) };
      this.keyHistories.set(name, keyHistory);
    }
    return keyHistory;
  }
}

/**
 * @param {KeyHistory} keyHistory
 * @param {number} [followerLagMs] If absent, follower reads are omitted.
 * @returns {Violation | undefined}
 */
function findOrderViolation({ collection, key, operations, observed }, followerLagMs) {
  const included = operations.filter((one) => followerLagMs !== undefined || !one.follower);
  const result = findUnexplainedOperation(key, included, observed, followerLagMs ?? 0);
  if (!result) return undefined;
  const states = new Set(result.states.map(({ document, length }) => `${document}:${length}`));
  return {
    message: `no order of ${collection}/${key} explains this reply; possible states (first event:length) were ${[...states]}`,
    operation: result.operation,
  };
}

/**
 * Writes, drops and primary reads of each key are linearizable.
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
function* checkSavedMeansMajority(index) {
  for (const keyHistory of index.keyHistories.values()) {
    const violation = findOrderViolation(keyHistory);
    if (violation) yield violation;
  }
}

/**
 * Each document is returned and counted once, and each write is applied once, where it was sent.
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
function* checkSingleOwner(index) {
  for (const [event, keys] of index.eventKeys) {
    const operation = index.writes.get(event);
    const maxCount = operation?.multi ? (operation.count ?? Infinity) : 1;
    if (!keys.every((key) => operation?.keys.includes(key))) {
      yield { message: `event ${event} is in keys ${keys}, to which it was not sent`, operation };
    } else if (keys.length > maxCount || new Set(keys).size < keys.length) {
      yield { message: `event ${event} was applied too often, to keys ${keys}`, operation };
    }
  }
  for (const operation of index.operations) {
    const { action, collection, documents = [], bounds = [], count, event, keys } = operation;
    if (new Set(documents.map(({ _id }) => _id)).size < documents.length) {
      yield { message: 'a reply holds one document twice', operation };
    }
    const selectedKeys = new Set(keys);
    const matchesFilter = (/** @type {import('./history.js').Version} */ { key, events, last }) =>
      selectedKeys.has(key) &&
      (event === undefined ||
        (operation.command === 'lookup events' ? events.includes(event) : last === event));
    if (!documents.every(matchesFilter)) {
      yield { message: 'a returned document does not match the request', operation };
    }
    const isSorted = documents.every(
      ({ key }, rank) => rank === 0 || key <= documents[rank - 1].key,
    );
    if (operation.command.startsWith('sorted') && !isSorted) {
      yield { message: 'a sorted reply is not in descending key order', operation };
    }
    const results = new Set(operation.attempts.flatMap(({ result }) => result ?? []));
    if (results.size > 1) yield { message: 'a duplicate got a different reply', operation };
    if (operation.outcome !== 'completed') continue;
    if (
      action === 'count' &&
      count !== expectedCounts[collection] &&
      !mayPrecedeLoad(index, operation)
    ) {
      yield { message: `count is ${count}, expected ${expectedCounts[collection]}`, operation };
    }
    if (action === 'append' && collection === 'permanent') {
      const expected = operation.multi ? keys.length : 1;
      if (index.eventKeys.get(event)?.length !== expected || (count ?? expected) !== expected) {
        yield { message: `event ${event} is not in exactly ${expected} documents`, operation };
      }
    }
    const edges = bounds.flat();
    const isContiguous = bounds.every(([min], rank) => rank === 0 || min === bounds[rank - 1][1]);
    const isComplete = edges[0]?.includes('$minKey') && edges.at(-1)?.includes('$maxKey');
    if (bounds.length > 0 && !(isContiguous && isComplete)) {
      yield { message: 'config.chunks has a gap or an overlap', operation };
    }
  }
}

/**
 * Returns true for a follower read that may reflect a time before `permanent` was loaded, which
 * follows the load of `large`.
 * @param {HistoryIndex} index
 * @param {Operation} operation
 */
function mayPrecedeLoad(index, { follower, start }) {
  const load = index.operations.find(
    (one) =>
      one.action === 'insert' && one.collection === 'permanent' && one.outcome === 'completed',
  );
  return follower && start - index.followerLagMs < (load?.end ?? 0);
}

/**
 * All members produce the same versions: no increment is doubled, no two lists diverge, and at the
 * end followers and primaries return the same documents.
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
function* checkIdempotentReplay(index) {
  for (const operation of index.operations) {
    if (operation.action === 'compare' && operation.outcome !== 'completed') {
      yield { message: `compare-members failed: ${operation.output}`, operation };
    }
    for (const { key, events, count, last, isDamaged } of operation.documents ?? []) {
      if (isDamaged) yield { message: `a constant field of key ${key} has changed`, operation };
      if (count !== events.length || last !== events.at(-1)) {
        yield { message: `count or last of key ${key} disagrees with its events`, operation };
      }
      const longest = index.getKeyHistory(operation.collection, key).observed.lists.get(events[0]);
      if (!events.every((event, position) => event === longest?.[position])) {
        yield { message: `events of key ${key} diverge from ${longest}`, operation };
      }
    }
  }
  for (const collection of Object.keys(keyCounts)) {
    const scans = listFinalScans(index, collection);
    const contents = scans.map(({ documents = [] }) =>
      JSON.stringify(documents.toSorted((left, right) => left._id - right._id)),
    );
    // A write with an unknown outcome may still take effect between the first and the last scan.
    if (contents[0] !== contents.at(-1)) continue;
    const operation = scans.find((_, position) => contents[position] !== contents[0]);
    if (operation) yield { message: `final scans of ${collection} differ`, operation };
  }
}

/**
 * @param {HistoryIndex} index
 * @param {string} collection
 */
function listFinalScans(index, collection) {
  return index.operations.filter(
    (one) => one.final && one.collection === collection && one.outcome === 'completed',
  );
}

/**
 * Follower reads return committed versions, within the lag bound, and monotonically per session.
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
function* checkBoundedFollowerReads(index) {
  for (const keyHistory of index.keyHistories.values()) {
    const violation = findOrderViolation(keyHistory, index.followerLagMs);
    if (violation && !findOrderViolation(keyHistory)) yield violation;
  }
}

/**
 * Returns true if a connection to `router` failed while the operation ran. A cursor ends with its
 * router, but survives migrations and failovers.
 * @param {HistoryIndex} index
 * @param {Operation} operation
 * @param {number} router
 */
function overlapsRouterFailure(index, { start, end }, router) {
  return index.operations.some(
    (one) =>
      one.start < end &&
      one.end > start &&
      one.attempts.some((attempt) => attempt.router === router && attempt.error && !attempt.code),
  );
}

/**
 * Returns true if an index of the operation's collection may have been dropped while it ran.
 * @param {HistoryIndex} index
 * @param {Operation} operation
 */
function overlapsIndexDrop(index, { collection, start, end, follower }) {
  const earliest = start - (follower ? index.followerLagMs : 0);
  return index.operations.some(
    (one) =>
      one.command === 'dropIndexes' &&
      one.collection === collection &&
      one.start < end &&
      one.end + (one.outcome === 'unknown' ? requestTimeoutMs : 0) > earliest,
  );
}

/**
 * @param {HistoryIndex} index
 * @param {Operation} operation
 * @param {import('./history.js').Attempt} attempt
 */
function isDocumentedError(index, operation, attempt) {
  const { action, collection, retryable } = operation;
  const { code, labels, duplicate } = attempt;
  if (code === undefined) return true;
  if (code === 262 && retryable) return labels?.includes('RetryableWriteError');
  if (code === overloadCode) {
    // An entry of writeErrors has no labels.
    const isWrite = retryable !== undefined;
    const expectedLabels = ['SystemOverloadedError', ...(isWrite ? ['NoWritesPerformed'] : [])];
    return !labels || expectedLabels.every((label) => labels.includes(label));
  }
  if (code === 175)
    return (
      collection === 'recreated' ||
      (/index/.test(attempt.error ?? '') && overlapsIndexDrop(index, operation))
    );
  if (code === historyLostCode) return action === 'watch' && operation.isTrimmed;
  if (code === 225) return duplicate;
  if (code === 11000) return action === 'upsert' || (duplicate && collection === 'recreated');
  if (code === 43) return overlapsRouterFailure(index, operation, attempt.router);
  return retryableCodes.includes(code);
}

/**
 * A write that was reported as not applied never appears, every error is a documented one, and
 * after the faults every router serves every collection.
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
function* checkRefuseDontGuess(index) {
  for (const operation of index.operations) {
    const { action, event } = operation;
    if (pushesEvent(operation) && isReportedAsNotApplied(operation) && index.eventKeys.has(event)) {
      yield { message: `event ${event} was reported as not applied, but was read`, operation };
    }
    if (action === 'administer' || action === 'drop') continue;
    const attempt = operation.attempts.find((one) => !isDocumentedError(index, operation, one));
    if (attempt)
      yield { message: `undocumented error ${attempt.code}: ${attempt.error}`, operation };
  }
  for (const collection of Object.keys(keyCounts)) {
    const routers = new Set(listFinalScans(index, collection).map((one) => one.attempts[0].router));
    if (routers.size < index.routerCount) {
      yield {
        message: `${routers.size} of ${index.routerCount} routers served ${collection} at the end`,
      };
    }
  }
}

/**
 * If a backup holds a write, it holds what that session had written or read before. Each document
 * of a backup is also checked as a primary read.
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
function* checkConsistentBackup(index) {
  const operations = index.operations.filter(({ collection }) => collection === 'permanent');
  for (const backup of operations.filter(({ command }) => command === 'restore')) {
    const heldEvents = new Set(backup.documents?.flatMap(({ events }) => events));
    /** @type {Map<number, number>} Per session, an event that it has seen and the backup lacks. */
    const missingEvents = new Map();
    for (const operation of operations) {
      const { session, event = 0, outcome, causal, documents = [] } = operation;
      const isWrite = pushesEvent(operation);
      const missingEvent = missingEvents.get(session);
      if (isWrite && missingEvent && heldEvents.has(event)) {
        yield { message: `a backup holds event ${event} but not ${missingEvent}`, operation };
        break;
      }
      if (outcome !== 'completed' || !(isWrite || causal)) continue;
      const seenEvents = documents.map(({ last }) => last);
      // The statements of one batch are not ordered among themselves.
      if (isWrite && index.eventKeys.has(event) && !operation.command.includes('batch')) {
        seenEvents.push(event);
      }
      const missing = seenEvents.find((one) => !heldEvents.has(one));
      if (missing) missingEvents.set(session, missing);
    }
  }
}

/**
 * A built index has an entry for every constant document, and none for a replaced value. Look-ups of
 * the written documents are checked as reads.
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
function* checkCompleteIndexes(index) {
  for (const operation of index.operations) {
    const { action, outcome, count, expectedCount } = operation;
    if (action === 'index count' && outcome === 'completed' && count !== expectedCount) {
      yield { message: `an index gave count ${count}, expected ${expectedCount}`, operation };
    }
  }
}

const checkers = {
  saved_means_majority: checkSavedMeansMajority,
  single_owner: checkSingleOwner,
  idempotent_replay: checkIdempotentReplay,
  bounded_follower_reads: checkBoundedFollowerReads,
  refuse_dont_guess: checkRefuseDontGuess,
  consistent_backup: checkConsistentBackup,
  complete_indexes: checkCompleteIndexes,
  change_streams: checkChangeStreams,
  point_in_time_restore: checkPointInTimeRestores,
};

/**
 * Returns the violations of all promises.
 * @param {History} history
 * @param {number} [maxFollowerLagMs] The cluster's `max_follower_lag_ms`.
 */
export function checkHistory(history, maxFollowerLagMs = 2000) {
  const index = new HistoryIndex(history, maxFollowerLagMs);
  return Object.entries(checkers).flatMap(([promise, checkPromise]) =>
    [...checkPromise(index)].map((violation) => ({ promise, ...violation })),
  );
}

/**
 * Counts operations by kind and outcome, and failed attempts by code.
 * @param {History} history
 */
export function summarizeHistory({ operations }) {
  /** @type {Record<string, Record<string, number>>} */
  const counts = {};
  const increment = (/** @type {string} */ row, /** @type {string | number} */ column) => {
    counts[row] ??= {};
    counts[row][column] = (counts[row][column] ?? 0) + 1;
  };
  for (const { action, command, follower, outcome, attempts, changes = [] } of operations) {
    for (const { type } of changes) increment('changes', type);
    increment('total', outcome);
    increment(
      action === 'administer' ? command : action + (follower ? ' on follower' : ''),
      outcome,
    );
    if (attempts.filter(({ duplicate }) => !duplicate).length > 1) increment('retried', outcome);
    for (const { error, code } of attempts) if (error) increment('errors', code ?? 'network');
  }
  return counts;
}
