// Decides from a local cluster's log files whether code 286 or a gap in the archive is justified.
import { closeSync, fstatSync, openSync, readdirSync, readFileSync, readSync } from 'node:fs';
import path from 'node:path';
import { createInterface } from 'node:readline';

const memberCount = 3;
// See src/replication/log/format.cc and src/shard/state/log_entry.cc.
const segmentHeaderBytes = 40;
const recordHeaderBytes = 40;
const recordOffsets = { size: 8, kind: 12, index: 16, time: 32 };
const blockBytes = 4096;
const commandKind = 1;
const mutationHeaderBytes = 9;
const fragmentConsumptionKind = 7;

/**
 * Returns the result of `read`, or no element if a member has just deleted the file.
 * @template T
 * @param {() => T[]} read
 */
function readIfPresent(read) {
  try {
    return read();
  } catch (error) {
    if (/** @type {NodeJS.ErrnoException} */ (error).code === 'ENOENT') return [];
    throw error;
  }
}

/**
 * Returns each segment's size, and the time after which it and its successors hold every entry.
 * @param {string} directory
 */
function readSegments(directory) {
  const readSegment = (/** @type {string} */ name) => {
    const file = path.join(directory, name);
    const descriptor = openSync(file, 'r');
    try {
      const record = Buffer.alloc(recordHeaderBytes);
      readSync(descriptor, record, { position: segmentHeaderBytes });
      const firstIndex = BigInt(path.parse(name).name);
      const time = firstIndex === 1n ? 0n : record.readBigUInt64LE(recordOffsets.time);
      // A new or recycled file has no record of its own yet.
      const isWritten = record.readBigUInt64LE(recordOffsets.index) === firstIndex;
      const startTime = isWritten ? time : undefined;
      return [{ file, firstIndex, byteCount: fstatSync(descriptor).size, startTime }];
    } finally {
      closeSync(descriptor);
    }
  };
  return readIfPresent(() => readdirSync(directory))
    .filter((name) => name.endsWith('.segment'))
    .sort()
    .flatMap((name) => readIfPresent(() => readSegment(name)));
}

/**
 * Returns the indexes of the entries that hold the fragments of a shard's large writes after `time`.
 * @param {{file: string, firstIndex: bigint}} segment
 * @param {bigint} time
 */
function listFragmentIndexes({ file, firstIndex }, time) {
  // A segment that is gone by now has been trimmed, and no log holds index 0.
  const [bytes] = readIfPresent(() => [readFileSync(file)]);
  if (!bytes) return [0n];
  const indexes = [];
  for (let offset = segmentHeaderBytes, index = firstIndex; ; index++) {
    const start = [offset, Math.ceil(offset / blockBytes) * blockBytes].find(
      (candidate) =>
        candidate + recordHeaderBytes <= bytes.length &&
        bytes.readBigUInt64LE(candidate + recordOffsets.index) === index,
    );
    if (start === undefined) return indexes;
    offset = start + recordHeaderBytes + bytes.readUInt32LE(start + recordOffsets.size);
    if (bytes.readUInt32LE(start + recordOffsets.kind) !== commandKind) continue;
    if (bytes.readBigUInt64LE(start + recordOffsets.time) <= time) continue;
    let rest = bytes.subarray(start + recordHeaderBytes + 1, offset);
    while (rest.length >= mutationHeaderBytes) {
      const value = rest.subarray(mutationHeaderBytes + rest.readUInt32LE(1));
      if (rest[0] === fragmentConsumptionKind && value.length >= 8)
        indexes.push(value.readBigUInt64LE());
      rest = value.subarray(rest.readUInt32LE(5));
    }
  }
}

/**
 * Returns the time of a resume token, less one tick: later events may have the same time.
 * @param {string} tokenData
 */
export function getTokenTime(tokenData) {
  return BigInt(`0x${tokenData.slice(2, 18)}`) - 1n;
}

/** Returns a hybrid time that precedes every write from now on. */
export function getCurrentTime() {
  return BigInt(Math.floor(Date.now() / 1000)) << 32n;
}

/**
 * Returns the hybrid times in a message of the archiver or of roll-forward.
 * @param {string} text
 */
export function parseTimes(text) {
  return [...text.matchAll(/ UTC \((\d+):(\d+)\)/g)].map(
    ([, seconds, counter]) => (BigInt(seconds) << 32n) | BigInt(counter),
  );
}

/** Call its methods as soon as the loss is reported, because later trimming would excuse it. */
export class LogRetention {
  /** @type {Map<string, bigint>} */
  #stopTimes = new Map();

  /**
   * @param {string} clusterDirectory
   * @param {number} windowBytes The cluster's log_window_bytes.
   */
  constructor(clusterDirectory, windowBytes) {
    this.clusterDirectory = clusterDirectory;
    this.windowBytes = windowBytes;
  }

  /**
   * Call it before stopping a shard that has been removed.
   * @param {string} shard
   */
  addStoppedShard(shard) {
    this.#stopTimes.set(shard, getCurrentTime() + (1n << 32n));
  }

  /**
   * @param {string} member
   * @param {bigint} time
   */
  #hasTrimmed(member, time) {
    const segments = readSegments(path.join(this.clusterDirectory, member, 'replication/log'));
    const index = segments.findLastIndex(
      ({ startTime }) => startTime !== undefined && startTime <= time,
    );
    // A trimmed file is deleted in the background. The window includes one spare segment.
    const isTrimmed = (/** @type {number} */ first) =>
      first < 0 ||
      segments.slice(first).reduce((sum, { byteCount }) => sum + byteCount, 0) >
        this.windowBytes - Math.min(this.windowBytes / 8, 16 * 2 ** 20);
    if (isTrimmed(index)) return true;
    if (member.startsWith('config')) return false;
    return segments
      .slice(index)
      .flatMap((segment) => listFragmentIndexes(segment, time))
      .some((entry) => isTrimmed(segments.findLastIndex(({ firstIndex }) => firstIndex <= entry)));
  }

  /**
   * Returns the replica sets of which no member holds every change after `time`.
   * @param {bigint} time
   */
  listTrimmedSets(time) {
    /** @type {Map<string, number>} */
    const counts = new Map();
    for (const member of readdirSync(this.clusterDirectory)) {
      const [, replicaSet] = /^(config|shard\d+)-\d+$/.exec(member) ?? [];
      if (!replicaSet) continue;
      if (time < (this.#stopTimes.get(replicaSet) ?? 0n) || this.#hasTrimmed(member, time)) {
        counts.set(replicaSet, (counts.get(replicaSet) ?? 0) + 1);
      }
    }
    // A replaced member's directory remains for a moment.
    return [...counts].filter(([, count]) => count >= memberCount).map(([name]) => name);
  }

  /**
   * Calls `handleGap` for each gap that a running `waybill archive` logs.
   * @param {import('node:child_process').ChildProcessWithoutNullStreams} archiver
   * @param {(gap: ArchiveGap) => void} handleGap
   */
  watchArchiver(archiver, handleGap) {
    createInterface({ input: archiver.stderr }).on('line', (line) => {
      if (!line.includes('archive_gap')) return;
      const [startTime, endTime] = parseTimes(line);
      const [, replicaSet] = /the log of (\w+) no longer holds/.exec(line) ?? [];
      const isTrimmed = this.listTrimmedSets(startTime).includes(replicaSet);
      handleGap({ line, replicaSet, startTime, endTime, isTrimmed });
    });
  }
}

/**
 * @typedef {object} ArchiveGap
 * @property {string} line Of the archiver's log.
 * @property {string} replicaSet
 * @property {bigint} startTime
 * @property {bigint} endTime
 * @property {boolean} isTrimmed No member held the changes after `startTime`.
 */
