// The workloads of driver_workloads.js. Each function runs one operation and checks its answer.
import assert from 'node:assert/strict';

/** @typedef {import('./parcels.js').Parcels} Parcels */

/** @returns {any} */
function makeScan() {
  const scan = { depot: 'Tarragona 4', time: new Date() };
  return { $inc: { scanCount: 1 }, $push: { scans: { $each: [scan], $slice: -8 } } };
}

/**
 * @param {Parcels} parcels
 * @param {import('mongodb').FindOptions} [options]
 */
async function readParcel(parcels, options) {
  const key = parcels.chooseKey();
  parcels.checkDocument(await parcels.collection.findOne({ _id: key }, options), key);
}

/**
 * @param {Parcels} parcels
 * @param {boolean} isIncreasing
 */
async function insertParcel(parcels, isIncreasing) {
  const key = parcels.makeNewKey(isIncreasing);
  await parcels.collection.insertOne(parcels.makeDocument(key));
  parcels.insertedKeys.push(key);
}

/** @param {Parcels} parcels */
async function insertBatch(parcels) {
  const keys = parcels.chooseKeys().map(() => parcels.makeNewKey(false));
  const documents = keys.map((key) => parcels.makeDocument(key));
  const { insertedCount } = await parcels.collection.insertMany(documents, { ordered: false });
  assert.equal(insertedCount, keys.length);
  return keys;
}

/**
 * @param {Parcels} parcels
 * @param {boolean} ordered
 */
async function updateBatch(parcels, ordered) {
  const updates = parcels
    .chooseKeys()
    .map((key) => ({ updateOne: { filter: { _id: key }, update: makeScan() } }));
  const { modifiedCount } = await parcels.collection.bulkWrite(updates, { ordered });
  assert.equal(modifiedCount, updates.length);
  parcels.scanCount += modifiedCount;
}

/** @type {Record<string, (parcels: Parcels) => Promise<unknown>>} */
export const workloads = {
  read: (parcels) => readParcel(parcels),
  'follower read': (parcels) => readParcel(parcels, { readPreference: 'secondary' }),
  async projection({ collection, keys }) {
    const key = keys[Math.floor(Math.random() * keys.length)];
    const document = await collection.findOne({ _id: key }, { projection: { label: 1 } });
    assert.deepEqual(document, { _id: key, label: `for ${key}` });
  },
  async 'unknown key'(parcels) {
    assert.equal(await parcels.collection.findOne({ _id: parcels.makeNewKey(false) }), null);
  },
  async $in(parcels) {
    const keys = parcels.chooseKeys().sort();
    const documents = await parcels.collection.find({ _id: { $in: keys } }).toArray();
    assert.deepEqual(documents.map(({ _id }) => _id).sort(), keys);
    for (const document of documents) parcels.checkDocument(document, document._id);
  },
  async 'range scan'(parcels) {
    const [index, limit] = [parcels.chooseIndex(), 2 * parcels.maxBatchSize];
    const filter = { _id: { $gte: parcels.keys[index] } };
    const documents = await parcels.collection.find(filter, { sort: { _id: 1 }, limit }).toArray();
    assert.deepEqual(
      documents.map(({ _id }) => _id),
      parcels.keys.slice(index, index + limit),
    );
  },
  async update(parcels) {
    const result = await parcels.collection.updateOne({ _id: parcels.chooseKey() }, makeScan());
    assert.equal(result.modifiedCount, 1);
    parcels.scanCount++;
  },
  async findAndModify(parcels) {
    const key = parcels.chooseKey();
    const document = await parcels.collection.findOneAndUpdate({ _id: key }, makeScan(), {
      returnDocument: 'after',
    });
    parcels.checkDocument(document, key);
    assert.ok(document.scanCount > 0);
    parcels.scanCount++;
  },
  'update batch': (parcels) => updateBatch(parcels, false),
  'ordered update batch': (parcels) => updateBatch(parcels, true),
  insert: (parcels) => insertParcel(parcels, false),
  'increasing insert': (parcels) => insertParcel(parcels, true),
  async 'insert batch'(parcels) {
    const keys = await insertBatch(parcels);
    parcels.insertedKeys.push(...keys);
  },
  async 'insert, then delete'(parcels) {
    const key = parcels.makeNewKey(false);
    await parcels.collection.insertOne(parcels.makeDocument(key));
    assert.equal((await parcels.collection.deleteOne({ _id: key })).deletedCount, 1);
  },
  async 'insert batch, then deleteMany'(parcels) {
    const keys = await insertBatch(parcels);
    const { deletedCount } = await parcels.collection.deleteMany({ _id: { $in: keys } });
    assert.equal(deletedCount, keys.length);
  },
};
