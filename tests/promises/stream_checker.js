// The promises of docs/change_streams.md, over the changes that the recorder's streams returned.
import { isReportedAsNotApplied, pushesEvent } from './history.js';

/** @typedef {import('./checkers.js').HistoryIndex} HistoryIndex */
/** @typedef {import('./checkers.js').Violation} Violation */
/** @typedef {import('./history.js').Operation} Operation */
/** @typedef {import('./history.js').Change} Change */
/** @typedef {{name: string, opening: Operation, changes: Change[]}} Stream */

/**
 * Joins the cursors of each stream.
 * @param {Operation[]} operations Sorted by start.
 * @returns {Stream[]}
 */
export function listStreams(operations) {
  /** @type {Map<string, Stream>} */
  const streams = new Map();
  for (const operation of operations) {
    const { stream: name, changes = [] } = operation;
    if (name === undefined) continue;
    const stream = streams.get(name) ?? { name, opening: operation, changes: [] };
    streams.set(name, stream);
    for (const change of changes) stream.changes.push(change);
  }
  return [...streams.values()];
}

/** The documents that a prefix of a stream leaves. */
export class ReplayedDocuments {
  /** @type {Map<string | undefined, Map<number | undefined, Change>>} */
  #latestChanges = new Map();
  #droppedCollections = new Set();

  /** @param {Change} change */
  applyChange(change) {
    if (change.type === 'drop') {
      this.#droppedCollections.add(change.collection);
      this.#latestChanges.delete(change.collection);
      return;
    }
    const changes = this.#latestChanges.get(change.collection) ?? new Map();
    this.#latestChanges.set(change.collection, changes.set(change.key, change));
  }

  /**
   * Returns the document's number of events, 0 if there is none, and its last event. Returns
   * undefined if the stream has not mentioned the document.
   * @param {string | undefined} collection
   * @param {number | undefined} key
   */
  getState(collection, key) {
    const change = this.#latestChanges.get(collection)?.get(key);
    if (!change && !this.#droppedCollections.has(collection)) return undefined;
    return { count: change?.count ?? 0, event: change?.event };
  }

  /**
   * Returns one of `keys` whose document in `documents` is not the replayed one.
   * @param {string} collection
   * @param {number[]} keys
   * @param {import('./history.js').Version[]} documents
   */
  findDifferentKey(collection, keys, documents) {
    const documentsByKey = new Map(documents.map((document) => [document.key, document]));
    return keys.find((key) => {
      const [state, document] = [this.getState(collection, key), documentsByKey.get(key)];
      return state && (state.count !== (document?.count ?? 0) || state.event !== document?.last);
    });
  }
}

/**
 * Returns why `change` cannot follow the earlier changes of its stream, if it cannot.
 * @param {HistoryIndex} index
 * @param {Stream} stream
 * @param {Change} change
 * @param {ReplayedDocuments} replayed
 */
function findChangeError(index, { opening }, change, replayed) {
  const { type, collection = '', key = -1, event, count = 0 } = change;
  if (type === 'drop') return undefined;
  const previous = replayed.getState(collection, key);
  if (type === 'delete') return previous?.count === 0 ? 'deletes a missing document' : undefined;
  if (type !== (count === 1 ? 'insert' : 'update')) return 'has the wrong operationType';
  if (change.isDamaged) return 'does not hold the fields that were written';
  const write = index.writes.get(event);
  if (write?.collection !== collection || !write.keys.includes(key)) return 'was never sent';
  if (isReportedAsNotApplied(write)) return 'was reported as not applied';
  if (write.outcome === 'completed' && write.end < opening.start) return 'precedes the stream';
  if (previous && previous.count !== count - 1) return `follows count=${previous.count}`;
  const { lists } = index.getKeyHistory(collection, key).observed;
  for (const events of lists.values()) {
    const isSameDocument = events[count - 1] === event || events[count - 2] === previous?.event;
    if (!previous?.event || events.length < count || !isSameDocument) continue;
    if (events[count - 1] !== event || events[count - 2] !== previous.event) {
      return 'disagrees with a version that was read';
    }
  }
  return undefined;
}

/**
 * Each change continues its document's earlier ones, and together they give the final documents.
 * @param {HistoryIndex} index
 * @param {Stream} stream
 * @returns {Generator<Violation>}
 */
function* checkDocumentOrder(index, stream) {
  const replayed = new ReplayedDocuments();
  let time = '';
  for (const change of stream.changes) {
    const error =
      change.time < time
        ? `follows time ${time}`
        : findChangeError(index, stream, change, replayed);
    const operation = index.writes.get(change.event);
    if (error) yield { message: `${JSON.stringify(change)} ${error}`, operation };
    replayed.applyChange(change);
    time = change.time;
  }
  const dropCount = stream.changes.filter(({ type }) => type === 'drop').length;
  const sentDrops = index.operations.filter(
    ({ action, outcome, end }) =>
      action === 'drop' && (outcome !== 'completed' || end > stream.opening.start),
  );
  if (dropCount > sentDrops.length) {
    yield { message: `${dropCount} drops were returned, but ${sentDrops.length} were sent` };
  }
  if (!index.operations.some((one) => one.final && one.stream === stream.name)) return;
  const finalScans = index.operations.filter((one) => one.final && one.documents && !one.follower);
  for (const scan of new Map(finalScans.map((one) => [one.collection, one])).values()) {
    const key = replayed.findDifferentKey(scan.collection, scan.keys, scan.documents ?? []);
    if (key !== undefined) {
      yield { message: `the changes of ${scan.collection}/${key} do not give its final version` };
    }
  }
}

/**
 * Returns the positions of each event's changes.
 * @param {Stream} stream
 */
function indexPositions({ changes }) {
  /** @type {Map<number | undefined, number[]>} */
  const positions = new Map();
  for (const [position, { event }] of changes.entries()) {
    if (event === undefined) continue;
    if (!positions.has(event)) positions.set(event, []);
    positions.get(event)?.push(position);
  }
  return positions;
}

/**
 * An acknowledged write between the stream's opening and its last change has one change per document.
 * @param {HistoryIndex} index
 * @param {Stream} stream
 * @returns {Generator<Violation>}
 */
function* checkExactlyOnce(index, stream) {
  const positions = indexPositions(stream);
  const lastTime = stream.changes.at(-1)?.time ?? '';
  for (const [event, operation] of index.writes) {
    const { multi, count, outcome, start, operationTime = lastTime } = operation;
    const changeCount = positions.get(event)?.length ?? 0;
    const maxCount = multi ? (count ?? Infinity) : 1;
    const isExpected =
      outcome === 'completed' &&
      !isReportedAsNotApplied(operation) &&
      start > stream.opening.end &&
      operationTime < lastTime;
    if (changeCount > maxCount || (isExpected && changeCount < maxCount)) {
      yield { message: `event ${event} has ${changeCount} changes, not ${maxCount}`, operation };
    }
  }
}

/**
 * A write's changes follow those that its session had written or read before.
 * @param {HistoryIndex} index
 * @param {Stream} stream
 * @returns {Generator<Violation>}
 */
function* checkSessionOrder(index, stream) {
  const positions = indexPositions(stream);
  /** @type {Map<number, {start: number, earlier: number, seen: number}>} */
  const sessions = new Map();
  for (const operation of index.operations) {
    const { session, start, event, outcome, causal, documents = [] } = operation;
    const isWrite = pushesEvent(operation);
    if (!isWrite && !causal) continue;
    const state = sessions.get(session) ?? { start, earlier: -1, seen: -1 };
    sessions.set(session, state);
    // The statements of one batch have one start, and are not ordered among themselves.
    if (start > state.start) Object.assign(state, { start, earlier: state.seen });
    const written = (isWrite && positions.get(event)) || [];
    if (written[0] < state.earlier) {
      const earlier = JSON.stringify(stream.changes[state.earlier]);
      yield { message: `event ${event} precedes ${earlier}, which its session saw`, operation };
    }
    if (outcome !== 'completed') continue;
    const read = documents.map(({ key, last }) =>
      positions.get(last)?.find((position) => stream.changes[position].key === key),
    );
    for (const position of [...written, ...read]) state.seen = Math.max(state.seen, position ?? -1);
  }
}

/**
 * Two streams return the same changes for the times that both cover.
 * @param {Stream} left
 * @param {Stream} right
 * @returns {Generator<Violation>}
 */
function* checkSameOrder(left, right) {
  const firstTime = [left, right].map(({ changes }) => changes[0]?.time ?? '').sort()[1];
  const lastTime = [left, right].map(({ changes }) => changes.at(-1)?.time ?? '').sort()[0];
  const [leftLines, rightLines] = [left, right].map(({ changes }) =>
    changes
      .filter(({ time }) => time > firstTime && time < lastTime)
      .map((one) => JSON.stringify(one)),
  );
  for (let position = 0; position < Math.max(leftLines.length, rightLines.length); position++) {
    if (leftLines[position] === rightLines[position]) continue;
    yield { message: `${leftLines[position]} is ${rightLines[position]} in stream ${right.name}` };
    return;
  }
}

/**
 * @param {HistoryIndex} index
 * @returns {Generator<Violation>}
 */
export function* checkChangeStreams(index) {
  const streams = listStreams(index.operations).filter(({ changes }) => changes.length > 0);
  for (const [rank, stream] of streams.entries()) {
    const violations = [
      ...checkDocumentOrder(index, stream),
      ...checkExactlyOnce(index, stream),
      ...checkSessionOrder(index, stream),
      ...streams.slice(rank + 1).flatMap((other) => [...checkSameOrder(stream, other)]),
    ];
    for (const { message, operation } of violations) {
      yield { message: `stream ${stream.name}: ${message}`, operation };
    }
  }
}
