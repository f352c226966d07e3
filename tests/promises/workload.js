// The reads and writes that the recorder sends.
import { randomInt } from 'node:crypto';
import {
  buildAttachment,
  buildPadding,
  databaseName,
  groupSize,
  keyCounts,
  residueModulus,
} from './history.js';
import { extractVersion, pickRandom } from './session.js';

/** @typedef {import('./session.js').RecordingSession} RecordingSession */
/** @typedef {import('./session.js').Request} Request */
/** @typedef {import('./history.js').Operation} Operation */
/** @typedef {import('mongodb').Document} Document */

/** @type {import('mongodb').ReadConcernLevel[]} A causal session permits only the first two. */
const readConcerns = ['local', 'majority', 'available', 'linearizable'];
const smallCollections = Object.keys(keyCounts).filter(
  (name) => !['large', 'bulky'].includes(name),
);

/**
 * @param {number} first
 * @param {number} count
 */
export function listKeys(first, count) {
  return Array.from({ length: count }, (_, index) => first + index);
}

/** @param {number} key */
function getGroup(key) {
  return Math.floor(key / groupSize);
}

/**
 * Returns the keys of the group of `key` and a filter for them, by shard key or by secondary index.
 * @param {number} key
 */
function selectGroup(key) {
  const keys = listKeys(getGroup(key) * groupSize, groupSize);
  return pickRandom([
    { keys, form: 'key range', filter: { key: { $gte: keys[0], $lt: keys[0] + groupSize } } },
    { keys, form: 'key list', filter: { key: { $in: keys } } },
    { keys, form: 'index', filter: { group: getGroup(key) } },
  ]);
}

/**
 * Returns a filter for which each shard reads all of `large`, in key order or through an index.
 * @param {number} residue
 */
function selectResidue(residue) {
  const keys = listKeys(0, keyCounts.large / residueModulus).map(
    (index) => index * residueModulus + residue,
  );
  return Math.random() < 0.8
    ? { keys, form: 'long scan', filter: { residue } }
    : { keys, form: 'long index scan', filter: { residue, group: { $gte: 0 } } };
}

/** Returns mostly one of four residues, so that long scans return recently written documents. */
function pickResidue() {
  return randomInt(Math.random() < 0.9 ? 4 : residueModulus);
}

/**
 * Chooses by weight.
 * @param {[weight: number, run: () => Promise<unknown>][]} choices
 */
function runRandomChoice(choices) {
  let remainder = Math.random() * choices.reduce((sum, [weight]) => sum + weight, 0);
  const [, run] = choices.find(([weight]) => (remainder -= weight) < 0) ?? choices[0];
  return run();
}

/**
 * Returns a filter for one key, sometimes without the shard key.
 * @param {string} collection
 * @param {number} key
 */
function selectKey(collection, key) {
  if (collection === 'unique') return { keys: [key], form: 'key', filter: { key } };
  return pickRandom([
    { keys: [key], form: 'key', filter: { key } },
    { keys: [key], form: 'key and _id', filter: { key, _id: key } },
    { keys: [key], form: '_id', filter: { _id: key } },
  ]);
}

/** @param {number} event */
function buildUpdate(event) {
  return { $push: { events: event }, $inc: { count: 1 }, $set: { last: event } };
}

/**
 * @param {string} collection
 * @param {number} key
 * @param {number} event
 */
function buildConstantFields(collection, key, event) {
  return {
    _id: collection === 'unique' ? event : key,
    group: getGroup(key),
    residue: key % residueModulus,
    first: event,
    padding: buildPadding(event),
    ...(collection === 'bulky' && { attachment: buildAttachment(event) }),
  };
}

/**
 * Returns a key, skewed toward a few that are spread over the key space.
 * @param {string} collection
 */
function pickKey(collection) {
  const keyCount = keyCounts[collection];
  return (Math.floor(keyCount * Math.random() ** 2) * 37) % keyCount;
}

function pickReadMode() {
  const value = Math.random();
  return { follower: value < 0.4, causal: value < 0.3 };
}

/**
 * A primary read has no session, so that no afterClusterTime can hide a stale primary.
 * @param {Partial<Operation>} mode
 * @param {import('mongodb').ClientSession} session
 * @param {number} maxTimeMS
 */
export function buildReadOptions({ follower, causal }, session, maxTimeMS) {
  return {
    readPreference: follower ? /** @type {const} */ ('secondary') : undefined,
    session: causal ? session : undefined,
    readConcern: {
      level: pickRandom(follower || causal ? readConcerns.slice(0, 2) : readConcerns),
    },
    maxTimeMS,
  };
}

export class Workload {
  #lastEvent = 1_000_000;
  /** @type {Map<string, import('./history.js').Version>} The latest read per collection and key. */
  #versions = new Map();
  /** @type {Map<number, number[]>} The keys to which each updateMany was sent, by event. */
  #multiWriteKeys = new Map();

  /** @param {Operation} operation */
  observeOperation({ collection, documents = [] }) {
    for (const document of documents) this.#versions.set(`${collection}/${document.key}`, document);
  }

  /**
   * @param {RecordingSession} session
   * @param {string} collection
   * @param {number[]} keys
   */
  insertDocuments(session, collection, keys) {
    const command = keys.length > 1 ? 'insert batch' : 'insert';
    const requests = keys.map((key) => ({
      ...{ action: 'insert', command, collection },
      ...{ keys: [key], event: ++this.#lastEvent },
    }));
    const documents = requests.map(({ keys: [key], event }) => ({
      ...buildConstantFields(collection, key, event),
      ...{ key, events: [event], count: 1, last: event },
    }));
    return session.write(requests, { insert: collection, documents, ordered: false });
  }

  /**
   * @param {RecordingSession} session
   * @param {string} collection
   * @param {number[]} keys
   */
  upsertDocuments(session, collection, keys) {
    const command = keys.length > 1 ? 'upsert batch' : 'upsert';
    const requests = keys.map((key) => ({
      ...{ action: 'upsert', command, collection },
      ...{ keys: [key], event: ++this.#lastEvent },
    }));
    const updates = requests.map(({ keys: [key], event }) => ({
      q: { key },
      u: { ...buildUpdate(event), $setOnInsert: buildConstantFields(collection, key, event) },
      upsert: true,
    }));
    return session.write(requests, { update: collection, updates, ordered: false });
  }

  /**
   * Appends to one document that `filter` matches, or with `multi` to all.
   * @param {RecordingSession} session
   * @param {string} collection
   * @param {{keys: number[], form: string, filter: Document}} selection
   */
  appendEvent(session, collection, { keys, form, filter }, multi = false) {
    const event = ++this.#lastEvent;
    const name = multi ? 'updateMany' : pickRandom(['updateOne', 'findAndModify']);
    const update = buildUpdate(event);
    if (multi) this.#multiWriteKeys.set(event, keys);
    return session.write(
      [{ action: 'append', command: `${name} by ${form}`, collection, keys, event, multi }],
      name === 'findAndModify'
        ? { findAndModify: collection, query: filter, update, new: true }
        : { update: collection, updates: [{ q: filter, u: update, multi }] },
    );
  }

  /**
   * Removes only documents that were read, so that a remove with an unknown outcome cannot explain
   * the loss of a later document.
   * @param {RecordingSession} session
   * @param {string} collection
   * @param {{keys: number[], form: string, filter: Document}} selection
   */
  removeDocuments(session, collection, { keys, form, filter }, multi = false) {
    const targets = keys.flatMap(
      (key) => this.#versions.get(`${collection}/${key}`)?.events[0] ?? [],
    );
    const query = { ...filter, first: { $in: targets } };
    const name = multi ? 'deleteMany' : pickRandom(['deleteOne', 'findAndRemove']);
    return session.write(
      [{ action: 'remove', command: `${name} by ${form}`, collection, keys, targets, multi }],
      name === 'findAndRemove'
        ? { findAndModify: collection, query, remove: true }
        : { delete: collection, deletes: [{ q: query, limit: multi ? 0 : 1 }] },
    );
  }

  /**
   * @param {RecordingSession} session
   * @param {string} collection
   * @param {{keys: number[], form: string, filter: Document}} selection
   * @param {Partial<Operation>} [fields] The read mode and other fields of the record.
   */
  readDocuments(session, collection, { keys, form, filter }, fields = pickReadMode()) {
    const name = keys.length > 1 ? pickRandom(['find', 'sorted find', 'aggregate']) : 'find';
    const request = { action: 'read', command: `${name} by ${form}`, collection, keys, ...fields };
    const batchSize = Math.max(2, Math.ceil(keys.length / randomInt(1, 5)));
    const projection = keys.length > 1 && form !== 'long scan' ? { padding: 0 } : { group: 0 };
    return session.run(request, async (client, driverSession) => {
      const source = client.db(databaseName).collection(collection);
      const options = { ...buildReadOptions(fields, driverSession, session.timeoutMs), batchSize };
      const cursor =
        name === 'aggregate'
          ? source.aggregate([{ $match: filter }, { $project: projection }], options)
          : source.find(filter, { ...options, projection });
      if (name === 'sorted find') cursor.sort({ key: -1 });
      return { documents: (await cursor.toArray()).map(extractVersion) };
    });
  }

  /**
   * Searches a secondary index whose entries change with every write.
   * @param {RecordingSession} session
   * @param {string} collection
   * @param {number} key
   */
  lookUpEvent(session, collection, key) {
    const event = this.#versions.get(`${collection}/${key}`)?.last ?? 0;
    const form = pickRandom(['events', 'last']);
    const keys = this.#multiWriteKeys.get(event) ?? [key];
    const selection = { keys, form, filter: { [form]: event } };
    const fields = { ...pickReadMode(), action: 'lookup', command: `lookup ${form}`, event };
    return this.readDocuments(session, collection, selection, fields);
  }

  /** @param {RecordingSession} session */
  countDocuments(session) {
    const collection = 'permanent';
    const command = pickRandom(['count', 'countDocuments', 'count by index', 'distinct']);
    const mode = pickReadMode();
    const request = { action: 'count', command, collection, keys: [], ...mode };
    return session.run(request, async (client, driverSession) => {
      const source = client.db(databaseName).collection(collection);
      const options = buildReadOptions(mode, driverSession, session.timeoutMs);
      if (command === 'count') return { count: await source.estimatedDocumentCount(options) };
      if (command === 'distinct')
        return { count: (await source.distinct('key', {}, options)).length };
      const filter = command === 'countDocuments' ? {} : { group: { $gte: 0 } };
      return { count: await source.countDocuments(filter, options) };
    });
  }

  /**
   * Counts the even keys of `large`.
   * @param {RecordingSession} session
   */
  #countEvenKeys(session) {
    const command = pickRandom(['count by long scan', 'count by long index scan', 'sum of groups']);
    const mode = pickReadMode();
    const request = { action: 'count', command, collection: 'large', keys: [], ...mode };
    return session.run(request, async (client, driverSession) => {
      const source = client.db(databaseName).collection('large');
      const options = buildReadOptions(mode, driverSession, session.timeoutMs);
      if (command === 'sum of groups') {
        const stage = { $group: { _id: '$residue', count: { $sum: 1 } } };
        const groups = await source.aggregate([stage], options).toArray();
        return { count: groups.reduce((sum, { _id, count }) => sum + (_id % 2 ? 0 : count), 0) };
      }
      const filter = {
        residue: { $mod: [2, 0] },
        ...(command === 'count by long index scan' && { group: { $gte: 0 } }),
      };
      return { count: await source.countDocuments(filter, options) };
    });
  }

  /**
   * Runs a command that reads all of `large`.
   * @param {RecordingSession} session
   */
  runLongScan(session) {
    const selection = selectResidue(pickResidue());
    return runRandomChoice([
      [7, () => this.readDocuments(session, 'large', selection)],
      [2, () => this.#countEvenKeys(session)],
      [1, () => this.appendEvent(session, 'large', selection, true)],
    ]);
  }

  /**
   * Reads or changes a document that long scans return.
   * @param {RecordingSession} session
   */
  runLargeCollectionOperation(session) {
    const key = pickRandom(selectResidue(pickResidue()).keys);
    const selection = { keys: [key], form: 'key', filter: { key } };
    return runRandomChoice([
      [5, () => this.upsertDocuments(session, 'large', [key])],
      [key % 2 ? 3 : 0, () => this.removeDocuments(session, 'large', selection)],
      [2, () => this.readDocuments(session, 'large', selection)],
      [1, () => this.readDocuments(session, 'large', selectGroup(key))],
      [1, () => this.lookUpEvent(session, 'large', key)],
    ]);
  }

  /**
   * Reads or changes a document that needs several messages between nodes.
   * @param {RecordingSession} session
   */
  runBulkyOperation(session) {
    const key = pickKey('bulky');
    const selection = selectKey('bulky', key);
    return runRandomChoice([
      [2, () => this.insertDocuments(session, 'bulky', [key])],
      [1, () => this.upsertDocuments(session, 'bulky', [key])],
      [3, () => this.appendEvent(session, 'bulky', selection)],
      [2, () => this.removeDocuments(session, 'bulky', selection)],
      [4, () => this.readDocuments(session, 'bulky', selection)],
    ]);
  }

  /**
   * Reads or writes one key of `churn`, which involves one shard only.
   * @param {RecordingSession} session
   * @param {boolean} isWrite
   */
  runKeyedOperation(session, isWrite) {
    const key = pickKey('churn');
    return isWrite
      ? this.upsertDocuments(session, 'churn', [key])
      : this.readDocuments(session, 'churn', { keys: [key], form: 'key', filter: { key } });
  }

  /** @param {RecordingSession} session */
  async runRandomOperation(session) {
    const collection = pickRandom(smallCollections);
    const batchKeys = [...new Set(Array.from({ length: 4 }, () => pickKey(collection)))];
    const [key] = batchKeys;
    const [single, group] = [selectKey(collection, key), selectGroup(key)];
    const isPermanent = collection === 'permanent';
    const hasStableIds = collection !== 'unique';
    await runRandomChoice([
      [25, () => this.readDocuments(session, collection, single)],
      [8, () => this.readDocuments(session, collection, group)],
      [5, () => this.lookUpEvent(session, collection, key)],
      [20, () => this.appendEvent(session, collection, single)],
      [6, () => this.upsertDocuments(session, collection, [key])],
      [2, () => this.upsertDocuments(session, collection, batchKeys)],
      [4, () => this.insertDocuments(session, collection, [key])],
      [1, () => this.insertDocuments(session, collection, batchKeys)],
      [hasStableIds ? 2 : 0, () => this.appendEvent(session, collection, group, true)],
      [isPermanent ? 4 : 0, () => this.appendEvent(session, collection, group)],
      [isPermanent ? 2 : 0, () => this.countDocuments(session)],
      [isPermanent ? 0 : 5, () => this.removeDocuments(session, collection, single)],
      [isPermanent ? 0 : 0.5, () => this.removeDocuments(session, collection, group, true)],
    ]);
    // Reading the same key from a follower at once is what tests a session's monotonicity.
    if (Math.random() < 0.2) {
      await this.readDocuments(session, collection, single, { follower: true, causal: true });
    }
  }
}
