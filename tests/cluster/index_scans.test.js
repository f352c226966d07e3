// Index scans whose documents change their indexed fields between two batches.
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
  cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
  client = await cluster.connect();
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

test('a scan in the order of the index keeps that order and repeats no document', async () => {
  const parcels = await createParcels('sorted');
  const cursor = parcels.find(inRange, { batchSize: 10, sort: { rank: -1 } });
  const documents = await readWhileMoving(parcels, cursor);
  const ranks = documents.map(({ rank }) => rank);
  assert.deepEqual(ranks, sortNumbers(ranks).reverse());
  assert.equal(new Set(listIds(documents)).size, documents.length);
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
  const [range] = await listRanges(client, 'scans.migration');
  const recipient = (await listShardNames(client)).find((name) => name !== range.shard);
  await moveRange(client, 'scans.migration', range, recipient);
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
    const cursor = chunks.find({ file }, { sort: { part: 1 }, batchSize: 7 });
    const parts = await cursor.map(({ part }) => part).toArray();
    assert.deepEqual([parts.length, parts], [count, sortNumbers(parts)]);
  }
  const { queryPlanner } = await chunks.find({ file: 1 }, { sort: { part: 1 } }).explain();
  assert.doesNotMatch(JSON.stringify(queryPlanner), /"stage":"SORT"/);
});
