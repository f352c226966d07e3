// Builds indexes repeatedly, under writes and moves, on a collection that is large enough for a new
// primary to resume a build. After each build it queries their entries.
import { createShardedCollection, listRanges, listShardNames } from '../harness/sharding.js';
import { runAdministration, secondaryIndexes } from './administration.js';
import { databaseName } from './history.js';
import { pickRandom } from './session.js';
import { buildReadOptions, listKeys } from './workload.js';

/** @typedef {import('./session.js').RecordingSession} RecordingSession */
/** @typedef {import('mongodb').Document} Document */

const collection = 'indexed';
const namespace = `${databaseName}.${collection}`;
/** The documents that the workload writes have these integer keys. */
const keys = listKeys(0, 64);
/** Constant documents lie between them. 7/8 are in one range, whose build logs its position. */
const constantCount = 320_000;
const splitKey = (keys.length * 7) / 8;
const loadBatchSize = 20_000;
const indexes = secondaryIndexes.filter(({ name }) => name !== 'group');
/** A count in a multikey index reads the documents, so it covers only the values below this one. */
const sampleBound = (-constantCount * 15) / 16;

/**
 * The indexed values are negative and not in key order. Only the first documents have two entries in
 * the index on `events`, so a resumed build meets none of them.
 * @param {number} index
 * @returns {Document}
 */
function buildConstantDocument(index) {
  const key = ((index + 0.5) * keys.length) / constantCount;
  const last = -1 - ((index * 7919) % constantCount);
  return { _id: key, last, events: index < 100 ? [last, last + 1] : last };
}

export class IndexBuilds {
  /** The duration of the latest completed `createIndexes`. */
  buildDurationMs = 0;
  #isBuildComplete = false;
  /** @type {Set<number>} Events that have been the value of `last`. */
  #appliedEvents = new Set();

  /** @param {import('./workload.js').Workload} workload */
  constructor(workload) {
    this.workload = workload;
  }

  /** @param {import('mongodb').MongoClient} client */
  async createCollection(client) {
    const target = await createShardedCollection(client, namespace, { _id: 1 }, [
      { _id: splitKey },
    ]);
    const collections = client.db('config').collection('collections');
    await collections.updateOne(/** @type {Document} */ ({ _id: namespace }), {
      $set: { noBalance: true },
    });
    for (let first = 0; first < constantCount; first += loadBatchSize) {
      await target.insertMany(listKeys(first, loadBatchSize).map(buildConstantDocument));
    }
  }

  /** @param {RecordingSession} session */
  insertDocuments(session) {
    return this.workload.insertDocuments(session, collection, keys);
  }

  /**
   * Moves the smaller range.
   * @param {RecordingSession} session
   */
  moveRange(session) {
    const request = { action: 'administer', command: 'moveRange', collection, keys: [] };
    return session.run(request, async (client) => {
      const { min, max } = (await listRanges(client, namespace))[1];
      const toShard = pickRandom(await listShardNames(client));
      await client.db('admin').command({ moveRange: namespace, min, max, toShard });
      return {};
    });
  }

  /**
   * Replaces the indexes, or repeats a failed `createIndexes`, and queries them once that has completed.
   * @param {RecordingSession} session
   * @param {RecordingSession} writeSession
   */
  async rebuildIndexes(session, writeSession) {
    if (this.#isBuildComplete) {
      const command = { dropIndexes: collection, index: '*' };
      await runAdministration(session, collection, command, databaseName);
    }
    const request = { action: 'administer', command: 'long index build', collection, keys: [] };
    let isBuilding = true;
    const build = session
      .run(request, async (client) => {
        await client.db(databaseName).command({ createIndexes: collection, indexes });
        return {};
      })
      .finally(() => (isBuilding = false));
    while (isBuilding) await this.#writeDocument(writeSession);
    const { outcome, start, end } = await build;
    this.#isBuildComplete = outcome === 'completed';
    if (!this.#isBuildComplete) return;
    this.buildDurationMs = end - start;
    await this.#queryIndexes(session);
  }

  /** @param {RecordingSession} session */
  async #writeDocument(session) {
    const key = pickRandom(keys);
    const selection = { keys: [key], form: '_id', filter: { _id: key } };
    const [{ outcome, event }] = await pickRandom([
      () => this.workload.insertDocuments(session, collection, [key]),
      () => this.workload.appendEvent(session, collection, selection),
      () => this.workload.appendEvent(session, collection, selection),
      () => this.workload.removeDocuments(session, collection, selection),
    ])();
    if (outcome === 'completed' && event) this.#appliedEvents.add(event);
  }

  /** @param {RecordingSession} session */
  async #queryIndexes(session) {
    const selection = { keys, form: 'key list', filter: { _id: { $in: keys } } };
    const { documents } = await this.workload.readDocuments(session, collection, selection, {
      causal: true,
    });
    if (!documents) return;
    const currentEvents = new Set(documents.map(({ last }) => last));
    const replacedEvents = [...this.#appliedEvents].filter((event) => !currentEvents.has(event));
    this.#appliedEvents = currentEvents;
    for (const follower of [false, true]) {
      await this.#countEntries(session, follower, { last: { $lt: 0 } }, constantCount);
      await this.#countEntries(session, follower, { last: { $in: replacedEvents } }, 0);
      const query = { events: { $lt: sampleBound } };
      await this.#countEntries(session, follower, query, constantCount + sampleBound);
    }
    for (const { key } of documents) {
      const { outcome } = await this.workload.lookUpEvent(session, collection, key);
      if (outcome !== 'completed') return;
    }
  }

  /**
   * @param {RecordingSession} session
   * @param {boolean} follower
   * @param {Document} query
   * @param {number} expectedCount
   */
  #countEntries(session, follower, query, expectedCount) {
    const fields = { follower, causal: true, expectedCount };
    const request = { action: 'index count', command: 'index count', collection, keys: [] };
    return session.run({ ...request, ...fields }, async (client, driverSession) => {
      const source = client.db(databaseName).collection(collection);
      const options = buildReadOptions(fields, driverSession, session.timeoutMs);
      return { count: await source.countDocuments(query, options) };
    });
  }
}
