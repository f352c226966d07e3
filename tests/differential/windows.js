// $setWindowFields on numbers and dates that an earlier stage derives from the documents.
import { generateTotalSort } from './filters.js';
import { fieldNames } from './values.js';

/** @typedef {import('./random.js').Random} Random */

/**
 * Returns the field if it is a small number, and otherwise `fallback`.
 * @param {string} path
 * @param {unknown} fallback
 */
function selectNumber(path, fallback) {
  const isSmall = { $and: [{ $gt: [path, -99] }, { $lt: [path, 99] }] };
  const isBinary = { $in: [{ $type: path }, ['int', 'long', 'double']] };
  return { $cond: [{ $and: [isSmall, isBinary] }, path, fallback] };
}

/**
 * @param {Random} random
 * @param {number[]} offsets In ascending order.
 */
function generateBounds(random, offsets, hasTies = false) {
  const [lower, upper] = random.repeat(2, 2, () => random.choose(offsets)).sort((a, b) => a - b);
  return [lower, upper].map((offset) =>
    random.choose([offset, offset || hasTies ? offset : 'current', offset, 'unbounded']),
  );
}

/**
 * Returns a function that needs a total order of the documents.
 * @param {Random} random
 */
function generateOrderedFunction(random) {
  const value = `$${random.choose(fieldNames)}`;
  const window = random.maybe(85, {
    window: { documents: generateBounds(random, [-3, -1, 0, 1, 2, 40]) },
  });
  return random.callOne(
    () => ({ [random.choose(['$sum', '$avg', '$stdDevPop', '$stdDevSamp'])]: '$x', ...window }),
    () => ({ [random.choose(['$min', '$max', '$first', '$last'])]: value, ...window }),
    () => ({ $push: { $ifNull: [value, null] }, ...window }),
    () => ({
      [random.choose(['$firstN', '$lastN', '$minN', '$maxN'])]: { input: '$x', n: 2 },
      ...window,
    }),
    () => ({
      [random.choose(['$topN', '$bottomN'])]: { output: '$x', n: 2, sortBy: { _id: -1 } },
      ...window,
    }),
    () => ({ [random.choose(['$covariancePop', '$covarianceSamp'])]: ['$x', '$t'], ...window }),
    () => ({
      $shift: {
        output: value,
        by: random.choose([-2, 0, 1]),
        ...random.maybe(50, { default: 'none' }),
      },
    }),
    () => ({ $expMovingAvg: { input: '$x', ...random.choose([{ N: 3 }, { alpha: 0.25 }]) } }),
    () => ({ $locf: value }),
  );
}

/**
 * Returns a function whose result is the same for the documents that tie.
 * @param {Random} random
 * @param {boolean} hasDates
 * @param {boolean} hasTies
 */
function generateRangeFunction(random, hasDates, hasTies) {
  const range = generateBounds(
    random,
    hasDates ? [-30, -1, 0, 1, 20] : [-2.5, -1, 0, 1, 3],
    hasTies,
  );
  const window = { range, ...(hasDates && { unit: random.choose(['day', 'week', 'month']) }) };
  return random.callOne(
    () => ({ [random.choose(['$rank', '$denseRank'])]: {} }),
    () => ({ [random.choose(['$sum', '$avg', '$min', '$max'])]: '$x', window }),
    () => ({ $count: {}, window }),
  );
}

/**
 * Returns a function of one sorted field without ties.
 * @param {Random} random
 * @param {boolean} hasDates
 */
function generateCurveFunction(random, hasDates) {
  const call = { input: { $ifNull: ['$x', 1] }, ...(hasDates && { unit: 'day' }) };
  const window = { documents: generateBounds(random, [-2, -1, 0, 1]) };
  return random.choose([
    { $derivative: call, window },
    { $integral: call, window },
    { $linearFill: '$x' },
    { $documentNumber: {} },
    generateRangeFunction(random, hasDates, false),
  ]);
}

/**
 * @param {Random} random
 * @returns {import('./commands.js').TestCommand}
 */
export function generateWindows(random) {
  const hasDates = random.drawChance(50);
  const derived = {
    x: selectNumber(`$${random.choose(fieldNames)}`, null),
    t: selectNumber('$_id', 4),
  };
  const days = {
    $dateAdd: {
      startDate: new Date('2024-01-25'),
      unit: 'day',
      amount: { $toInt: { $multiply: ['$t', 10] } },
    },
  };
  const generateOutput = (/** @type {() => object} */ generateFunction) =>
    Object.fromEntries(
      ['p', 'a.q'].slice(0, 1 + random.drawInteger(2)).map((path) => [path, generateFunction()]),
    );
  const sortBy = { [hasDates ? 'date' : 't']: 1 };
  const { isUnique, ...options } = random.callOne(
    () => ({
      sortBy: generateTotalSort(random),
      output: generateOutput(() => generateOrderedFunction(random)),
    }),
    () => ({ sortBy, output: generateOutput(() => generateRangeFunction(random, hasDates, true)) }),
    () => ({
      sortBy,
      output: generateOutput(() => generateCurveFunction(random, hasDates)),
      isUnique: true,
    }),
  );
  const pipeline = [
    { $set: derived },
    { $set: { date: days } },
    ...(isUnique ? [{ $match: { t: { $ne: 4 } } }] : []),
    {
      $setWindowFields: {
        ...random.maybe(60, { partitionBy: random.choose(['$k', { $type: '$b' }]) }),
        ...options,
      },
    },
    { $project: { p: 1, 'a.q': 1, t: 1, x: 1, k: 1 } },
  ];
  const tolerances = { isUnordered: true, mergesNumbers: true, roundsNumbers: true };
  return { name: 'aggregate', fields: { pipeline, cursor: {} }, ...tolerances };
}
