// The limits of docs/limits.md on the work and the memory of queries.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { BSONRegExp } from 'mongodb';
import { mebibyte, useCappedCluster } from './capped_cluster.js';
import { makeFields, makeList } from './generated_values.js';

const cluster = useCappedCluster({ shards: 1, routers: 1 });

const repeat = (count, initialValue, body) => ({
  $reduce: { input: { $range: [0, count] }, initialValue, in: body },
});
/** An expression of about 1,000 × `count` steps. */
const makeSlowExpression = (count) => repeat(count, 0, repeat(1000, 0, '$$value'));
/** An expression whose value is a string of 2 ** `exponent` bytes. */
const makeLargeExpression = (exponent) =>
  repeat(exponent, 'x', { $concat: ['$$value', '$$value'] });

async function createCollection(name, documents) {
  const collection = (await cluster.connect()).db('limits').collection(name);
  await collection.insertMany(documents);
  return collection;
}

test('limits the size of pipelines, paths and regular expressions', async () => {
  const parcels = await createCollection('sizes', [{ _id: 1 }]);
  await assert.rejects(parcels.aggregate(Array(1001).fill({ $skip: 0 })).next(), { code: 9 });
  await assert.rejects(parcels.updateOne({}, { $set: makeFields(10_001, 1) }), { code: 2 });
  await assert.rejects(parcels.findOne({}, { projection: makeFields(10_001, 1) }), { code: 2 });
  await assert.rejects(parcels.findOne({ a: new BSONRegExp('a'.repeat(32_765)) }), { code: 2 });
  await assert.rejects(parcels.findOne({ a: new BSONRegExp('a'.repeat(30_000)) }), { code: 51091 });
});

test('matches lookaheads on ordinary strings', async () => {
  const text = 'lorem ipsum dolor '.repeat(40);
  const parcels = await createCollection('lookaheads', [{ text }, { text: `${text} parcel` }]);
  for (const pattern of [/(?=.*parcel)(?=.*dolor)/, /(?=.*parcel)(?=.*dolor)\w/]) {
    assert.equal(await parcels.countDocuments({ text: pattern }), 1);
  }
});

test('limits the work of a regular expression', async () => {
  const parcels = await createCollection('texts', [
    { _id: 1, text: 'x'.repeat(100) },
    { _id: 2, text: `${'x'.repeat(15 * mebibyte)}end` },
  ]);
  for (const _id of [1, 2]) {
    await assert.rejects(parcels.findOne({ _id, text: /(x+)+[yz]/ }), { code: 51156 });
  }
  assert.equal(await parcels.countDocuments({ text: /end$/ }), 1);
});

test('limits the steps and the values of an expression', async () => {
  const parcels = await createCollection('expressions', [{ _id: 1 }]);
  const evaluate = (value) => parcels.aggregate([{ $project: { value } }]).next();
  assert.equal((await evaluate(makeSlowExpression(900))).value, 0);
  await assert.rejects(evaluate(makeSlowExpression(1100)), { code: 96 });
  await assert.rejects(evaluate(makeLargeExpression(25)), { code: 10334 });
  await assert.rejects(evaluate(makeLargeExpression(40)), { code: 146 });
  await assert.rejects(evaluate({ $range: [0, 2e9] }), { code: 146 });
});

test('limits the work of all expressions on one document together', async () => {
  const texts = Array(2000).fill('x'.repeat(14));
  const parcels = await createCollection('together', [{ _id: 1, texts, text: 'x'.repeat(1e6) }]);
  const slow = makeSlowExpression(900);
  const constant = { $size: { $range: [0, 1_000_000] } };
  for (const update of [
    [{ $set: makeFields(200, slow) }],
    makeList(200, () => ({ $set: { a: slow } })),
    [{ $set: makeFields(200, constant) }],
    [{ $set: { a: repeat(100_000, 0, { $strLenCP: '$text' }) } }],
    [{ $set: { a: repeat(100_000, 1e6, { $size: { $range: [0, '$$value'] } }) } }],
  ]) {
    await assert.rejects(parcels.updateOne({ _id: 1 }, update), { code: 96 });
  }
  const filter = { _id: 1, $nor: Array(200).fill({ $expr: slow }) };
  await assert.rejects(parcels.findOne(filter), { code: 96 });
  const projection = makeFields(200, slow);
  await assert.rejects(parcels.findOne({ _id: 1 }, { projection }), { code: 96 });
  await assert.rejects(parcels.findOne({ _id: 1, texts: /(x+)+[yz]/ }), { code: 51156 });
});

test('limits the comparisons of a filter, and unwinds without blocking a primary', async () => {
  const parcels = await createCollection('compared', [{ _id: 1, list: Array(500_000).fill(0) }]);
  const makeFilter = (count) => ({ _id: 1, $nor: makeList(count, (i) => ({ list: i + 1 })) });
  assert.equal(await parcels.countDocuments(makeFilter(10)), 1);
  await assert.rejects(parcels.deleteOne(makeFilter(5000)), { code: 96 });
  const unwind = (name) => [{ $set: { [name]: { $range: [0, 1000] } } }, { $unwind: `$${name}` }];
  const stages = [{ $project: { _id: 1 } }, ...unwind('a'), ...unwind('b')];
  const group = { $group: { _id: null, total: { $sum: repeat(10, 0, { $add: ['$$value', 1] }) } } };
  assert.equal((await parcels.aggregate([...stages, group]).next()).total, 10_000_000);
});

test('slow expressions on many documents do not block a primary', async () => {
  const count = 256;
  const ids = makeList(count, (index) => index);
  const parcels = await createCollection(
    'slow',
    ids.map((_id) => ({ _id })),
  );
  const slow = makeSlowExpression(400);
  assert.equal(await parcels.findOne({ $expr: slow }), null);
  assert.equal(await parcels.findOne({ _id: { $in: ids }, $expr: slow }), null);
  assert.equal((await parcels.updateMany({}, [{ $set: { a: slow } }])).modifiedCount, count);
  const update = [{ $set: { b: slow } }];
  const statements = ids.map((_id) => ({ updateOne: { filter: { _id }, update } }));
  assert.equal((await parcels.bulkWrite(statements)).modifiedCount, count);
});

test("slow stages on the router end at the command's maxTimeMS", async () => {
  const parcels = await createCollection(
    'stages',
    makeList(3000, (_id) => ({ _id })),
  );
  const stages = [
    { $sort: { _id: 1 } },
    { $skip: 1 },
    { $match: { $expr: makeSlowExpression(900) } },
  ];
  for (const pipeline of [stages, [{ $group: { _id: '$_id' } }, ...stages]]) {
    await assert.rejects(parcels.aggregate(pipeline, { maxTimeMS: 1000 }).next(), { code: 50 });
  }
});

test('results that are much larger than their documents are streamed or refused', async () => {
  const parcels = await createCollection(
    'enlarged',
    makeList(1000, (_id) => ({ _id })),
  );
  const enlarge = { $set: { text: makeLargeExpression(23) } };
  for (const stages of [[enlarge], [{ $sort: { _id: 1 } }, enlarge]]) {
    const cursor = parcels.aggregate(stages, { batchSize: 1000 });
    assert.equal((await cursor.next()).text.length, 8 * mebibyte);
    await cursor.close();
  }
  for (const stage of [
    { $group: { _id: '$_id', all: { $first: '$text' } } },
    { $sort: { text: 1 } },
  ]) {
    const stages = [{ $limit: 1000 }, enlarge, stage];
    await assert.rejects(parcels.aggregate(stages, { allowDiskUse: false }).next(), { code: 292 });
  }
  const client = await cluster.connect();
  await client
    .db('admin')
    .command({ shardCollection: 'limits.hashed', key: { _id: 'hashed' }, numInitialChunks: 1000 });
  const ranges = client.db('config').collection('chunks');
  await assert.rejects(ranges.find({}, { projection: enlarge.$set }).next(), { code: 292 });
});

test('limits what $unwind makes of one document', async () => {
  const document = { list: makeList(5000, (index) => index), text: 'x'.repeat(400_000) };
  const parcels = await createCollection('unwound', [document]);
  const unwind = { $unwind: '$list' };
  await assert.rejects(parcels.aggregate([unwind]).next(), { code: 292 });
  await assert.rejects(parcels.aggregate([unwind, { $count: 'count' }]).next(), { code: 146 });
});

test('limits the intermediate results of all stages for one document', async () => {
  const list = makeList(150, () => 0).reduce((nested) => [nested], 0);
  const parcels = await createCollection('nested', [{ list, text: 'x'.repeat(15 * mebibyte) }]);
  const count = (stages) => parcels.aggregate([...stages, { $count: 'count' }]).next();
  await assert.rejects(count(Array(150).fill({ $unwind: '$list' })), { code: 146 });
  const sortedStages = makeList(30, () => [{ $unwind: '$list' }, { $sort: { _id: 1 } }]).flat();
  assert.deepEqual(await count(sortedStages), { count: 1 });
});

test("a router does not keep the details of every statement's error", async () => {
  const parcels = await createCollection('duplicates', [{}]);
  await parcels.createIndex({ ['x'.repeat(15_000)]: 1 }, { unique: true, name: 'long' });
  const documents = makeList(40_000, (_id) => ({ _id }));
  const error = await parcels.insertMany(documents, { ordered: false }).catch((cause) => cause);
  assert.equal(error.writeErrors.length, documents.length);
  assert.match(error.writeErrors[0].errmsg, /duplicate key/);
});

test('a filter on _id may have a much longer value than any key', async () => {
  const prefix = 'x'.repeat(16_000);
  const ids = ['a', prefix, 'z'];
  const parcels = await createCollection(
    'bounds',
    ids.map((_id) => ({ _id })),
  );
  const value = prefix + '\0'.repeat(12 * mebibyte);
  for (const [condition, expectedCount] of [
    [value, 0],
    [{ $lt: value }, 2],
    [{ $gte: value }, 1],
  ]) {
    const filter = { _id: condition };
    assert.equal(
      (await parcels.updateMany(filter, { $inc: { n: 1 } })).matchedCount,
      expectedCount,
    );
    assert.equal(await parcels.countDocuments(filter), expectedCount);
  }
  // This causes a write-back of the updates' retry records.
  await parcels.insertMany(makeList(20, () => ({ text: 'x'.repeat(mebibyte) })));
});

test('many indexes on one field do not multiply the planning of a long $in', async () => {
  const parcels = await createCollection('planned', [{ _id: 1, a: 1 }]);
  await parcels.createIndexes(makeList(63, (index) => ({ key: { a: 1, [`f${index}`]: 1 } })));
  const filter = { a: { $in: makeList(400_000, (index) => index) } };
  assert.equal((await parcels.findOne(filter, { maxTimeMS: 15_000 }))._id, 1);
});

test("a scan's batch may take longer than the shard waits for a quorum", async () => {
  const parcels = await createCollection(
    'confirmed',
    makeList(100, (_id) => ({ _id })),
  );
  const routers = (await cluster.getNodes()).filter(({ role }) => role === 'router');
  const readRetryCount = () => cluster.sumMetric(routers, 'waybill_router_retries_total');
  const retryCount = await readRetryCount();
  // With a filter of this size, a batch lasts longer than the 1.5 s of that wait.
  const filter = { text: { $ne: 'x'.repeat(15.5 * mebibyte) }, $expr: makeSlowExpression(900) };
  assert.equal(await parcels.findOne(filter), null);
  assert.equal(await readRetryCount(), retryCount);
});

test('a $unwind whose results exceed an internal message is no protocol error', async () => {
  const document = { list: makeList(400, (index) => index), text: 'x'.repeat(400_000) };
  const parcels = await createCollection('oversized', [document]);
  await assert.rejects(parcels.aggregate([{ $unwind: '$list' }]).next(), { code: 146 });
});

test('limits the result of distinct', async () => {
  const documents = makeList(20, (index) => ({ text: `${index}`.repeat(mebibyte) }));
  await assert.rejects((await createCollection('distinct', documents)).distinct('text'), {
    code: 17217,
  });
});

test('limits indexes and their keys', async () => {
  const parcels = await createCollection('indexed', [{ _id: 1 }]);
  await assert.rejects(parcels.createIndex(makeFields(33, 1)), { code: 67 });
  await parcels.createIndexes(makeList(63, (index) => ({ key: { [`f${index}`]: 1, text: 1 } })));
  await assert.rejects(parcels.createIndex({ other: 1 }), { code: 67 });
  await assert.rejects(parcels.insertOne({ text: 'x'.repeat(17_000) }), { code: 17280 });
  const document = { f0: makeList(500_000, (index) => index), text: 'x'.repeat(15_000) };
  await assert.rejects(parcels.insertOne(document), { code: 146 });
});

test('refuses values that repetition nests without bound', async () => {
  const parcels = await createCollection('nesting', [{ _id: 1 }]);
  const wrappers = [
    ['$$value'],
    { a: '$$value' },
    { $map: { input: [1], in: '$$value' } },
    { $setField: { field: 'a', input: {}, value: '$$value' } },
    { $arrayToObject: [[['a', '$$value']]] },
    { $objectToArray: { a: '$$value' } },
  ];
  for (const wrapper of wrappers) {
    const value = repeat(100_000, '$_id', wrapper);
    await assert.rejects(parcels.aggregate([{ $project: { value } }]).toArray(), { code: 15 });
  }
  for (const stage of [
    { $group: { _id: '$$ROOT' } },
    { $group: { _id: null, a: { $push: '$$ROOT' } } },
    { $replaceWith: { a: '$$ROOT' } },
    { $set: { 'a.a': '$$ROOT' } },
  ]) {
    // A stage may refuse the depth, but no node may overflow its stack.
    const stages = [...Array(990).fill(stage), { $sort: { _id: 1, a: 1 } }, { $count: 'count' }];
    const outcome = await parcels
      .aggregate(stages)
      .next()
      .catch(({ code }) => ({ code }));
    assert.ok(outcome.count === 1 || outcome.code === 15, JSON.stringify(outcome));
  }
});
