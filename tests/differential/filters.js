// Filters, sorts and projections of find.
import { generateSafeExpression } from './expressions.js';
import { generateSchema } from './schemas.js';
import {
  fieldNames,
  generateNumber,
  generatePath,
  generateScalar,
  generateValue,
  ids,
  regexes,
} from './values.js';

/** @typedef {import('./random.js').Random} Random */
/** @typedef {import('mongodb').Document} Document */

const comparisons = ['$eq', '$ne', '$gt', '$gte', '$lt', '$lte'];
const types = ['number', 'string', 'array', 'object', 'null', 'int', 'decimal', 1, 8, -1, 127];
const bitTests = ['$bitsAllSet', '$bitsAllClear', '$bitsAnySet', '$bitsAnyClear'];
const operatorNames = [
  ...['$in', '$nin', '$all', '$size', '$mod', '$type', '$exists', '$regex', '$options', '$not'],
  ...['$elemMatch', '$bitsAllSet', '$unknown'],
];

/**
 * Returns a document of operators that apply to one path.
 * @param {Random} random
 * @returns {Document}
 */
export function generateOperators(random, depth = 0) {
  if (depth === 0 && random.drawChance(2))
    return { [random.choose(operatorNames)]: generateValue(random) };
  const generateComparison = () => ({ [random.choose(comparisons)]: generateValue(random) });
  if (depth > 1 || random.drawChance(35)) return generateComparison();
  const generateList = () => random.repeat(0, 4, () => generateValue(random));
  const allOperands = [
    () => random.repeat(0, 2, () => generateValue(random)),
    () => random.repeat(1, 2, () => generateElementMatch(random, depth + 1)),
  ];
  return random.callOne(
    () => ({ $gte: generateNumber(random), $lt: generateNumber(random) }),
    () => ({ ...generateOperators(random, depth + 1), ...generateOperators(random, depth + 1) }),
    () => ({ $in: generateList() }),
    () => ({ $nin: generateList() }),
    () => ({ $all: random.choose(allOperands)() }),
    () => ({ $exists: random.choose([true, false, 1, 0]) }),
    () => ({ $size: random.drawInteger(4) }),
    () => ({ $type: random.choose([random.choose(types), [random.choose(types), 'date']]) }),
    () => ({ $mod: [random.choose([2, 3, -2, 2.5]), random.choose([0, 1, -1])] }),
    () => ({ $regex: random.choose(regexes) }),
    () => ({ $regex: random.choose(regexes).pattern, $options: random.choose(['', 'i', 'ms']) }),
    () => ({ $not: random.choose([random.choose(regexes), generateOperators(random, depth + 1)]) }),
    () => ({ [random.choose(bitTests)]: random.choose([1, 6, [0, 1], [], [70]]) }),
    () => generateElementMatch(random, depth + 1),
    () => generateElementMatch(random, depth + 1),
  );
}

/** @param {Random} random */
export function generateElementMatch(random, depth = 1) {
  const generate = random.choose([generateOperators, generateFieldFilter]);
  return { $elemMatch: generate(random, depth) };
}

/** @param {Random} random */
export function generateCondition(random, depth = 0) {
  return random.drawChance(30) ? generateValue(random) : generateOperators(random, depth);
}

/**
 * Returns a filter on `path` alone: one condition, or a logical operator over several.
 * @param {Random} random
 * @param {string} path
 * @returns {Document}
 */
export function generatePathFilter(random, path, depth = 0) {
  if (depth > 1 || random.drawChance(depth === 0 ? 65 : 85)) {
    const isLiteral = depth > 0 && random.drawChance(70);
    return { [path]: isLiteral ? generateScalar(random) : generateCondition(random) };
  }
  const clauses = random.repeat(1, 5, () => generatePathFilter(random, path, depth + 1));
  return { [random.choose(['$or', '$or', '$or', '$and', '$nor'])]: clauses };
}

/**
 * Returns a filter on the fields other than `_id` and `k`.
 * @param {Random} random
 * @returns {Document}
 */
export function generateFieldFilter(random, depth = 0) {
  const generatePredicate = () => {
    if (depth > 1 || random.drawChance(85)) {
      return [generatePath(random), generateCondition(random, depth)];
    }
    const clauses = random.repeat(1, 3, () => generateFieldFilter(random, depth + 1));
    return [random.choose(['$and', '$or', '$or', '$nor']), clauses];
  };
  return Object.fromEntries(random.repeat(1, random.drawChance(70) ? 1 : 3, generatePredicate));
}

/**
 * Returns a filter that a shard key can target.
 * @param {Random} random
 * @returns {Document}
 */
function generateKeyFilter(random) {
  const [name, keys] = random.choose([
    /** @type {[string, any[]]} */ (['_id', ids]),
    /** @type {[string, any[]]} */ (['k', [0, 1, 2, 3, 4, 'x', null]]),
  ]);
  const drawKey = () => (random.drawChance(85) ? random.choose(keys) : generateScalar(random));
  return random.callOne(
    () => ({ [name]: drawKey() }),
    () => ({ [name]: { $in: random.repeat(0, 6, drawKey) } }),
    () => ({ [name]: { [random.choose(comparisons)]: drawKey() } }),
    () => ({ [name]: { $gt: drawKey(), $lte: drawKey() } }),
    () => ({ [name]: generateCondition(random) }),
    () => ({ $or: [generateKeyFilter(random), generateKeyFilter(random)] }),
    () => ({ k: random.drawInteger(5), _id: { [random.choose(comparisons)]: random.choose(ids) } }),
  );
}

/** @param {Random} random */
export function generateFilter(random) {
  if (random.drawChance(8)) return {};
  if (random.drawChance(5)) return { $expr: generateSafeExpression(random) };
  if (random.drawChance(6)) return { $jsonSchema: generateSchema(random) };
  if (random.drawChance(10)) {
    // Branches that different indexes can bound.
    const generateBranch = () =>
      random.callOne(
        () => generateKeyFilter(random),
        () => ({ [random.choose(fieldNames)]: generateCondition(random) }),
        () => ({ [random.choose(fieldNames)]: generateScalar(random) }),
      );
    return { $or: random.repeat(2, 3, generateBranch) };
  }
  if (random.drawChance(75)) return generateFieldFilter(random);
  return { ...generateKeyFilter(random), ...random.maybe(30, generateFieldFilter(random)) };
}

/**
 * Returns a sort on paths that cannot hold parallel arrays.
 * @param {Random} random
 * @returns {Document}
 */
export function generateSort(random) {
  const drawDirection = () => random.choose([1, -1]);
  return {
    ...random.maybe(15, { k: drawDirection() }),
    ...random.maybe(80, { [generatePath(random, 0)]: drawDirection() }),
  };
}

/**
 * Returns a sort that orders any two documents.
 * @param {Random} random
 */
export function generateTotalSort(random) {
  return { ...generateSort(random), _id: random.choose([1, -1]) };
}

/**
 * Returns a specification that find and $project both accept, but for path collisions.
 * @param {Random} random
 * @returns {Document}
 */
export function generateProjection(random) {
  const isInclusion = random.drawChance(60);
  const generateEntry = () => {
    const flag = random.choose(isInclusion === random.drawChance(98) ? [1, true] : [0, false]);
    const value = isInclusion && random.drawChance(25) ? generateSafeExpression(random) : flag;
    return random.drawChance(90)
      ? [generatePath(random, 5), value]
      : [random.choose(fieldNames), { [random.choose(fieldNames)]: value }];
  };
  return {
    ...random.maybe(30, { _id: random.choose([0, 1]) }),
    ...Object.fromEntries(random.repeat(1, 3, generateEntry)),
  };
}

/** @param {Random} random */
export function generateFindProjection(random) {
  const operator = random.callOne(
    () => ({}),
    () => ({ [generatePath(random, 0)]: { $slice: random.choose([0, 1, -2, [1, 2], [-5, 1]]) } }),
    () => ({ [random.choose(fieldNames)]: generateElementMatch(random) }),
  );
  return { ...random.maybe(70, generateProjection(random)), ...operator };
}
