// Reads that depend on the planner, on the order of stages, or on another collection.
import { generateSafeExpression } from './expressions.js';
import { generateFieldFilter, generateFilter } from './filters.js';
import { fieldNames, generatePath, generateScalar, smallNumbers } from './values.js';

/** @typedef {import('./random.js').Random} Random */
/** @typedef {import('mongodb').Document} Document */
/** @typedef {import('./commands.js').TestCommand} TestCommand */

/**
 * MongoDB optimizes a nested pipeline, and then sorts by a dotted path after its projection.
 * @param {Random} random
 */
function generateSortStage(random) {
  return { $sort: { [random.choose(fieldNames)]: random.choose([1, -1]), _id: 1 } };
}

/**
 * Returns a find that an ordered merge, an $expr's bounds or one of several indexes can serve.
 * @param {Random} random
 * @returns {TestCommand}
 */
export function generatePlannedFind(random) {
  const [first, second] = [random.choose([...fieldNames, 'k']), random.choose(fieldNames)];
  const value = generateScalar(random);
  const direction = random.choose([1, -1]);
  const beyond = direction > 0 ? '$gt' : '$lt';
  const comparison = random.choose(['$eq', '$eq', '$gt', '$gte', '$lt', '$lte']);
  const operands = [`$${first}`, random.choose([{ $literal: value }, '$$value'])];
  const branchPath = random.choose([first, generatePath(random, 10)]);
  const generateBranch = () => ({
    [branchPath]: { $eq: generateScalar(random) ?? 1 },
    ...random.maybe(50, { _id: { $gt: random.drawInteger(9) } }),
  });
  const generateCondition = () =>
    random.callOne(
      () => ({ [first]: { $in: random.repeat(1, 5, () => generateScalar(random)) } }),
      () => ({ [first]: value }),
      () => ({
        $or: [{ [second]: { [beyond]: value } }, { [second]: value, _id: { [beyond]: 4 } }],
      }),
      () => ({ $expr: { [comparison]: random.choose([operands, operands.toReversed()]) } }),
      () => generateFieldFilter(random),
      () => ({ $or: random.repeat(16, 20, generateBranch) }),
    );
  const fields = {
    filter: { $and: random.repeat(1, 3, generateCondition) },
    sort: { [second]: direction, _id: direction },
    let: { value: { $literal: value } },
    ...random.maybe(60, { limit: 1 + random.drawInteger(4) }),
    ...random.maybe(30, { batchSize: 1 }),
  };
  return { name: 'find', fields };
}

/**
 * Returns a $lookup whose results are in a defined order, followed by the stages that give it one.
 * @param {Random} random
 * @param {string} from
 * @param {string} [as]
 */
function generateLookup(random, from, as = random.choose(['r', 'r', 'a', 'a.r'])) {
  const generateField = () => random.choose([generatePath(random, 10), 'k', '_id']);
  const equality = { localField: generateField(), foreignField: generateField() };
  const condition = {
    $expr: { [random.choose(['$eq', '$lt'])]: [`$${generatePath(random, 0)}`, '$$v'] },
  };
  const correlated = {
    let: { v: `$${generatePath(random, 0)}` },
    pipeline: [
      { $match: random.choose([condition, generateFilter(random)]) },
      generateSortStage(random),
      ...random.repeat(0, 1, () => ({ $limit: 2 })),
      ...random.repeat(0, 1, () => ({ $project: { v: '$$v' } })),
    ],
  };
  const options = random.choose([equality, equality, correlated, { ...equality, ...correlated }]);
  const unwind = { $unwind: { path: `$${as}`, preserveNullAndEmptyArrays: random.drawChance(50) } };
  const sorted = { $set: { [as]: { $sortArray: { input: `$${as}`, sortBy: { _id: 1 } } } } };
  return [{ $lookup: { from, ...options, as } }, random.choose([unwind, sorted])];
}

/**
 * @param {Random} random
 * @param {string} from
 */
function generateGraphLookup(random, from) {
  const start = random.choose([...fieldNames, 'k']);
  const connectFromField = random.choose([generatePath(random, 0), 'k']);
  // MongoDB follows a regular expression to the strings that match it.
  const omitRegex = (/** @type {string} */ path) => ({ [path]: { $not: { $type: 'regex' } } });
  const restriction = random.maybe(20, generateFieldFilter(random));
  const $graphLookup = {
    from,
    startWith: `$${start}`,
    connectFromField,
    connectToField: random.choose([generatePath(random, 10), '_id']),
    as: 'r',
    ...random.maybe(50, { maxDepth: random.drawInteger(3) }),
    ...random.maybe(50, { depthField: 'depth' }),
    restrictSearchWithMatch: { $and: [omitRegex(connectFromField), restriction] },
  };
  return [
    { $match: omitRegex(start) },
    { $graphLookup },
    { $project: { r: { $sortArray: { input: '$r', sortBy: { _id: 1 } } } } },
  ];
}

/** @param {Random} random */
function generateBuckets(random) {
  const groupBy = `$${random.choose([generatePath(random, 0), 'k'])}`;
  const output = random.maybe(50, { output: { n: { $sum: 1 }, least: { $min: '$_id' } } });
  if (random.drawChance(50))
    return { $bucketAuto: { groupBy, buckets: 1 + random.drawInteger(6), ...output } };
  const boundaries = [-3, random.choose(smallNumbers), 6, 9];
  return {
    $bucket: { groupBy, boundaries, default: random.choose(['other', 9, null]), ...output },
  };
}

/**
 * Returns a $group on the fields of a shard key, and stages that a shard can run after it.
 * @param {Random} random
 */
function generateKeyGroup(random) {
  const _id = random.choose([
    '$k',
    '$_id',
    { k: '$k', i: '$_id' },
    { k: '$k', t: { $type: '$a' } },
  ]);
  const $group = { _id, n: { $sum: 1 }, least: { $min: '$_id' } };
  const laterStages = random.choose([
    [],
    [{ $match: { n: { $gt: 1 } } }],
    [{ $sortByCount: '$n' }],
    [{ $sort: { n: -1, least: 1 } }, { $skip: 1 }, { $limit: 3 }],
    [{ $limit: 4 }, { $count: 'n' }],
  ]);
  return [{ $group }, ...laterStages];
}

/**
 * Returns an aggregate whose joins read its own collection.
 * @param {Random} random
 * @param {string} collection
 * @returns {TestCommand}
 */
export function generateReport(random, collection) {
  const generateMatch = () => ({ $match: generateFilter(random) });
  const generatePage = () => [generateSortStage(random), { $limit: 1 + random.drawInteger(4) }];
  const key = `$${generatePath(random, 0)}`;
  const group = { $group: { _id: key, ...random.maybe(50, { n: { $sum: 1 } }) } };
  const keyCondition = random.choose([generateScalar(random), { $gte: generateScalar(random) }]);
  const renamed = { [random.choose(fieldNames)]: `$${random.choose(fieldNames)}` };
  // Its matches are in no defined order, so no later stage may read them.
  const generateUnreadLookup = () => generateLookup(random, collection, 'r')[0];
  const stages = random.callOne(
    () => generateLookup(random, collection),
    () => [...generateLookup(random, collection), generateMatch()],
    () => [generateUnreadLookup(), ...generatePage(), { $project: { k: 1 } }],
    () => generateGraphLookup(random, collection),
    () => [{ $unionWith: { coll: collection, pipeline: generatePage() } }, generateMatch()],
    () => [
      {
        $facet: {
          page: [
            generateMatch(),
            ...generatePage(),
            generateUnreadLookup(),
            { $project: { k: 1, b: 1 } },
          ],
          total: [generateMatch(), { $count: 'n' }],
          buckets: [generateBuckets(random)],
        },
      },
    ],
    () => [generateBuckets(random)],
    () => generateKeyGroup(random),
    () => [group, ...random.repeat(0, 1, () => ({ $match: { _id: keyCondition } }))],
    () => [{ [random.choose(['$set', '$project'])]: renamed }, generateMatch(), ...generatePage()],
    () => [generatePage()[0], { $project: { x: generateSafeExpression(random) } }, { $limit: 3 }],
  );
  const pipeline = [...random.repeat(0, 1, generateMatch), ...stages];
  const hasGroups = stages.some(
    (/** @type {Document} */ stage) => stage.$group ?? stage.$bucketAuto,
  );
  const tiedFields = hasGroups ? ['_id'] : ['buckets'];
  const tolerances = { isUnordered: true, mergesNumbers: true, sortsFields: true, tiedFields };
  return { name: 'aggregate', fields: { pipeline, cursor: {} }, ...tolerances };
}
