// Mathematical, date, regular expression and selection operators on every combination of awkward
// operands, against MongoDB.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { inspect } from 'node:util';
import { Binary, BSONRegExp, Decimal128, Double, Long, Timestamp } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection } from '../harness/sharding.js';
import { formatValue } from './comparison.js';
import { Connection } from './connection.js';
import { timeZones } from './expressions.js';
import { startReference } from './reference.js';
import { dates, regexes, strings, transitionDates } from './values.js';

const database = 'operators';
const others = [null, undefined, 'a', true, [1], { a: 1 }];
const numbers = [
  ...[0, 1, -1, 2, 10, 0.5, -0.25, new Double(1), 1e300, NaN, Infinity, -Infinity, Long.MAX_VALUE],
  ...['0', '1', '-1', '0.5', '8', '1E+30', 'NaN', 'Infinity'].map(Decimal128.fromString),
  ...others,
];
const integers = [0, 5, -6, 2147483647, Long.MIN_VALUE, Long.fromInt(12), 1.5, ...others];
const arrays = [
  [],
  [3, 1, null, 2.5, 'b', [0], NaN, Long.fromInt(7)],
  [{ a: 2, b: { c: 1 } }, { a: 1, b: { c: 2 } }, { b: [{ c: 0 }] }, 4],
  [4, 2, 9, 4, Decimal128.fromString('1.5'), Infinity],
  7,
  ...others,
];
const counts = [1, 3, 100, 0, -1, 1.5, new Double(2), null, 'a'];
const zones = [...timeZones, 'Nowhere', null, 5];
const parts = [0, 1, 14, -40, 400, 1.5, 40000, null, 'a'];
const method = 'approximate';

/** Each is an operator's names, its operand, and the values of the fields v0, v1 and so on. */
const cases = [
  ['$exp $ln $log10 $degreesToRadians $radiansToDegrees', '$v0', numbers],
  ['$sin $cos $tan $asin $acos $atan $sinh $cosh $tanh $asinh $acosh $atanh', '$v0', numbers],
  ['$log $atan2', ['$v0', '$v1'], numbers, numbers],
  ['$bitAnd $bitOr $bitXor', ['$v0', '$v1'], integers, integers],
  ['$bitAnd $bitOr $bitXor $bitNot', '$v0', integers],
  ['$stdDevPop $stdDevSamp', '$v0', [[], [1], [1, 2, 'a', 6.5], [1, NaN], 7, ...others]],
  ['$stdDevPop $stdDevSamp', ['$v0', '$v1', 3], others, [1, 2.5]],
  ['$binarySize', '$v0', [...strings, new Binary(Buffer.of(1, 2)), ...others]],
  ['$tsSecond $tsIncrement', '$v0', [new Timestamp({ t: 4e9, i: 3e9 }), dates[0], ...others]],
  ['$firstN $lastN $minN $maxN', { input: '$v0', n: '$v1' }, arrays, counts],
  ['$median', { input: '$v0', method }, arrays],
  ['$median', { input: '$v0', method: 'exact' }, [1]],
  ...[[0, 0.25, 0.26, 0.5, 0.99, 1], [], [2], ['a'], 1, '$v0'].map((p) => [
    '$percentile',
    { input: '$v0', p, method },
    arrays,
  ]),
  ...[1, -1, { a: -1 }, { 'b.c': 1, a: 1 }, 2, 'a', {}].map((sortBy) => [
    '$sortArray',
    { input: '$v0', sortBy },
    arrays,
  ]),
  ...[
    {},
    { useLongestLength: true },
    { useLongestLength: true, defaults: ['$v1', 0] },
    { useLongestLength: true, defaults: [0] },
    { defaults: [0, 0] },
    { inputs: '$v0' },
  ].map((options) => ['$zip', { inputs: ['$v0', '$v1'], ...options }, arrays, [[], [1, 2], null]]),
  [
    '$regexMatch $regexFind $regexFindAll',
    { input: '$v0', regex: '$v1' },
    [...new Set(strings), 'éab baa', null, 5],
    [...regexes, '', 'a*', '(a)(x)?(b)', '(?=b)', '$', '\\b', '(', null, 5],
  ],
  [
    '$regexFind $regexFindAll',
    { input: 'Ab\nab', regex: '$v0', options: '$v1' },
    ['^a', new BSONRegExp('^a', 'i')],
    ['', 'im', 'q', null, 5],
  ],
  ['$dateToParts', { date: '$v0', timezone: '$v1' }, [...dates, ...transitionDates], zones],
  ['$dateToParts', { date: '$v0', iso8601: '$v1' }, [...dates, ...others], [true, false, null, 1]],
  ['$dateFromParts', { year: '$v0', month: '$v1', day: '$v2' }, [2024, 0, null], parts, parts],
  [
    '$dateFromParts',
    { isoWeekYear: '$v0', isoWeek: '$v1', isoDayOfWeek: '$v2' },
    [2021, 0],
    parts,
    parts,
  ],
  ['$dateFromParts', { year: 1969, hour: '$v0', second: '$v1' }, parts, parts],
  ['$dateFromParts', { year: 2024, minute: '$v0', millisecond: '$v1' }, parts, parts],
  ['$dateFromParts', { year: 2024, isoWeek: '$v0' }, [1]],
  [
    '$dateFromParts',
    { year: 2024, month: 1, day: '$v0', hour: '$v1', minute: 30, timezone: '$v2' },
    // The days on which the offsets of Warsaw and New York change.
    [70, 91, 301, 308],
    [1, 2],
    zones,
  ],
  [
    '$dateFromString',
    { dateString: '$v0', timezone: '$v1' },
    [
      '2024-10-27T02:30',
      '2024-11-03T01:30',
      '2024-03-31 02:30:05.25',
      '2024-02-29',
      '2024-02-29T10:00+02:00',
      '',
    ],
    zones,
  ],
  [
    '$dateFromString',
    { dateString: '$v0', format: '$v1', onNull: 'none', onError: 'invalid' },
    [
      ...['29/02/2024', '30/02/2024', '1/2/2024', '1/2/24', '29/02/2024 x', '2024-015', '2024-02'],
      ...['20240229 23:59:58.5', '20240229 24:00:00.000', '20240229 7:05:00.123', '2020-W53-5'],
      ...['5 Feb 2024 +0530', '5 february 2024 -03:30', '5 Feb 2024 Z', '5 Feb 2024 +330'],
      ...['5 Fev 2024 +01', '2024%02%05', '', null, 5],
    ],
    [
      ...['%d/%m/%Y', '%Y-%j', '%Y-%m', '%Y%m%d %H:%M:%S.%L', '%G-W%V-%u', '%d %b %Y %z'],
      ...['%d %B %Y %Z', '%Y%%%m%%%d', '%q', '%', null, 5],
    ],
  ],
];

/** Each is a $group accumulator and its operand. `rank` is unique, so no sort has ties. */
const accumulators = [
  ...['$minN', '$maxN'].flatMap((name) =>
    [2, 1000, '$count', 0, '$absent'].map((n) => ({ [name]: { input: '$value', n } })),
  ),
  ...['$top', '$bottom'].flatMap((name) => [
    { [name]: { output: ['$_id', '$value'], sortBy: { value: -1, rank: 1 } } },
    { [`${name}N`]: { output: '$value', sortBy: { rank: -1 }, n: '$count' } },
    { [`${name}N`]: { output: '$_id', sortBy: { value: 1, rank: 1 }, n: 1000 } },
    { [name]: { output: '$_id', sortBy: { rank: 1 }, n: 1 } },
    { [`${name}N`]: { output: '$_id', n: 1 } },
  ]),
  { $median: { input: '$rank', method } },
  { $median: { input: '$absent', method } },
  { $percentile: { input: '$rank', p: [0, 0.1, 0.5, 0.9, 1], method } },
  { $percentile: { input: '$value', p: [0.3, 1], method } },
  { $percentile: { input: '$rank', p: '$rank', method } },
];

let cluster;
let reference;
let connections;
before(async () => {
  [cluster, reference] = await Promise.all([startCluster({ routers: 1 }), startReference()]);
  await reference.client.connect();
  await createShardedCollection(await cluster.connect(), `${database}.scans`, { _id: 'hashed' });
  connections = [cluster.basePort, reference.port].map((port) => new Connection(port, database));
  const values = [3, 'b', null, undefined, 2.5, [9, -1], { a: 1 }, Long.fromInt(8)];
  const documents = Array.from({ length: 63 }, (_, _id) => ({
    _id,
    count: 1 + (_id % 3),
    rank: (_id * 37) % 101,
    value: values[_id % values.length],
  }));
  for (const connection of connections) {
    await connection.runCommand({ insert: 'scans', documents });
    await connection.runCommand({ insert: 'single', documents: [{ _id: 1 }] });
  }
});
after(async () => {
  await Promise.all(connections.map((connection) => connection.close()));
  await Promise.all([cluster.destroy(), reference.stop()]);
});

/** The last digits of an inexact result depend on the version of the arithmetic library. */
function roundNumbers(text) {
  return text.replace(
    /(double|decimal):([^,\]}]+)/g,
    (_, type, number) => `${type}:${Number(number).toPrecision(13)}`,
  );
}

/** Returns a description of how the servers' answers differ, or nothing. */
async function findDifferences(collection, pipeline) {
  const [actual, expected] = await Promise.all(
    connections.map(async (connection) => {
      const reply = await connection.runCommand({ aggregate: collection, pipeline, cursor: {} });
      return roundNumbers(formatValue(reply.get('documents') ?? `error ${reply.get('code')}`));
    }),
  );
  return actual === expected ? [] : [`Waybill ${actual}, MongoDB ${expected}`];
}

function listCombinations([values, ...rest]) {
  if (values === undefined) return [[]];
  return values.flatMap((value) => listCombinations(rest).map((tail) => [value, ...tail]));
}

for (const [names, operand, ...valueLists] of cases) {
  test(`${names} of ${JSON.stringify(operand)}`, async () => {
    const differences = [];
    for (const [name, ...values] of listCombinations([names.split(' '), ...valueLists])) {
      const fields = values.map((value, index) => [
        `v${index}`,
        value === undefined ? '$$REMOVE' : { $literal: value },
      ]);
      const found = await findDifferences('single', [
        { $set: Object.fromEntries(fields) },
        { $project: { _id: 0, result: { [name]: operand } } },
      ]);
      differences.push(...found.map((text) => `${name} ${inspect(values)}: ${text}`));
    }
    assert.deepEqual(differences, []);
  });
}

const makeGroup = (result) => [
  { $group: { _id: { count: '$count' }, result } },
  { $sort: { _id: 1 } },
];

for (const accumulator of accumulators) {
  test(`${JSON.stringify(accumulator)} merges the groups of two shards`, async () => {
    assert.deepEqual(await findDifferences('scans', makeGroup(accumulator)), []);
  });
}

test('$firstN and $lastN follow an earlier $sort', async () => {
  for (const [name, n] of listCombinations([
    ['$firstN', '$lastN'],
    [4, 1000, '$count'],
  ])) {
    const pipeline = [{ $sort: { rank: 1 } }, ...makeGroup({ [name]: { input: '$value', n } })];
    assert.deepEqual(await findDifferences('scans', pipeline), []);
  }
});
