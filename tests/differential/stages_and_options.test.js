// Sequences of commands on validators, hidden indexes and $merge, and malformed stages and schemas,
// against MongoDB.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { inspect } from 'node:util';
import { startCluster } from '../harness/cluster.js';
import { describeDifference, formatValue } from './comparison.js';
import { Connection } from './connection.js';
import { startReference } from './reference.js';

/** @type {import('../harness/cluster.js').TemporaryCluster} */
let cluster;
/** @type {Awaited<ReturnType<typeof startReference>>} */
let reference;
/** @type {Connection[]} Waybill's, then MongoDB's. */
let connections = [];

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
  reference = await startReference();
  await reference.client.connect();
  connections = [cluster.basePort, reference.port].map((port) => new Connection(port, 'options'));
});
after(async () => {
  await Promise.all(connections.map((connection) => connection.close()));
  await Promise.all([cluster.destroy(), reference.stop()]);
});

/** @param {import('mongodb').Document[]} commands */
async function compareCommands(commands) {
  const differences = [];
  for (const command of commands) {
    const replies = await Promise.all(
      connections.map((connection) => connection.runCommand(command)),
    );
    for (const reply of replies) {
      for (const document of reply.get('documents') ?? []) document.delete('info');
      // describeDifference compares `value`.
      if (command.collMod)
        reply.set(
          'value',
          formatValue([reply.get('hidden_old') ?? '', reply.get('hidden_new') ?? '']),
        );
    }
    const difference = describeDifference(replies[0], replies[1], { sortsFields: true });
    if (difference)
      differences.push(
        `${inspect(command, { depth: 9, breakLength: Infinity, compact: true })}\n${difference}`,
      );
  }
  assert.equal(differences.join('\n'), '');
}

test('each level and action of a validator treats each kind of write as in MongoDB', async () => {
  const validator = { $jsonSchema: { required: ['kg'] }, kg: { $gt: 0 } };
  const update = (/** @type {object} */ statement, options = {}) => ({
    update: 'parcels',
    updates: [statement],
    ...options,
  });
  const list = { listCollections: 1, filter: { name: 'parcels' } };
  const bypass = { bypassDocumentValidation: true };
  const writes = [
    { delete: 'parcels', deletes: [{ q: {}, limit: 0 }] },
    {
      insert: 'parcels',
      documents: [{ _id: 1, kg: 1 }, { _id: 2 }, { _id: 3, kg: 3 }],
      ordered: false,
    },
    { insert: 'parcels', documents: [{ _id: 4, kg: 0 }], ...bypass },
    update({ q: { _id: 4 }, u: { $set: { kg: 0 } } }),
    update({ q: { _id: 4 }, u: { $set: { note: 1 } } }),
    update({ q: { _id: 1 }, u: { $unset: { kg: 1 } } }),
    update({ q: { kg: 3 }, u: { $set: { kg: -3 } }, multi: true }),
    update({ q: { _id: 5 }, u: { note: 1 }, upsert: true }),
    { findAndModify: 'parcels', query: { _id: 3 }, update: [{ $set: { kg: 'a' } }] },
    update({ q: { _id: 3 }, u: { kg: -1 } }, bypass),
    { find: 'parcels', sort: { _id: 1 } },
    list,
  ];
  await compareCommands([
    { create: 'parcels', validator },
    { create: 'parcels', validator },
    { create: 'parcels' },
    { create: 'parcels', validator, validationLevel: 'moderate' },
    ...writes,
    ...[
      { validationLevel: 'moderate' },
      { validationLevel: 'off' },
      { validationLevel: 'strict', validationAction: 'warn' },
      { validator: { $expr: { $gt: [{ $add: ['$kg', 1] }, 2] } }, validationAction: 'error' },
      { validator: {} },
    ].flatMap((options) => [{ collMod: 'parcels', ...options }, ...writes]),
    ...[5, { $unknown: 1 }, { kg: { $size: -1 } }].flatMap((invalid) => [
      { create: 'invalid', validator: invalid },
      { collMod: 'parcels', validator: invalid },
    ]),
  ]);
});

test('an index is hidden and shown as in MongoDB', async () => {
  const modify = (/** @type {object} */ index) => ({ collMod: 'scans', index });
  const reads = [{ listIndexes: 'scans' }, { find: 'scans', hint: 'code' }];
  await compareCommands([
    { createIndexes: 'scans', indexes: [{ key: { code: 1 }, name: 'code', unique: true }] },
    modify({ name: 'code', hidden: true }),
    modify({ name: 'code', hidden: true }),
    {
      insert: 'scans',
      documents: [
        { _id: 1, code: 1 },
        { _id: 2, code: 1 },
      ],
    },
    ...reads,
    modify({ keyPattern: { code: 1 }, hidden: false }),
    ...reads,
    modify({ name: '_id_', hidden: true }),
    modify({ name: 'absent', hidden: true }),
    modify({ name: 'code', hidden: 'yes' }),
    modify({ name: 'code' }),
  ]);
});

test('each mode of $merge writes as in MongoDB', async () => {
  const insert = (/** @type {string} */ name, /** @type {object[]} */ documents) => ({
    insert: name,
    documents,
  });
  const merge = (/** @type {object} */ options, /** @type {object[]} */ ...stages) => ({
    aggregate: 'input',
    pipeline: [{ $sort: { _id: 1 } }, ...stages, { $merge: { into: 'totals', ...options } }],
    let: { step: 100 },
    cursor: {},
  });
  const reset = [
    { drop: 'totals' },
    { create: 'totals', validator: { kg: { $gt: 0 } } },
    { createIndexes: 'totals', indexes: [{ key: { code: 1 }, name: 'code', unique: true }] },
    insert('totals', [
      { _id: 1, code: 'a', kg: 10, old: true },
      { _id: 9, code: 'z', kg: 90 },
    ]),
  ];
  const sum = [
    {
      $set: {
        kg: { $add: ['$kg', '$$new.kg', '$$step'] },
        none: '$$new.none',
        list: '$$new.list.a',
      },
    },
  ];
  const modes = ['merge', 'replace', 'keepExisting', sum].flatMap((whenMatched) =>
    ['insert', 'discard'].map((whenNotMatched) => ({ whenMatched, whenNotMatched })),
  );
  const withoutId = { $unset: '_id' };
  const commands = [
    ...modes.map((mode) => merge(mode)),
    ...modes.map((mode) => merge({ ...mode, on: 'code' }, withoutId)),
    // All results have one key, which the target lacks.
    ...modes.map((mode) => merge({ ...mode, on: 'code' }, withoutId, { $set: { code: 'new' } })),
    merge({
      let: { kg: { $multiply: ['$kg', 2] } },
      whenMatched: [{ $set: { kg: '$$kg', text: { $literal: '$$kg' } } }],
    }),
    merge({ whenMatched: 'fail' }, { $skip: 1 }),
    merge({ whenNotMatched: 'fail' }, { $limit: 1 }),
    merge({ into: { db: 'options', coll: 'totals' } }),
    { ...merge({}, { $set: { kg: -1 } }), bypassDocumentValidation: true },
  ];
  const failures = [
    merge({ whenMatched: 'fail' }),
    merge({ whenNotMatched: 'fail' }),
    merge({}, { $set: { code: 'z' } }),
    merge({}, { $set: { kg: -1 } }),
    merge({ on: 'code' }, { $set: { _id: 7 } }),
    ...[null, ['a'], '$$REMOVE'].map((code) => merge({ on: 'code' }, { $set: { code } })),
    ...[[], 1, [1], ['code', 'code']].map((on) => merge({ on })),
    ...[{ whenMatched: 'other' }, { let: {} }, { unknown: 1 }, { into: 1 }].map((options) =>
      merge(options),
    ),
    merge({ whenMatched: [{ $set: { a: '$$unknown' } }] }),
    merge({}, { $merge: 'other' }),
  ];
  await compareCommands([
    insert('input', [
      { _id: 1, code: 'a', kg: 1, list: [{ a: 1 }, { a: '$kg' }] },
      { _id: 2, code: 'b', kg: 2 },
      { _id: 3, code: 'c', kg: 3 },
    ]),
    ...commands.flatMap((command) => [
      ...reset,
      command,
      { find: 'totals', sort: { code: 1 }, projection: { _id: 0 } },
    ]),
    ...failures.flatMap((command) => [...reset, command]),
    { aggregate: 'input', pipeline: [{ $merge: 'created' }], cursor: {} },
    { find: 'created', sort: { _id: 1 } },
  ]);
});

test('each option of a collation orders strings, and is checked, as in MongoDB', async () => {
  const words = [
    'a',
    'A',
    'á',
    'a b',
    'ab',
    'a-c',
    'ä',
    'af',
    'z',
    'côte',
    'coté',
    '9',
    '10',
    'ch',
  ];
  const options = {
    locale: ['sv', 'cs', 'da', 'fr_CA', 'de@collation=phonebook', 'en_US', 'simple', 'xx', '', 1],
    strength: [1, 2, 4, 5, 0, 6, -1, 'a'],
    caseLevel: [true, 1],
    caseFirst: ['upper', 'lower', 'other', true],
    numericOrdering: [true],
    alternate: ['shifted', ''],
    maxVariable: ['space'],
    normalization: [true],
    backwards: [true],
    version: ['1.0', 1],
    unknown: [1],
  };
  const collations = Object.entries(options).flatMap(([name, values]) =>
    values.flatMap((value) =>
      [{ locale: 'en' }, { locale: 'en', strength: 1, alternate: 'shifted' }].map((base) => ({
        ...base,
        [name]: value,
      })),
    ),
  );
  await compareCommands([
    { insert: 'words', documents: words.map((word, _id) => ({ _id, word })) },
    ...[...collations, {}, { strength: 1 }, 'en'].flatMap((collation) => [
      { find: 'words', sort: { word: 1, _id: 1 }, collation },
      { count: 'words', query: { word: { $lt: 'ab' } }, collation },
    ]),
  ]);
});

test('$out replaces a collection, or fails and leaves it, as in MongoDB', async () => {
  const out = (/** @type {unknown} */ $out, /** @type {object[]} */ ...stages) => ({
    aggregate: 'lanes',
    pipeline: [...stages, { $out }],
    cursor: {},
  });
  const invalid = { $set: { kg: -1 } };
  await compareCommands([
    { insert: 'lanes', documents: [1, 2, 3].map((kg) => ({ _id: kg, kg })) },
    { create: 'copy', validator: { kg: { $gt: 0 } } },
    { createIndexes: 'copy', indexes: [{ key: { kg: 1 }, name: 'kg', unique: true }] },
    ...[
      out('copy'),
      out({ db: 'options', coll: 'copy' }, { $match: { kg: 2 } }, { $set: { _id: null } }),
      out('copy', { $set: { kg: 1 } }),
      out('copy', { $set: { _id: 1 } }),
      out('copy', invalid),
      out('copy', { $set: { kg: { $divide: [1, { $subtract: ['$kg', 3] }] } } }),
      { ...out('copy', { $match: { kg: 1 } }, invalid), bypassDocumentValidation: true },
      out('copy', { $match: { kg: 0 } }),
    ].flatMap((command) => [
      command,
      { find: 'copy', sort: { _id: 1 } },
      { listIndexes: 'copy' },
      { listCollections: 1, filter: { name: 'copy' } },
    ]),
    out('lanes', { $set: { seen: true } }),
    out('absent_copy'),
    ...['lanes', 'absent_copy'].map((find) => ({ find, sort: { _id: 1 } })),
    ...[1, '', { coll: 'a' }, { db: 'a', coll: 1 }].map((operand) => out(operand)),
    out('copy', { $out: 'copy' }),
  ]);
});

test('a view is defined, read and refused as in MongoDB', async () => {
  const heavy = { viewOn: 'crates', pipeline: [{ $match: { kg: { $gt: 1 } } }] };
  const aggregate = (/** @type {string} */ name, /** @type {object[]} */ ...pipeline) => ({
    aggregate: name,
    pipeline,
    cursor: {},
  });
  const collation = { locale: 'en', strength: 2 };
  const join = { from: 'heavy', localField: 'kg', foreignField: 'kg', as: 'matches' };
  await compareCommands([
    { insert: 'crates', documents: [1, 2, 3].map((kg) => ({ _id: kg, kg, city: 'Oslo' })) },
    { create: 'heavy', ...heavy },
    { create: 'heavy', ...heavy },
    { create: 'heavy', viewOn: 'crates' },
    { create: 'heavy' },
    { create: 'crates', viewOn: 'none' },
    {
      create: 'totals_view',
      viewOn: 'heavy',
      pipeline: [{ $group: { _id: '$city', kg: { $sum: '$kg' } } }],
    },
    { create: 'collated', viewOn: 'crates', collation },
    { create: 'of_absent', viewOn: 'none' },
    { listCollections: 1, filter: { name: 'heavy' } },
    { find: 'totals_view' },
    { find: 'of_absent' },
    { find: 'heavy', sort: { kg: -1 }, skip: 1, limit: 1, projection: { kg: 1 } },
    { count: 'heavy' },
    { count: 'collated', query: { city: 'OSLO' }, limit: 2 },
    { count: 'collated', collation: { locale: 'simple' } },
    { count: 'heavy', collation },
    aggregate('heavy', { $sample: { size: 5 } }, { $count: 'n' }),
    aggregate('crates', { $sort: { _id: 1 } }, { $lookup: join }),
    aggregate('crates', { $unionWith: 'heavy' }, { $count: 'n' }),
    aggregate('crates', { $lookup: { ...join, from: 'collated' } }),
    aggregate('crates', { $out: 'heavy' }),
    { findAndModify: 'heavy', remove: true },
    { createIndexes: 'heavy', indexes: [{ key: { kg: 1 }, name: 'kg' }] },
    { listIndexes: 'heavy' },
    { collMod: 'heavy', viewOn: 'totals_view', pipeline: [] },
    { collMod: 'heavy', validator: { kg: 1 } },
    { collMod: 'crates', ...heavy },
    { collMod: 'heavy', viewOn: 'crates', pipeline: [{ $match: { kg: 3 } }] },
    { find: 'totals_view' },
    ...[
      { viewOn: 'malformed' },
      { viewOn: '' },
      { viewOn: 1 },
      { pipeline: [] },
      { viewOn: 'collated' },
      { viewOn: 'crates', pipeline: [{ $unknown: 1 }] },
      { viewOn: 'crates', pipeline: [{ $out: 'a' }] },
    ].map((options) => ({ create: 'malformed', ...options })),
    { drop: 'heavy' },
    { find: 'totals_view' },
    { count: 'crates' },
  ]);
});

test('a malformed window function gets the same error code', async () => {
  const windows = [
    ...[
      1,
      {},
      { documents: [1, 0] },
      { documents: [0.5, 1] },
      { documents: [0] },
      { documents: ['a', 1] },
    ],
    ...[
      { documents: [-1, 0] },
      { range: [-1, 0] },
      { range: [0, 1], documents: [0, 1] },
      { unit: 'day' },
    ],
    ...[{ range: [0, 1], unit: 'day' }, { range: [0, 1], unit: 'x' }, { documents: ['$kg', 1] }],
  ];
  const calls = [
    ...windows.map((window) => ({ $sum: '$kg', window })),
    ...[
      1,
      {},
      { $unknown: 1 },
      { $sum: 1, $avg: 1 },
      { $mergeObjects: '$kg' },
      { $rank: {} },
      { $rank: 1 },
    ],
    ...[{}, { output: 1, by: 0.5 }, { output: 1, by: 1, default: '$kg' }, { output: 1, by: 1 }].map(
      ($shift) => ({ $shift }),
    ),
    ...[{ N: 0 }, { alpha: 1 }, { N: 2, alpha: 0.5 }, {}].map((weight) => ({
      $expMovingAvg: { input: 1, ...weight },
    })),
    ...['$derivative', '$integral'].flatMap((name) =>
      [{}, { unit: 'day' }, { unit: 'year' }].map((unit) => ({
        [name]: { input: '$kg', ...unit },
        window: { documents: [-1, 0] },
      })),
    ),
    { $linearFill: 'text' },
    { $linearFill: '$kg' },
  ];
  const stages = [
    ...calls.flatMap((call) =>
      [undefined, { kg: 1 }, { kg: -1 }, { kg: 1, _id: 1 }, { city: 1 }].map((sortBy) => ({
        sortBy,
        output: { x: call },
      })),
    ),
    ...[1, {}, { output: 1 }, { output: {}, unknown: 1 }, { output: {}, partitionBy: ['$kg'] }],
    { output: { x: { $sum: 1 }, 'x.y': { $sum: 1 } } },
  ];
  await compareCommands([
    { insert: 'series', documents: [1, 2].map((kg) => ({ _id: kg, kg, city: `city ${kg}` })) },
    ...stages.map(($setWindowFields) => ({
      aggregate: 'series',
      pipeline: [{ $setWindowFields }, { $count: 'n' }],
      cursor: {},
    })),
  ]);
});

test('a malformed schema gets the same error code', async () => {
  const keywords =
    `type bsonType enum allOf anyOf oneOf not minimum exclusiveMinimum multipleOf minLength
    pattern required properties patternProperties additionalProperties dependencies maxProperties items
    additionalItems minItems uniqueItems title format $ref unknown`.split(/\s+/);
  const values = [
    0,
    -1,
    1.5,
    true,
    'integer',
    'int',
    [],
    ['a', 'a'],
    [1],
    [{}],
    {},
    { a: 1 },
    { a: ['b'] },
  ];
  const schemas = keywords.flatMap((keyword) => values.map((value) => ({ [keyword]: value })));
  await compareCommands(
    [...schemas, 1, { type: 'object', bsonType: 'object' }].map(($jsonSchema) => ({
      find: 'absent',
      filter: { $jsonSchema },
    })),
  );
});

test('a malformed stage gets the same error code', async () => {
  const stages = {
    $lookup: { from: 'a', localField: 'a', foreignField: 'a', let: {}, pipeline: [], as: 'a' },
    $graphLookup: {
      ...{ from: 'a', startWith: '$a', connectFromField: 'a', connectToField: 'a', as: 'a' },
      ...{ maxDepth: 1, depthField: 'd', restrictSearchWithMatch: {} },
    },
    $unionWith: { coll: 'a', pipeline: [] },
    $facet: { a: [{ $limit: 1 }] },
    $bucket: { groupBy: '$a', boundaries: [0, 1], default: 'other', output: { n: { $sum: 1 } } },
    $bucketAuto: { groupBy: '$a', buckets: 2, output: { n: { $sum: 1 } } },
  };
  const values = [undefined, -1, 0.5, '', [], [1], [{ $facet: { a: [{ $limit: 1 }] } }]];
  const variants = Object.entries(stages).flatMap(([name, fields]) => [
    { [name]: 1 },
    { [name]: { ...fields, unknown: 1 } },
    ...Object.keys(fields).flatMap((field) =>
      values.map((value) => ({ [name]: { ...fields, [field]: value } })),
    ),
  ]);
  await compareCommands(
    variants.map((stage) => ({ aggregate: 'absent', pipeline: [stage], cursor: {} })),
  );
});
