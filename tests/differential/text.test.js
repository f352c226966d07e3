// Generated texts and searches against MongoDB.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { inspect } from 'node:util';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection } from '../harness/sharding.js';
import { Random } from './random.js';
import { startReference } from './reference.js';

const words =
  `parcel Parcels delivered delivering the of not driver's café CAFE Straße damaged damage
  e-mail 42 x_y Häuser Haus die und livraisons l'adresse посылки Ünïcode`.split(/\s+/);
const score = { $meta: 'textScore' };
const indexes = [
  [{ title: 'text', 'notes.body': 'text' }, { weights: { title: 5 } }],
  [{ '$**': 'text' }, { default_language: 'german' }],
  [
    { kind: 1, title: 'text', rank: 1 },
    { default_language: 'none', language_override: 'tongue' },
  ],
];
let cluster, client, reference;

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
  client = await cluster.connect();
  reference = await startReference();
  await reference.client.connect();
});
after(() => Promise.all([cluster.destroy(), reference.stop()]));

/** Runs `operation` on both servers, and compares the results or the error codes. */
async function compareResults(name, description, operation) {
  const roundScores = (_, value) => (typeof value === 'number' ? Number(value.toFixed(9)) : value);
  const [actual, expected] = await Promise.all(
    [client, reference.client].map((server) =>
      operation(server.db('text').collection(name)).then(
        (result) => JSON.stringify(result, roundScores),
        (error) => error.code ?? error,
      ),
    ),
  );
  assert.equal(
    actual,
    expected,
    inspect({ description, actual, expected }, { depth: 9, breakLength: Infinity }),
  );
  return expected;
}

function generateText(random) {
  return random
    .repeat(1, 6, () => random.choose(words))
    .join(random.choose([' ', ' ', ', ', '. ']));
}

function generateDocument(random, _id) {
  const generateLanguage = () =>
    random.maybe(15, { language: random.choose(['de', 'spanish', 'ru', 'none']) });
  const generateNote = () => ({ body: generateText(random), ...generateLanguage() });
  return {
    _id,
    kind: _id % 2,
    title: random.choose([generateText(random), [generateText(random), [generateText(random)]], 7]),
    notes: random.choose([generateNote(), [generateNote(), generateNote()]]),
    ...generateLanguage(),
  };
}

function generateSearch(random) {
  const generatePart = () =>
    random.choose(['', '', '', '-']) +
    (random.drawChance(20)
      ? `"${random.repeat(1, 2, () => random.choose(words)).join(' ')}"`
      : random.choose(words));
  return {
    $search: random.repeat(1, 3, generatePart).join(' '),
    ...random.maybe(15, { $language: random.choose(['en', 'de', 'none']) }),
    ...random.maybe(15, { $caseSensitive: true }),
    ...random.maybe(15, { $diacriticSensitive: true }),
  };
}

test('searches find the same documents with the same scores', async () => {
  for (const [seed, [key, options]] of indexes.entries()) {
    const name = `seed${seed}`;
    const random = new Random(seed);
    if (seed !== 1) await createShardedCollection(client, `text.${name}`, { _id: 'hashed' });
    const documents = Array.from({ length: 80 }, (_, _id) => generateDocument(random, _id));
    await compareResults(name, key, async (collection) => {
      await collection.insertMany(documents.slice(0, 40));
      await collection.createIndex(key, options);
      await collection.insertMany(documents.slice(40));
      return (await collection.indexes()).find(({ weights }) => weights);
    });
    let nonEmptyCount = 0;
    for (let step = 0; step < 300; step++) {
      const filter = { $text: generateSearch(random), kind: step % 2 };
      const update = { $set: { title: generateText(random) } };
      const result = await compareResults(name, filter, (collection) =>
        collection.find(filter, { projection: { score, _id: 1 }, sort: { _id: 1 } }).toArray(),
      );
      if (result !== '[]') nonEmptyCount++;
      if (step % 30 === 0)
        await compareResults(name, filter, (collection) =>
          collection.updateMany({ ...filter, _id: { $lt: 20 } }, update),
        );
    }
    assert.ok(nonEmptyCount > 100);
  }
});

test('the score passes through stages, and malformed input is treated alike', async () => {
  const filter = { $text: { $search: 'late parcel' } };
  const find =
    (...argumentList) =>
    (collection) =>
      collection.find(...argumentList).toArray();
  const aggregate =
    (...stages) =>
    (collection) =>
      collection.aggregate(stages).toArray();
  const search = (...stages) => aggregate({ $match: filter }, ...stages);
  const byScore = { $sort: { score } };
  const operations = [
    (collection) =>
      collection.insertMany(
        ['parcel', 'a late parcel', 'late at the depot', 'lost'].map((title, _id) => ({
          _id,
          title,
        })),
      ),
    find(filter),
    ...[
      { weights: { title: 0 } },
      { default_language: 'klingon' },
      { collation: { locale: 'en' } },
      {},
    ].map((options) => (collection) => collection.createIndex({ title: 'text' }, options)),
    (collection) => collection.createIndex({ title: 'text' }),
    (collection) => collection.createIndex({ other: 'text' }),
    (collection) => collection.insertOne({ _id: 9, title: 'a', language: 'klingon' }),
    find(filter, { sort: { score }, skip: 1, limit: 2 }),
    find(filter, { sort: { score }, projection: { score, title: 0 } }),
    find({ _id: 1, ...filter }),
    find({ $or: [filter, { _id: 3 }] }, { sort: { _id: 1 } }),
    (collection) => collection.countDocuments(filter),
    search({ $project: { title: 1 } }, byScore),
    search({ $replaceWith: { whole: '$$ROOT' } }, byScore, { $limit: 2 }, { $set: { score } }),
    search({ $group: { _id: null, best: { $max: score } } }),
    search({ $facet: { page: [byScore, { $limit: 1 }], all: [{ $sort: { _id: 1 } }] } }),
    aggregate(
      { $match: { _id: 3 } },
      { $unionWith: { coll: 'notes', pipeline: [{ $match: filter }, byScore] } },
    ),
    aggregate({ $skip: 1 }, { $match: filter }),
    ...[
      1,
      {},
      { $search: 1 },
      { $search: 'a', $language: 'klingon' },
      { $search: 'a', other: 1 },
    ].map(($text) => find({ $text })),
    find({ $nor: [filter] }),
    find({ $and: [filter, filter] }),
    find(filter, { hint: { _id: 1 } }),
    (collection) => collection.deleteOne({ $text: { $search: 'lost' } }),
    find({}, { sort: { _id: 1 } }),
  ];
  for (const [index, operation] of operations.entries())
    await compareResults('notes', index, operation);
});

test('the score passes through views and unions', async () => {
  const match = ($search) => ({ $match: { $text: { $search } } });
  const setScore = { $set: { score } };
  const union = (coll, ...pipeline) => ({ $unionWith: { coll, pipeline } });
  const views = {
    all: ['claims', []],
    wet: ['claims', [match('wet'), { $project: { title: 1 } }]],
    scored: ['wet', [{ $set: { first: score } }, { $unset: 'title' }]],
    counted: ['wet', [{ $group: { _id: 7 } }]],
  };
  await compareResults('claims', 'setup', async (collection) => {
    await collection.createIndex({ title: 'text', language: 'text' });
    await collection.createIndex({ depot: 1 });
    await collection.insertMany([
      { _id: 1, title: 'wet box', depot: 1, place: { x: 1, y: 2 } },
      { _id: 2, title: 'lost box', depot: 2 },
      { _id: 3, title: 'wet wet label', depot: 2 },
      { _id: 4, title: 'caja', language: 'spanish' },
      { _id: 5, title: `${'x'.repeat(2000)}parcels` },
      { _id: 6, title: `${'x'.repeat(2000)}label` },
    ]);
    for (const [name, [viewOn, pipeline]] of Object.entries(views))
      await collection.s.db.createCollection(name, { viewOn, pipeline });
    return 'created';
  });
  const pipelines = [
    ...['claims', 'all', 'wet', 'scored'].map((name) => [name, setScore]),
    ['all', match('box'), { $sort: { score, _id: 1 } }, { $limit: 1 }, setScore],
    ['wet', { $match: { _id: 3 } }, { $group: { _id: 1, best: { $max: score } } }],
    ['wet', match('box')],
    ['claims', match('lost'), union('claims', match('wet'), { $project: { depot: 1 } }), setScore],
    ['claims', match('lost'), union('claims', match('wet'), setScore), { $set: { again: score } }],
    ['claims', match('lost'), union('claims', match('wet'), { $group: { _id: 7 } }), setScore],
    ['claims', match('lost'), { $unionWith: 'wet' }, setScore],
    ['claims', match('lost'), union('scored'), union('counted'), setScore],
    ['claims', { $match: { $or: [match('wet -label').$match, { depot: 2 }] } }, setScore],
    ['claims', match('wet'), { $project: { place: { x: 0, score }, title: 0 } }],
    [
      'claims',
      match('wet'),
      { $project: { score, _id: 0, depot: 1 } },
      { $set: { _id: '$depot' } },
    ],
    [
      'claims',
      match('wet'),
      { $match: { $or: [{ $jsonSchema: { maxProperties: 3 } }] } },
      setScore,
    ],
    ['claims', match('wet'), { $set: { pipeline: { score }, sortBy: { score } } }],
    ['claims', match(`${'x'.repeat(2000)}parcel`), setScore],
    ['claims', match('wet\t-box'), setScore],
    ['claims', match('wet -box\tlabel'), setScore],
    ['claims', { $match: { $text: { $search: 'spanish box', $language: 'es' } } }, setScore],
  ];
  for (const [name, ...stages] of pipelines) {
    await compareResults(name, { name, stages }, (collection) =>
      collection.aggregate([...stages, { $sort: { _id: 1 } }]).toArray(),
    );
  }
});

test('a change stream cannot read the score', async () => {
  const pipeline = [{ $changeStream: {} }, { $set: { score } }];
  const command = { aggregate: 'claims', pipeline, cursor: {} };
  await assert.rejects(client.db('text').command(command), { code: 40218 });
});
