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

test('the length of a path does not multiply the work on each element of an array', async () => {
  const parcels = (await cluster.connect()).db('limits').collection('long');
  await parcels.insertOne({ _id: 1, list: makeList(200_000, () => ({ a: [] })) });
  const options = { maxTimeMS: 10_000 };
  for (const name of ['x'.repeat(2 ** 20), '1'.repeat(2 ** 20)]) {
    for (const path of [`list.${name}`, `list.a.${name}`]) {
      assert.equal((await parcels.findOne({}, { sort: { [path]: 1 }, ...options }))._id, 1);
      assert.equal(await parcels.findOne({ [path]: 1 }, options), null);
      assert.equal(await parcels.findOne({ $expr: { $eq: [`$${path}`, 1] } }, options), null);
      assert.deepEqual(await parcels.distinct(path, {}, options), []);
      const stages = [{ $unwind: '$list' }, { $unwind: `$${path}` }];
      assert.equal(await parcels.aggregate(stages, options).next(), null);
    }
    for (const update of [
      { $push: { list: { $each: [], $sort: { [name]: 1 } } } },
      { $unset: { [`list.$[].${name}`]: 1 } },
      { $unset: { [`list.$[].a.${name}`]: 1 } },
    ]) {
      await assert.rejects(parcels.updateOne({}, update, options), { code: 96 });
    }
  }
  const identifier = 'x'.repeat(2 ** 20);
  const update = { $unset: { [`list.$[${identifier}]`]: 1 } };
  const arrayFilters = [{ [identifier]: 1 }];
  await assert.rejects(parcels.updateOne({}, update, { arrayFilters, ...options }), { code: 96 });
});

test('limits the keys of a sort by a long array and a large value', async () => {
  const parcels = (await cluster.connect()).db('limits').collection('sorted');
  await parcels.insertOne({ list: makeList(200_000, (index) => index), text: 'x'.repeat(2 ** 23) });
  await assert.rejects(parcels.findOne({}, { sort: { list: 1, text: 1 } }), { code: 96 });
});
