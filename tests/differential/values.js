// Awkward values and documents. Names and values come from small pools, so that filters match.
import {
  Binary,
  BSONRegExp,
  BSONSymbol,
  Code,
  Decimal128,
  Double,
  Long,
  MaxKey,
  MinKey,
  ObjectId,
  Timestamp,
} from 'mongodb';

/** @typedef {import('./random.js').Random} Random */

const toDecimal = Decimal128.fromString;

export const fieldNames = ['a', 'b', 'c', 'd'];
export const smallNumbers = [
  ...[0, 1, 1, 2, 2, 3, -1, -2, 5, 2.5, -0.5],
  ...[new Double(1), new Double(2), Long.fromInt(1), Long.fromInt(3)],
  ...['1', '2.0', '2.50'].map(toDecimal),
];
// The doubles 0.1, 0.3 and 1e300, rounded down or up to 34 digits.
const roundedDoubles = [
  ...['0.1000000000000000055511151231257827', '0.2999999999999999888977697537484346'],
  '1.000000000000000052504760255204420E+300',
].map(toDecimal);
const extremeNumbers = [
  ...[2147483647, -2147483648, 2 ** 53, 2 ** 63, 1e300, 0.1, -0, NaN, Infinity, -Infinity],
  ...[Long.MAX_VALUE, Long.MIN_VALUE, Long.fromString('9007199254740993')],
  ...['0.1', '-0', '9007199254740993', '1E+400', '1E-400', 'NaN', '-Infinity'].map(toDecimal),
  ...[0.3, ...roundedDoubles],
];
export const strings = ['', 'a', 'a', 'ab', 'B', 'b', 'a\0b', 'é', ' ab a ', '12', '2.5', 'a\nb'];
// MongoDB 7.0's $dateAdd is off by a second for fractions of a second before 1970.
export const dates = [0, -1000, 1706745599999, 1709164800000, 1711846800000, 1735516800123].map(
  (milliseconds) => new Date(milliseconds),
);
// Around changes of the zones' offsets: both passes of a repeated hour, a skipped hour or midnight,
// and the same local times a day and a month away.
export const transitionDates = [
  ...['2024-10-27T00:30Z', '2024-10-27T01:30Z', '2024-10-26T00:30Z', '2024-10-28T01:30Z'],
  ...['2024-03-31T01:30Z', '2024-03-30T01:30Z', '2024-09-27T00:30Z', '2024-11-27T01:30Z'],
  ...['2024-11-03T05:30Z', '2024-11-03T06:30Z', '2024-11-04T06:30Z', '2024-03-09T07:30Z'],
  ...['2024-04-06T14:45Z', '2024-04-06T15:15Z', '2018-11-04T12:00Z', '2018-02-18T02:30Z'],
  ...['2024-04-01T00:30Z', '2024-03-11T06:30Z', '2018-11-05T02:30Z', '2024-03-10T18:00Z'],
].map((text) => new Date(text));
export const longStrings = ['lorem ipsum dolor '.repeat(40), `${'ab '.repeat(700)}\nb a`];
export const regexes = [
  ...['^a', 'b$', '^ab?', 'a.b', '^$', '[0-9]', 'é'].map((pattern) => new BSONRegExp(pattern)),
  ...[new BSONRegExp('^b', 'i'), new BSONRegExp('^b', 'm'), new BSONRegExp('a.b', 's')],
  ...['(?=.*b)(?=.* a)', '(?=.*parcel)(?=.*dolor)', '(?=.*z)b', '\\w+ \\w+$'].map(
    (pattern) => new BSONRegExp(pattern),
  ),
];
const otherScalars = [
  ...[new MinKey(), new MaxKey(), new BSONSymbol('abc'), new Code('f'), regexes[0]],
  ...[new Binary(Buffer.of(5)), new Binary(Buffer.of(1, 2)), new Binary(Buffer.of(1), 128)],
  ...[new ObjectId('65a000000000000000000001'), new Timestamp({ t: 1700000000, i: 2 })],
];

/** @param {Random} random */
export function generateNumber(random) {
  return random.choose(random.drawChance(80) ? smallNumbers : extremeNumbers);
}

/**
 * @param {Random} random
 * @returns {any}
 */
export function generateScalar(random) {
  if (random.drawChance(50)) return generateNumber(random);
  /** @type {any[][]} */
  const pools = [strings, strings, strings, [null], [null], [true, false], dates, otherScalars];
  return random.choose(random.choose(pools));
}

/**
 * @param {Random} random
 * @returns {Record<string, any>}
 */
export function generateFields(random, depth = 1, minCount = 0, maxCount = 3) {
  const generateField = () => [random.choose(fieldNames), generateValue(random, depth + 1)];
  return Object.fromEntries(random.repeat(minCount, maxCount, generateField));
}

/**
 * @param {Random} random
 * @returns {any}
 */
export function generateValue(random, depth = 2) {
  if (random.drawChance(15 + 25 * depth)) return generateScalar(random);
  return random.callOne(
    () => generateFields(random, depth),
    () => random.repeat(0, 4, () => generateValue(random, depth + 1)),
    () => random.repeat(1, 3, () => generateFields(random, depth + 1, 1)),
  );
}

/**
 * Returns a dotted path; some components after the first are array indexes.
 * @param {Random} random
 */
export function generatePath(random, indexPercent = 25) {
  const components = [random.choose(fieldNames)];
  while (components.length < 4 && random.drawChance(35)) {
    components.push(random.choose(random.drawChance(indexPercent) ? ['0', '1', '3'] : fieldNames));
  }
  return components.join('.');
}

// Several types, and numbers that are equal across types.
export const ids = [
  ...Array.from({ length: 12 }, (_, index) => index),
  ...[new Double(3), Long.fromInt(4), toDecimal('5.0'), 6.5, 'a', 'ab', 'b', null, { a: 1 }],
  ...[0.1, roundedDoubles[0]],
  ...[dates[2], new ObjectId('65a000000000000000000001'), true, new MinKey(), new MaxKey()],
];

/**
 * Returns the field `k` of the document with `id`. It depends on the value of `id` alone, so `_id`
 * stays unique in a collection that is sharded by `k`.
 * @param {any} id
 */
export function getGroupKey(id) {
  const number = Number(id?._bsontype ? id.toString() : id);
  return Number.isInteger(number) ? number % 5 : 'x';
}

/** @param {Random} random */
export function generateDocument(random) {
  const _id = random.choose(ids);
  const fields = generateFields(random, 0, 2, 6);
  const k = getGroupKey(_id);
  return random.drawChance(90) ? { _id, k, ...fields } : { ...fields, k, _id };
}
