// The limits of docs/limits.md on the search for fields by name.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { useCappedCluster } from './capped_cluster.js';
import { makeFields, makeList } from './generated_values.js';

const cluster = useCappedCluster({ shards: 1, routers: 1 });

test('thousands of paths on a huge document do not block a primary', async () => {
  const parcels = (await cluster.connect()).db('limits').collection('wide');
  await parcels.insertMany([
    { _id: 1, ...makeFields(1_000_000, null) },
    { _id: 2, list: Array(1_000_000).fill({}) },
  ]);
  const makePaths = (prefix, makeValue) =>
    Object.fromEntries(makeList(5000, (index) => [`${prefix}${index}`, makeValue(index)]));
  const absentPaths = makePaths('g', () => 1);
  for (const [_id, update] of [
    [1, { $rename: makePaths('g', (index) => `h${index}`) }],
    [1, [{ $set: makePaths('g', (index) => `$h${index}`) }]],
    [1, Array(1000).fill({ $unset: 'g' })],
    [2, { $unset: makePaths('list.$[].g', () => 1) }],
    [2, { $push: { list: { $each: [], $sort: absentPaths } } }],
    [2, [{ $unset: Object.keys(makePaths('list.g', () => 1)) }]],
  ]) {
    await assert.rejects(parcels.updateOne({ _id }, update), { code: 96 });
  }
  for (const filter of [
    { _id: 1, ...makePaths('g', () => null) },
    { _id: 2, ...makePaths('list.g', () => ({ $ne: 1 })) },
  ]) {
    await assert.rejects(parcels.deleteOne(filter), { code: 96 });
  }
  assert.equal((await parcels.updateOne({ _id: 1 }, { $inc: absentPaths })).modifiedCount, 1);
  assert.equal((await parcels.updateOne({ _id: 1 }, [{ $unset: 'g0' }])).modifiedCount, 1);
  const projected = await parcels.findOne({ _id: 1 }, { projection: absentPaths });
  assert.equal(Object.keys(projected).length, 5000);
});
