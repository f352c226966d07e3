// The promises of docs/backup.md for a backup that was rolled forward to a point in time.
import { keyCounts, pushesEvent } from './history.js';
import { listStreams, ReplayedDocuments } from './stream_checker.js';
import { listKeys } from './workload.js';

/** @typedef {import('./checkers.js').HistoryIndex} HistoryIndex */
/** @typedef {import('./checkers.js').Violation} Violation */
/** @typedef {import('./history.js').Operation} Operation */
/** @typedef {{before: string, collections: Record<string, import('./history.js').Version[]>}} Cut */

/**
 * Returns the events that `cut` holds, and those that it provably lacks: any other of `permanent`,
 * and elsewhere the later ones of a document that it holds.
 * @param {HistoryIndex} index
 * @param {Cut} cut
 */
function classifyEvents(index, { collections }) {
  const [held, missing] = [new Set(), new Set()];
  for (const [collection, documents] of Object.entries(collections)) {
    for (const { key, events } of documents) {
      for (const event of events) held.add(event);
      const longest = index.getKeyHistory(collection, key).observed.lists.get(events[0]) ?? [];
      for (const event of longest.slice(events.length)) missing.add(event);
    }
  }
  for (const [event, { collection }] of index.writes) {
    const isLost = collection === 'permanent' && index.eventKeys.has(event) && !held.has(event);
    if (isLost && collections.permanent) missing.add(event);
  }
  return { held, missing };
}

/**
 * Each document is intact, is there once, and is a version of one that clients wrote.
 * @param {HistoryIndex} index
 * @param {Cut} cut
 * @returns {Generator<Violation>}
 */
function* checkDocuments(index, { collections }) {
  for (const [collection, documents] of Object.entries(collections)) {
    if (new Set(documents.map(({ key }) => key)).size < documents.length) {
      yield { message: `${collection} holds one key twice` };
    }
    for (const { key, events, count, last, isDamaged } of documents) {
      const longest = index.getKeyHistory(collection, key).observed.lists.get(events[0]) ?? [];
      const isWritten = events.every(
        (event, position) =>
          event === (longest[position] ?? event) && index.writes.get(event)?.keys.includes(key),
      );
      const hasRepeats = new Set(events).size < events.length;
      if (
        !isWritten ||
        hasRepeats ||
        isDamaged ||
        count !== events.length ||
        last !== events.at(-1)
      ) {
        yield { message: `${collection}/${key} is not a version that was written` };
      }
    }
  }
}

/**
 * The cut holds each write with an earlier operationTime. It holds no write whose session had seen
 * the cut's time, or had written or read an event that the cut lacks. An operationTime is only an
 * upper bound of a write's time, so checkAgainstStreams() decides the remaining writes.
 * @param {HistoryIndex} index
 * @param {Cut} cut
 * @returns {Generator<Violation>}
 */
function* checkWrites(index, cut) {
  const { held, missing } = classifyEvents(index, cut);
  /** @type {Map<number, {start: number, reason: string}>} Per session, its first later operation. */
  const laterOperations = new Map();
  for (const operation of index.operations) {
    const { session, start, event, outcome, causal, documents = [] } = operation;
    const isWrite = pushesEvent(operation);
    const later = laterOperations.get(session);
    if (isWrite && held.has(event) && later && later.start < start) {
      yield {
        message: `it holds event ${event}, whose session had seen ${later.reason}`,
        operation,
      };
    }
    if (outcome !== 'completed' || !(isWrite || causal)) continue;
    const { operationTime } = operation;
    if (isWrite && missing.has(event) && operationTime && operationTime < cut.before) {
      yield { message: `it lacks event ${event} of operationTime ${operationTime}`, operation };
    }
    if (later) continue;
    const seenEvents = [...(isWrite ? [event] : []), ...documents.map(({ last }) => last)];
    // A reader may have seen only the part of an updateMany that the cut holds.
    const missingEvent = seenEvents.find((one) => missing.has(one) && !held.has(one));
    if (missingEvent) {
      laterOperations.set(session, { start, reason: `the missing event ${missingEvent}` });
    } else if (operationTime && operationTime >= cut.before) {
      laterOperations.set(session, { start, reason: `time ${operationTime}` });
    }
  }
}

/**
 * The cut holds exactly the documents that a stream's changes before its time leave.
 * @param {import('./stream_checker.js').Stream[]} streams
 * @param {Cut} cut
 * @returns {Generator<Violation>}
 */
function* checkAgainstStreams(streams, { before, collections }) {
  for (const { name, changes } of streams) {
    if ((changes.at(-1)?.time ?? '') < before) continue;
    const replayed = new ReplayedDocuments();
    for (const change of changes) if (change.time < before) replayed.applyChange(change);
    for (const [collection, documents] of Object.entries(collections)) {
      const keys = listKeys(0, keyCounts[collection]);
      const key = replayed.findDifferentKey(collection, keys, documents);
      if (key !== undefined) yield { message: `${collection}/${key} differs from stream ${name}` };
    }
  }
}

/**
 * Returns true if `output` refuses a time within a drop, and a drop of that collection may have
 * outlasted a backup's cut, which can lie anywhere between the backup's start and end.
 * @param {HistoryIndex} index
 * @param {string} output Of a failed roll-forward.
 */
function reportsUnfinishedDrop({ operations }, output) {
  const [, name] = /the backup lacks \w+\.(\w+), whose drop began/.exec(output) ?? [];
  const backups = operations.filter(({ command }) => command === 'backup');
  return operations.some(
    ({ action, collection, start, end, outcome }) =>
      action === 'drop' &&
      collection === name &&
      backups.some((backup) => start < backup.end && (end > backup.start || outcome === 'unknown')),
  );
}

/**
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
export function* checkPointInTimeRestores(index) {
  const streams = listStreams(index.operations);
  for (const operation of index.operations.filter(({ action }) => action === 'archive gap')) {
    if (!operation.isTrimmed) yield { message: 'a member held the skipped changes', operation };
  }
  for (const operation of index.operations.filter(({ action }) => action === 'roll forward')) {
    const { cut, output = '' } = operation;
    if (!cut) {
      if (!operation.isTrimmed && !reportsUnfinishedDrop(index, output))
        yield { message: `roll-forward: ${output}`, operation };
      continue;
    }
    for (const violation of [
      ...checkDocuments(index, cut),
      ...checkWrites(index, cut),
      ...checkAgainstStreams(streams, cut),
    ]) {
      yield { ...violation, message: `the cut before ${cut.before}: ${violation.message}` };
    }
  }
}
