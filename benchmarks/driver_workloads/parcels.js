// A sharded collection of parcels, and what its workloads expect of it.
import assert from 'node:assert/strict';
import { createHash, randomBytes, randomInt } from 'node:crypto';
import { createShardedCollection, listShardNames } from '../../tests/harness/sharding.js';

const rangesPerShard = 4;
const hexKeyCount = 0x10000;

/** @param {number} number */
function makeScatteredKey(number) {
  return `P${createHash('md5')
    .update(String(number))
    .digest('hex')
    .slice(0, 12 + (number % 9))}`;
}

export class Parcels {
  /** Acknowledged increments of `scanCount`. */
  scanCount = 0;
  /** @type {string[]} Those that a workload has inserted, and none has deleted. */
  insertedKeys = [];
  #nextNumber;
  #text;

  /**
   * @param {import('mongodb').Collection<any>} collection
   * @param {number} count
   * @param {number} documentBytes
   */
  constructor(collection, count, documentBytes) {
    this.collection = collection;
    this.keys = Array.from({ length: count }, (_, number) => makeScatteredKey(number)).sort();
    // So that a batch of large documents has about a megabyte.
    this.maxBatchSize = Math.max(2, Math.min(30, Math.floor(1e6 / documentBytes)));
    this.#nextNumber = count;
    this.#text = randomBytes(Math.max(0, documentBytes - 120) / 2).toString('hex');
  }

  /**
   * @param {import('mongodb').MongoClient} client
   * @param {number} count
   * @param {number} documentBytes
   */
  static async load(client, count, documentBytes) {
    const rangeCount = rangesPerShard * (await listShardNames(client)).length;
    const middles = Array.from({ length: rangeCount - 1 }, (_, index) => {
      const position = Math.floor(((index + 1) * hexKeyCount) / rangeCount);
      return { _id: `P${position.toString(16).padStart(4, '0')}` };
    });
    const collection = await createShardedCollection(client, 'depot.parcels', { _id: 1 }, middles);
    const parcels = new Parcels(collection, count, documentBytes);
    await parcels.collection.insertMany(
      parcels.keys.map((key) => parcels.makeDocument(key)),
      { ordered: false },
    );
    return parcels;
  }

  /** @param {string} key */
  makeDocument(key) {
    return { _id: key, label: `for ${key}`, scanCount: 0, scans: [], text: this.#text };
  }

  /** Returns the index of a key. A tenth of the keys get almost half of the requests. */
  chooseIndex() {
    const rank = Math.floor(this.keys.length * Math.random() ** 3);
    return (rank * 7919) % this.keys.length;
  }

  chooseKey() {
    return this.keys[this.chooseIndex()];
  }

  /** Returns from one to maxBatchSize distinct keys. */
  chooseKeys() {
    const length = randomInt(1, this.maxBatchSize + 1);
    return [...new Set(Array.from({ length }, () => this.chooseKey()))];
  }

  /** @param {boolean} isIncreasing */
  makeNewKey(isIncreasing) {
    const number = this.#nextNumber++;
    return isIncreasing ? `Q${String(number).padStart(12, '0')}` : makeScatteredKey(number);
  }

  /**
   * @param {any} document
   * @param {string} key
   */
  checkDocument(document, key) {
    assert.equal(document?.label, `for ${key}`);
    assert.equal(document.text.length, this.#text.length);
  }

  async deleteInserted() {
    while (this.insertedKeys.length > 0) {
      const keys = this.insertedKeys.splice(-1000);
      const { deletedCount } = await this.collection.deleteMany({ _id: { $in: keys } });
      assert.equal(deletedCount, keys.length);
    }
  }

  async verifyAndDrop() {
    const group = { _id: null, count: { $sum: 1 }, scanCount: { $sum: '$scanCount' } };
    assert.deepEqual(await this.collection.aggregate([{ $group: group }]).toArray(), [
      { _id: null, count: this.keys.length, scanCount: this.scanCount },
    ]);
    await this.collection.drop();
  }
}
