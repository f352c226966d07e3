// Reads a change stream of the database, and resumes it through another router again and again.
import { randomInt } from 'node:crypto';
import { getCurrentTime, getTokenTime } from '../harness/log_retention.js';
import { databaseName, formatClusterTime, historyLostCode } from './history.js';
import { extractVersion } from './session.js';

/** @typedef {import('./session.js').RecordingSession} RecordingSession */
/** @typedef {import('./history.js').Change} Change */
/** @typedef {import('mongodb').Document} Document */

/** An older cursor is closed at its next empty batch. */
const maxCursorAgeMs = 3000;

/**
 * @param {Document} change
 * @returns {Change}
 */
function extractChange({ operationType, clusterTime, ns, documentKey, ...change }) {
  const common = {
    ...{ type: operationType, time: formatClusterTime(clusterTime), collection: ns?.coll },
    key: documentKey?.key ?? documentKey?._id,
  };
  if (change.fullDocument) {
    const { last, count, isDamaged } = extractVersion(change.fullDocument);
    return { ...common, event: last, count, isDamaged };
  }
  if (!change.updateDescription) return common;
  const { updatedFields, removedFields } = change.updateDescription;
  const { last, count, ...otherFields } = updatedFields;
  const isAsSent = JSON.stringify(otherFields) === `{"events.${count - 1}":${last}}`;
  return { ...common, event: last, count, isDamaged: !isAsSent || removedFields.length > 0 };
}

export class StreamConsumer {
  /** @type {any} */
  #resumeToken;
  #streamCount = 0;

  /**
   * @param {number} maxChangeCount Each cursor is closed after a random lower number of changes.
   * @param {import('../harness/log_retention.js').LogRetention} [logs]
   */
  constructor(maxChangeCount, logs) {
    this.logs = logs;
    this.maxChangeCount = maxChangeCount;
  }

  /** False before the first cursor has opened, and after the stream's history is lost. */
  get isOpen() {
    return this.#resumeToken !== undefined;
  }

  /**
   * Records the changes that one cursor returns. After code 286, the next call opens a new stream.
   * @param {RecordingSession} session
   * @param {number} [lastEvent] The event of the workload's last write.
   * @returns {Promise<boolean>} Whether the cursor returned `lastEvent`.
   */
  async readCursor(session, lastEvent) {
    const command = this.isOpen ? 'resume stream' : 'open stream';
    if (!this.isOpen) this.#streamCount++;
    /** @type {Change[]} */
    const changes = [];
    const stream = `${session.id}.${this.#streamCount}`;
    /** @type {import('./session.js').Request} */
    const request = { action: 'watch', command, collection: '', keys: [], stream, changes };
    const startTime = getCurrentTime();
    const deadline = performance.now() + (this.isOpen ? maxCursorAgeMs : 0);
    const changeCount = randomInt(1, this.maxChangeCount);
    const hasLastEvent = () => lastEvent !== undefined && changes.at(-1)?.event === lastEvent;
    const { attempts } = await session.run(request, async (client) => {
      const cursor = client.db(databaseName).watch([], {
        [randomInt(2) ? 'resumeAfter' : 'startAfter']: this.#resumeToken,
        batchSize: randomInt(50, 1000),
        maxAwaitTimeMS: 100,
      });
      try {
        for (let isDone = false; !isDone;) {
          const change = await cursor.tryNext();
          if (change) changes.push(extractChange(change));
          this.#resumeToken = change?._id ?? cursor.resumeToken ?? this.#resumeToken;
          isDone = change
            ? hasLastEvent() || changes.length >= changeCount
            : performance.now() > deadline;
        }
      } catch (error) {
        if (/** @type {any} */ (error).code === historyLostCode) {
          const time = this.isOpen ? getTokenTime(this.#resumeToken._data) : startTime;
          request.isTrimmed = Boolean(this.logs?.listTrimmedSets(time).length);
        }
        throw error;
      } finally {
        await cursor.close().catch(() => {});
      }
      return hasLastEvent() ? { final: true } : {};
    });
    if (attempts[0].code === historyLostCode) this.#resumeToken = undefined;
    return hasLastEvent();
  }
}
