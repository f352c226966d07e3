// Scans in the order of an index or the shard key, also while their documents change and move.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import {
  createShardedCollection,
  listRanges,
  listShardNames,
  moveRange,
} from '../harness/sharding.js';

const documentCount = 600;
const rankCount = 10_007;
const allIds = Array.from({ length: documentCount }, (_, _id) => _id);
const inRange = { rank: { $gte: 0, $lt: rankCount } };
const computeRank = (number) => (number * number * 31 + number * 7919) % rankCount;
const sortNumbers = (numbers) => numbers.toSorted((left, right) => left - right);

let cluster;
let client;
before(async () => {
  cluster = await startCluster({ shards: 3, routers: 1, settings: { cache_bytes: '64MiB' } });
  client = await cluster.connect();
  await client.db('admin').command({ balancerStop: 1 });
});
after(() => cluster?.destroy());

async function createParcels(name, makeRank = computeRank) {
  const parcels = await createShardedCollection(client, `scans.${name}`, { _id: 1 }, [
    { _id: 400 },
  ]);
  await parcels.createIndex({ rank: 1 });
  await parcels.insertMany(allIds.map((_id) => ({ _id, rank: makeRank(_id) })));
  return parcels;
}

/** Reads `cursor`, and gives 40 documents new ranks after each 50 results. */
async function readWhileMoving(parcels, cursor, { makeRank = computeRank, afterMoves } = {}) {
  const documents = [];
  for await (const document of cursor) {
    if (documents.push(document) % 50 !== 0) continue;
    const writes = Array.from({ length: 40 }, (_, index) => {
      const number = documents.length * 40 + index;
      const filter = { _id: computeRank(number) % documentCount };
      const fields = { rank: makeRank(number + 1) };
      return index % 4 === 0
        ? { replaceOne: { filter, replacement: fields } }
        : { updateOne: { filter, update: { $set: fields } } };
    });
    await parcels.bulkWrite(writes);
    await afterMoves?.(documents.length);
  }
  return documents;
}

/** Moves the first range to the next shard. */
async function moveFirstRange({ namespace }) {
  const [range] = await listRanges(client, namespace);
  const shards = await listShardNames(client);
  await moveRange(
    client,
    namespace,
    range,
    shards[(shards.indexOf(range.shard) + 1) % shards.length],
  );
}

async function restartPrimaries() {
  const shards = await listShardNames(client);
  const primaries = await Promise.all(shards.map((shard) => cluster.waitForPrimary(shard)));
  await cluster.killNodes(...primaries);
  await Promise.all(primaries.map((primary) => cluster.startNode(primary)));
  await cluster.waitUntilHealthy();
}

const sortsInMemory = async (cursor) =>
  JSON.stringify((await cursor.explain()).queryPlanner).includes('"stage":"SORT"');

const listIds = (documents) => sortNumbers(documents.map(({ _id }) => _id));

test('a scan returns each document once', async () => {
  const parcels = await createParcels('plain');
  const cursor = parcels.find(inRange, { batchSize: 10 });
  assert.deepEqual(listIds(await readWhileMoving(parcels, cursor)), allIds);
});

test('a scan of arrays returns each document once, also if they are long', async () => {
  const makeRank = (number) => {
    const length = number % 101 === 0 ? 3000 : number % 4;
    if (length === 0) return computeRank(number);
    return Array.from({ length }, (_, index) => computeRank(number + index * 13));
  };
  const parcels = await createParcels('arrays', makeRank);
  const cursor = parcels.find(inRange, { batchSize: 10 });
  assert.deepEqual(listIds(await readWhileMoving(parcels, cursor, { makeRank })), allIds);
});

for (const readPreference of ['primary', 'secondary']) {
  test(`a sorted scan on a ${readPreference} returns each document once, in order`, async () => {
    const parcels = await createParcels(`sorted_${readPreference}`);
    await client.withSession(async (session) => {
      await parcels.findOne({}, { session });
      const options = { batchSize: 10, sort: { rank: -1 }, readPreference, session };
      const afterMoves = async (count) => {
        if (count === 100) await moveFirstRange(parcels);
        if (count === 200) await cluster.stepDownPrimary('shard0');
      };
      const cursor = parcels.find(inRange, options);
      const documents = await readWhileMoving(parcels, cursor, { afterMoves });
      const ranks = documents.map(({ rank }) => rank);
      assert.deepEqual(ranks, sortNumbers(ranks).reverse());
      assert.deepEqual(listIds(documents), allIds);
    });
  });
}

test('a merge of several prefixes returns each document once, in order, through a move', async () => {
  const parcels = await createParcels('merged');
  const lanes = ['', 'north', 7];
  await parcels.updateMany({}, [
    { $set: { lane: { $arrayElemAt: [lanes, { $mod: ['$_id', 3] }] } } },
  ]);
  await parcels.createIndex({ lane: 1, rank: 1 });
  const find = () =>
    parcels.find(
      { lane: { $in: lanes } },
      { batchSize: 10, sort: { rank: -1 }, hint: 'lane_1_rank_1' },
    );
  assert.equal(await sortsInMemory(find()), false);
  const documents = [];
  for await (const document of find()) {
    documents.push(document);
    if (documents.length === 100) await moveFirstRange(parcels);
    // The scan loses its snapshots, and continues from its position on other members.
    if (documents.length === 200) {
      await restartPrimaries();
    }
  }
  const ranks = documents.map(({ rank }) => rank);
  assert.deepEqual(ranks, sortNumbers(ranks).reverse());
  assert.deepEqual(listIds(documents), allIds);
});

test('scans that lose their snapshots continue through the logs, or fail', async () => {
  const makeRanks = (number) => [computeRank(number), computeRank(number + 1)];
  const parcels = await createParcels('lost', makeRanks);
  const resting = await createParcels('lost_resting');
  const cursor = parcels.find(inRange, { batchSize: 10 });
  const sorted = await createParcels('lost_sorted');
  const sortedCursor = sorted.find(inRange, { batchSize: 10, sort: { rank: 1 } });
  await sortedCursor.hasNext();
  await sorted.updateMany({ rank: { $gt: rankCount / 2 } }, { $set: { rank: 0 } });
  const restingCursor = resting.find(inRange, { batchSize: 10, sort: { rank: 1 } });
  await restingCursor.hasNext();
  await moveFirstRange(resting);

  const afterMoves = async (count) => {
    if (count !== 100) return;
    // Each shard logs updates of the range, which then returns to its first owner.
    for (let hop = 1; hop <= 3; hop++) {
      await moveFirstRange(parcels);
      const ids = allIds.filter((_id) => _id % 5 === hop);
      await parcels.bulkWrite(
        ids.map((_id) => ({
          updateOne: {
            filter: { _id },
            update: { $set: { 'rank.0': computeRank(_id * hop + 7) } },
          },
        })),
      );
    }
    await restartPrimaries();
  };
  const documents = await readWhileMoving(parcels, cursor, { makeRank: makeRanks, afterMoves });
  assert.deepEqual(listIds(documents), allIds);
  assert.deepEqual(listIds(await restingCursor.toArray()), allIds);
  await assert.rejects(sortedCursor.toArray(), { code: 175, message: /sort order/ });
});

test('counts, groups and writes through an index cover each document once', async () => {
  const count = 40_000;
  const parcels = await createShardedCollection(client, 'scans.totals', { _id: 1 }, [{ _id: 400 }]);
  await parcels.createIndex({ rank: 1 });
  await parcels.insertMany(
    Array.from({ length: count }, (_, _id) => ({ _id, rank: _id % 1000, slot: _id % 40 })),
  );
  let isRunning = true;
  const repeat = async (action) => {
    for (let round = 0; isRunning; round++) await action(round);
  };
  const mirrorRanks = (round) => {
    const first = computeRank(round) % count;
    const update = [{ $set: { rank: { $subtract: [999, '$rank'] } } }];
    return parcels.updateMany({ _id: { $gte: first, $lt: first + 100 } }, update);
  };
  const background = Promise.all([repeat(mirrorRanks), repeat(() => moveFirstRange(parcels))]);
  try {
    const group = { $group: { _id: null, total: { $sum: '$_id' } } };
    for (let round = 0; round < 5; round++) {
      assert.equal(await parcels.countDocuments(inRange), count);
      const [{ total }] = await parcels.aggregate([{ $match: inRange }, group]).toArray();
      assert.equal(total, (count * (count - 1)) / 2);
    }
    const filter = { ...inRange, slot: 0 };
    assert.equal((await parcels.updateMany(filter, { $inc: { visits: 1 } })).matchedCount, 1000);
    assert.equal(await parcels.countDocuments({ visits: 1 }), 1000);
    assert.equal((await parcels.deleteMany(filter)).deletedCount, 1000);
  } finally {
    isRunning = false;
    await background;
  }
});

test('a scan returns each document once across a change of primary', async () => {
  const parcels = await createParcels('failover');
  const afterMoves = async (count) => {
    if (count === 200) await cluster.stepDownPrimary('shard0');
  };
  const cursor = parcels.find(inRange, { batchSize: 10 });
  assert.deepEqual(listIds(await readWhileMoving(parcels, cursor, { afterMoves })), allIds);
});

test('a scan finds the updates that follow a migration', async () => {
  const parcels = await createParcels('migration');
  const cursor = parcels.find(inRange, { batchSize: 10 });
  await cursor.hasNext();
  await moveFirstRange(parcels);
  assert.deepEqual(listIds(await readWhileMoving(parcels, cursor)), allIds);
});

test('the shard key sorts after one value of its prefix, and not after several', async () => {
  const chunks = await createShardedCollection(client, 'scans.chunks', { file: 1, part: 1 }, [
    { file: 1, part: 50 },
  ]);
  await chunks.insertMany(allIds.map((_id) => ({ file: _id % 3, part: computeRank(_id) % 100 })));
  const manyFiles = Array.from({ length: 50_000 }, (_, index) => (index === 0 ? 0 : index + 1));
  for (const [file, count] of [
    [1, 200],
    [{ $in: [0, 2] }, 400],
    [{ $in: manyFiles }, 400],
  ]) {
    for (const part of [1, -1]) {
      const cursor = chunks.find({ file }, { sort: { part }, batchSize: 7 });
      const parts = await cursor.map((chunk) => chunk.part * part).toArray();
      assert.deepEqual([parts.length, parts], [count, sortNumbers(parts)]);
    }
  }
  for (const part of [1, -1]) {
    assert.ok(!(await sortsInMemory(chunks.find({ file: 1 }, { sort: { part } }))));
  }
  const ids = [];
  for await (const { _id } of chunks.find({ file: 1 }, { sort: { part: -1 }, batchSize: 7 })) {
    if (ids.push(_id) % 40 === 0) await moveFirstRange(chunks);
  }
  assert.deepEqual([ids.length, new Set(ids).size], [200, 200]);
});

test('an index sorts after an equality on null, also with the key of an empty array', async () => {
  const parcels = await createShardedCollection(client, 'scans.nulls', { _id: 1 }, [{ _id: 400 }]);
  await parcels.createIndex({ deleted: 1, rank: 1 });
  const makeFields = (_id) => [{}, { deleted: null }, { deleted: true }][_id % 3];
  await parcels.insertMany(
    allIds.map((_id) => ({ _id, ...makeFields(_id), rank: computeRank(_id) })),
  );
  for (const hasEmptyArray of [false, true]) {
    if (hasEmptyArray) await parcels.insertOne({ _id: -1, deleted: [null, []], rank: 5000 });
    if (hasEmptyArray) await parcels.insertOne({ _id: -2, deleted: [], rank: 5000 });
    for (const rank of [1, -1]) {
      const openCursor = () => parcels.find({ deleted: null }, { sort: { rank }, batchSize: 7 });
      const ranks = (await openCursor().toArray()).map((parcel) => parcel.rank * rank);
      assert.deepEqual([ranks.length, ranks], [hasEmptyArray ? 401 : 400, sortNumbers(ranks)]);
      assert.ok(!(await sortsInMemory(openCursor())));
    }
  }
});

test('`_id_` gives the order under a hashed `_id`, and is the only index for it', async () => {
  const parcels = await createShardedCollection(client, 'scans.hashed', { _id: 'hashed' });
  await parcels.insertMany(allIds.map((_id) => ({ _id })));
  await parcels.dropIndexes();
  const names = (await parcels.indexes()).map(({ name }) => name);
  assert.deepEqual(names, ['_id_', '_id_hashed']);
  for (const options of [{ sort: { _id: 1 } }, { hint: '_id_', sort: { _id: 1 } }]) {
    assert.deepEqual(
      await parcels
        .find({}, options)
        .map(({ _id }) => _id)
        .toArray(),
      allIds,
    );
    assert.ok(!(await sortsInMemory(parcels.find({}, options))));
  }
});

test('an index on a field of a DBRef finds its documents', async () => {
  const parcels = client.db('scans').collection('references');
  await parcels.insertMany(
    allIds.map((_id) => ({ _id, owner: { $ref: 'users', $id: _id % 100 } })),
  );
  const hint = await parcels.createIndex({ 'owner.$id': 1 });
  assert.equal(await parcels.countDocuments({ 'owner.$id': 7 }, { hint }), 6);
  await assert.rejects(parcels.createIndex({ 'owner.$identity': 1 }), { code: 67 });
  await assert.rejects(parcels.createIndex({ $id: 1 }), { code: 67 });
});

test('a read by a list of keys reports a failed projection only within its limit', async () => {
  const parcels = client.db('scans').collection('projected');
  await parcels.insertMany([1, 2, 3].map((_id) => ({ _id, count: 3 - _id })));
  const projection = { share: { $divide: [4, '$count'] } };
  const read = (limit) =>
    parcels.find({ _id: { $in: [1, 2, 3] } }, { projection, limit }).toArray();
  assert.equal((await read(2)).length, 2);
  await assert.rejects(read(3), { code: 2 });
});
