// Joins, sorts and groups of many times the memory limit. tests/differential checks their semantics.
import assert from 'node:assert/strict';
import { mkdtemp, readdir, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import {
  createShardedCollection,
  listRanges,
  listShardNames,
  moveRange,
} from '../harness/sharding.js';

const scanCount = 12_000;
const makeList = (length, makeElement) => Array.from({ length }, (_, index) => makeElement(index));
const text = 'x'.repeat(1000);
const joinScans = { from: 'scans', localField: '_id', foreignField: 'depot', as: 'scans' };
let cluster, client, database, scans, depots, spillDirectory;

before(async () => {
  spillDirectory = await mkdtemp(path.join(os.tmpdir(), 'waybill-spill-'));
  const settings = {
    cache_bytes: '64MiB',
    query_memory_bytes: '1MiB',
    max_spill_bytes: '40MiB',
    spill_directory: spillDirectory,
  };
  cluster = await startCluster({ shards: 2, routers: 1, settings });
  client = await cluster.connect();
  await client.db('admin').command({ balancerStop: 1 });
  database = client.db('reports');
  scans = await createShardedCollection(client, 'reports.scans', { _id: 1 }, [{ _id: 5000 }]);
  await scans.createIndex({ depot: 1 });
  // Depot 0 has a third of the scans, 4 MB, and each other one 80.
  const getDepot = (_id) => (_id % 3 === 0 ? 0 : 1 + (_id % 100));
  await scans.insertMany(
    makeList(scanCount, (_id) => ({
      _id,
      depot: getDepot(_id),
      rank: (_id * 7) % scanCount,
      text,
    })),
  );
  depots = database.collection('depots');
  await depots.insertMany(makeList(102, (_id) => ({ _id, next: _id + 1 })));
});
after(async () => {
  await cluster.destroy();
  await rm(spillDirectory, { recursive: true });
});

async function moveFirstRange({ namespace } = scans) {
  const [range] = await listRanges(client, namespace);
  const recipient = (await listShardNames(client)).find((name) => name !== range.shard);
  await moveRange(client, namespace, range, recipient);
}

test('a sort spills, in find and in a pipeline, and leaves no file', async () => {
  const ranks = makeList(scanCount, (rank) => rank);
  const readRanks = (cursor) => cursor.map(({ rank }) => rank).toArray();
  assert.deepEqual(await readRanks(scans.find().sort({ rank: 1 })), ranks);
  assert.deepEqual(
    await readRanks(scans.find().sort({ rank: 1 }).skip(10).limit(5000)),
    ranks.slice(10, 5010),
  );
  const stages = [{ $set: { order: { $multiply: ['$rank', -1] } } }, { $sort: { order: -1 } }];
  assert.deepEqual(await readRanks(scans.aggregate(stages)), ranks);
  await assert.rejects(scans.aggregate(stages, { allowDiskUse: false }).next(), { code: 292 });
  assert.deepEqual(await readdir(spillDirectory), []);
});

test('a group spills, and keeps the order of its input', async () => {
  const $group = {
    _id: { $mod: ['$_id', 6000] },
    ids: { $push: '$_id' },
    text: { $last: '$text' },
  };
  const groups = await scans
    .aggregate([{ $sort: { _id: 1 } }, { $group }, { $sort: { _id: 1 } }])
    .toArray();
  assert.deepEqual(
    groups,
    makeList(6000, (_id) => ({ _id, ids: [_id, _id + 6000], text })),
  );
});

test('a group on the shard key needs no spill, also through a move', async () => {
  const parts = await createShardedCollection(client, 'reports.parts', { parcel: 1 }, [
    { parcel: 1000 },
  ]);
  const parcelCount = scanCount / 3;
  await parts.insertMany(makeList(scanCount, (_id) => ({ _id, parcel: _id % parcelCount, text })));
  const $group = { _id: '$parcel', texts: { $push: '$text' } };
  const groups = [];
  for await (const { _id, texts } of parts.aggregate([{ $group }], { allowDiskUse: false })) {
    if (groups.push([_id, texts.length]) === 1) await moveFirstRange(parts);
  }
  assert.deepEqual(
    groups.sort(([left], [right]) => left - right),
    makeList(parcelCount, (parcel) => [parcel, 3]),
  );
});

test('windows slide over a partition of many times the memory limit', async () => {
  const output = {
    count: { $count: {} },
    recent: { $sum: '$rank', window: { documents: [-2999, 0] } },
  };
  const results = await scans
    .aggregate([{ $setWindowFields: { sortBy: { rank: 1 }, output } }])
    .map(({ count, recent }) => [count, recent])
    .toArray();
  const sumUpTo = (rank) => (rank < 0 ? 0 : (rank * (rank + 1)) / 2);
  assert.deepEqual(
    results,
    makeList(scanCount, (rank) => [scanCount, sumUpTo(rank) - sumUpTo(rank - 3000)]),
  );
  const $setWindowFields = { output: { greatest: { $max: '$text' } } };
  await assert.rejects(scans.aggregate([{ $setWindowFields }]).next(), /one partition/);
});

test('open cursors share the quota, and a closed one releases its part', async () => {
  const openSort = () => scans.find().sort({ rank: 1 }).batchSize(1);
  const cursors = makeList(3, openSort);
  for (const cursor of cursors) await cursor.next();
  await assert.rejects(openSort().next(), { code: 292, message: /max_spill_bytes/ });
  for (const cursor of cursors) await cursor.close();
  await waitUntil('the quota is free', () =>
    openSort()
      .toArray()
      .catch(() => null),
  );
});

test('a $lookup divides a batch that exceeds its memory', async () => {
  const stages = [{ $match: { _id: { $gt: 0 } } }, { $lookup: joinScans }, { $sort: { _id: 1 } }];
  const counts = await depots
    .aggregate(stages)
    .map((depot) => depot.scans.length)
    .toArray();
  assert.deepEqual(counts, [...makeList(100, () => 80), 0]);
});

test('a $lookup with an $unwind streams any number of matches, also through a move', async () => {
  await assert.rejects(depots.aggregate([{ $lookup: joinScans }]).toArray(), {
    code: 4568,
    message: /\$unwind/,
  });
  const $unwind = { path: '$scans', preserveNullAndEmptyArrays: true };
  const ids = [];
  for await (const row of depots.aggregate([{ $lookup: joinScans }, { $unwind }], {
    batchSize: 500,
  })) {
    if (ids.push(row.scans?._id ?? -1) === 600) await moveFirstRange();
  }
  assert.deepEqual(
    ids.sort((left, right) => left - right),
    makeList(scanCount + 1, (index) => index - 1),
  );
});

test('a $graphLookup follows a long chain, and is limited by its memory', async () => {
  const walk = (from, connectToField) => ({
    $graphLookup: { from, startWith: '$_id', connectFromField: 'next', connectToField, as: 'path' },
  });
  const lengths = depots.aggregate([walk('depots', '_id'), { $sort: { _id: -1 } }]);
  assert.deepEqual(
    await lengths.map((depot) => depot.path.length).toArray(),
    makeList(102, (index) => index + 1),
  );
  await assert.rejects(depots.aggregate([walk('scans', 'depot')]).toArray(), { code: 40099 });
});

test('every facet sees all input, also if it joins, spills or ends early', async () => {
  const $facet = {
    first: [{ $limit: 1 }, { $count: 'count' }],
    last: [
      { $sort: { rank: 1 } },
      { $skip: scanCount - 1 },
      { $project: { _id: 0, rank: 1, text: 1 } },
    ],
    joined: [
      { $lookup: { from: 'depots', localField: 'depot', foreignField: '_id', as: 'depots' } },
      { $unwind: '$depots' },
      { $unionWith: 'depots' },
      { $count: 'count' },
    ],
  };
  assert.deepEqual(await scans.aggregate([{ $facet }]).toArray(), [
    {
      first: [{ count: 1 }],
      last: [{ rank: scanCount - 1, text }],
      joined: [{ count: scanCount + 102 }],
    },
  ]);
});

test('nested variables hide those of their parent, and $documents needs no collection', async () => {
  const join = (value, pipeline) => ({ $lookup: { let: { value }, pipeline, as: 'inner' } });
  const inner = join({ $add: ['$$value', 1] }, [{ $documents: [{ value: '$$value' }] }]);
  const stages = [
    { $documents: [{ number: 1 }] },
    join({ $add: ['$$value', '$number'] }, [{ $documents: [{}] }, inner]),
  ];
  assert.deepEqual(await database.aggregate(stages, { let: { value: 10 } }).toArray(), [
    { number: 1, inner: [{ inner: [{ value: 12 }] }] },
  ]);
});
