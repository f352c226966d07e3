// Commands whose results the MongoDB manual defines, and how to compare their replies.
import { generateCallStages, generateSafeExpression } from './expressions.js';
import {
  generateFieldFilter,
  generateFilter,
  generateFindProjection,
  generatePathFilter,
  generateProjection,
  generateSort,
  generateTotalSort,
} from './filters.js';
import { generatePlannedFind, generateReport } from './reports.js';
import { generateWindows } from './windows.js';
import { generateOperatorUpdate, generatePipelineUpdate } from './updates.js';
import {
  fieldNames,
  generateDocument,
  generateFields,
  generatePath,
  generateScalar,
  generateValue,
  getGroupKey,
  ids,
} from './values.js';

/** @typedef {import('./random.js').Random} Random */
/** @typedef {import('mongodb').Document} Document */

/**
 * @typedef {object} TestCommand
 * @property {string} name
 * @property {Document} fields The command without its first field.
 * @property {boolean} [isWrite] The collections are compared afterwards.
 * @property {boolean} [isUnordered] The order of the results is unspecified.
 * @property {boolean} [mergesNumbers] A result can stand for any of several equal numbers.
 * @property {string[]} [tiedFields] The fields of a result, or `values` of a distinct, that can hold
 *   any of several strings that are equal under `collation`.
 * @property {Document} [collation] The one that applies to the command, from any source.
 * @property {boolean} [roundsNumbers] MongoDB's sliding windows subtract, which leaves errors.
 * @property {boolean} [hasTies] The results can be any of those with equal sort keys.
 * @property {boolean} [sortsFields] The order of fields is ignored. In MongoDB, a field that one
 *   stage removes and a later stage sets returns to its old position.
 * @property {boolean} [isIndexBuild] Either a duplicate key or parallel arrays can be found first.
 * @property {boolean} [isMultiWrite] Which documents change before an error is unspecified.
 */

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
function generateFind(random) {
  const fields = {
    filter: generateFilter(random),
    ...random.maybe(35, { projection: generateFindProjection(random) }),
    ...random.maybe(15, { batchSize: random.choose([1, 3, 7]) }),
  };
  if (random.drawChance(50)) return { name: 'find', fields, isUnordered: true };
  const window = {
    ...random.maybe(30, { skip: random.drawInteger(5) }),
    ...random.maybe(40, { limit: random.drawInteger(6) }),
  };
  return { name: 'find', fields: { ...fields, sort: generateTotalSort(random), ...window } };
}

/**
 * Returns a find whose sort an index can provide. Documents that tie can come in any order, so the
 * sort's field is all that it returns.
 * @param {Random} random
 * @returns {TestCommand}
 */
function generateTiedSort(random) {
  const field = random.choose(fieldNames);
  const filter = { $and: [generateFilter(random), { [field]: { $type: 'string' } }] };
  filter.$and.push({ [field]: { $not: { $type: 'array' } } });
  const fields = {
    filter,
    sort: { [field]: random.choose([1, -1]) },
    limit: random.drawInteger(4),
    projection: { _id: 0, [field]: 1 },
  };
  return { name: 'find', fields, hasTies: true, tiedFields: [field] };
}

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
function generatePositionalFind(random) {
  const path = generatePath(random, 0);
  const filter = { _id: random.choose(ids), ...generatePathFilter(random, path) };
  const projected = random.choose([path, path[0]]);
  return { name: 'find', fields: { filter, projection: { [`${projected}.$`]: 1 } } };
}

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
function generateSummary(random) {
  const query = generateFilter(random);
  if (random.drawChance(50)) {
    const window = { ...random.maybe(20, { skip: 2 }), ...random.maybe(20, { limit: 3 }) };
    return { name: 'count', fields: { query, ...window } };
  }
  const fields = { key: generatePath(random), query };
  return { name: 'distinct', fields, mergesNumbers: true, tiedFields: ['values'] };
}

/** @param {Random} random */
function generateStreamingStage(random) {
  const path = `$${generatePath(random, 0)}`;
  const unwindOptions = {
    path,
    ...random.maybe(50, { preserveNullAndEmptyArrays: true }),
    ...random.maybe(50, { includeArrayIndex: random.choose(['i', 'd.i']) }),
  };
  return random.callOne(
    () => ({ $match: generateFilter(random) }),
    () => ({ $project: generateProjection(random) }),
    () => ({ $addFields: { [generatePath(random, 0)]: generateSafeExpression(random) } }),
    () => ({ $unset: random.repeat(1, 2, () => generatePath(random, 0)) }),
    () => ({ $unwind: random.choose([path, unwindOptions]) }),
    () => ({ $replaceRoot: { newRoot: { a: generateSafeExpression(random), b: '$$ROOT.c' } } }),
  );
}

/**
 * @param {Random} random
 * @param {string[]} accumulators
 */
function generateGroup(random, accumulators) {
  const generateKey = () => generateSafeExpression(random, 1);
  const _id = random.callOne(
    generateKey,
    generateKey,
    () => null,
    () => ({ p: '$k', q: generateKey() }),
    () => ({ p: generateKey() }),
  );
  const generateField = () => ({
    [random.choose(accumulators)]: generateSafeExpression(random, 2),
  });
  return { $group: { _id, n: { $count: {} }, x: generateField(), y: generateField() } };
}

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
function generateAggregate(random) {
  const streaming = random.repeat(0, 3, () => generateStreamingStage(random));
  const window = [{ $skip: random.drawInteger(4) }, { $limit: 1 + random.drawInteger(6) }];
  const sort = { $sort: generateTotalSort(random) };
  const anyOrder = ['$sum', '$avg', '$min', '$max'];
  const grouped = { isUnordered: true, mergesNumbers: true };
  const countSet = { $group: { _id: '$k', s: { $addToSet: generateSafeExpression(random, 2) } } };
  const { stages, ...comparison } = random.callOne(
    () => ({ stages: streaming, isUnordered: true }),
    () => ({ stages: [sort, ...streaming, ...window.slice(random.drawInteger(3))] }),
    () => ({ stages: [{ $set: { d: generateSafeExpression(random) } }, sort, ...window] }),
    () => ({ stages: [...streaming, ...window.slice(random.drawInteger(3)), { $count: 'n' }] }),
    () => ({
      stages: [...streaming, { $sample: { size: random.choose([1, 5]) } }, { $count: 'n' }],
    }),
    () => ({
      stages: [...streaming, generateGroup(random, anyOrder)],
      ...grouped,
      tiedFields: ['_id', 'x', 'y'],
    }),
    () => ({ stages: [...streaming, countSet, { $unwind: '$s' }], ...grouped, tiedFields: ['s'] }),
    () => ({ stages: [sort, generateGroup(random, ['$first', '$last', '$push'])], ...grouped }),
  );
  const pipeline = [...random.repeat(0, 1, () => ({ $match: generateFilter(random) })), ...stages];
  return {
    name: 'aggregate',
    fields: { pipeline, cursor: {} },
    sortsFields: streaming.length > 1,
    ...comparison,
  };
}

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
function generateCall(random) {
  const pipeline = [{ $limit: 1 }, ...generateCallStages(random)];
  return { name: 'aggregate', fields: { pipeline, cursor: {} } };
}

/**
 * Returns the arguments of a write to at most one document.
 * @param {Random} random
 * @returns {{query: Document, update: any, arrayFilters?: Document[], upsert?: boolean}}
 */
function generateSingleWrite(random) {
  const _id = random.choose(ids);
  const k = getGroupKey(_id);

  const path = generatePath(random, 10);
  const hasCondition = random.drawChance(35);
  const condition = generatePathFilter(random, path);
  // MongoDB discards the equalities of a filter that it can prove to be always false.
  const upsert = random.drawChance(20) && !/"\$(all|in)":\[\]/.test(JSON.stringify(condition));
  const query = {
    _id,
    ...random.maybe(upsert ? 100 : 50, { k }),
    ...(hasCondition && condition),
  };
  if (random.drawChance(80)) {
    return { query, upsert, ...generateOperatorUpdate(random, hasCondition ? path[0] : undefined) };
  }
  if (random.drawChance(50)) return { query, upsert, ...generatePipelineUpdate(random) };
  const replacement = { k, ...generateFields(random, 0, 2, 6), ...random.maybe(20, { _id }) };
  return { query, upsert, update: replacement };
}

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
function generateUpdate(random) {
  const isMultiWrite = random.drawChance(15);
  const generateStatement = () => {
    const generateChange = random.choose([generateOperatorUpdate, generatePipelineUpdate]);
    const { query, update, ...options } = isMultiWrite
      ? { query: generateFilter(random), multi: true, ...generateChange(random) }
      : generateSingleWrite(random);
    return { q: query, u: update, ...options };
  };
  const updates = random.repeat(
    1,
    isMultiWrite || random.drawChance(85) ? 1 : 4,
    generateStatement,
  );
  const fields = { updates, ordered: random.drawChance(50) };
  return { name: 'update', fields, isWrite: true, isMultiWrite };
}

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
function generateFindAndModify(random) {
  const choice = { query: generateFilter(random), sort: generateTotalSort(random) };
  const change = random.drawChance(10)
    ? { ...choice, remove: true }
    : {
        ...(random.drawChance(25)
          ? { ...choice, ...generateOperatorUpdate(random) }
          : generateSingleWrite(random)),
        new: random.drawChance(70),
      };
  const fields = { ...change, ...random.maybe(20, { fields: generateFindProjection(random) }) };
  return { name: 'findAndModify', fields, isWrite: true };
}

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
function generateDelete(random) {
  const statement = random.drawChance(40)
    ? { q: { $and: [generateFilter(random), generateFieldFilter(random)] }, limit: 0 }
    : { q: generateSingleWrite(random).query, limit: 1 };
  return { name: 'delete', fields: { deletes: [statement] }, isWrite: true };
}

/**
 * @param {Random} random
 * @returns {TestCommand}
 */
export function generateInsert(random, maxCount = 4) {
  const documents = random.repeat(Math.ceil(maxCount / 2), maxCount, () =>
    generateDocument(random),
  );
  return {
    name: 'insert',
    fields: { documents, ordered: random.drawChance(maxCount > 4 ? 0 : 50) },
    isWrite: true,
  };
}

/**
 * Returns the stages of a view. They keep `_id` and `k`, and their results are in no order.
 * @param {Random} random
 */
export function generateViewStages(random) {
  const field = random.choose(fieldNames);
  return random.repeat(0, 2, () =>
    random.callOne(
      () => ({ $match: generateFieldFilter(random) }),
      () => ({ $set: { [field]: `$${random.choose(fieldNames)}` } }),
      () => ({ $unset: field }),
    ),
  );
}

/**
 * @param {Random} random
 * @param {string[]} uniquePrefix The fields with which a unique index must start.
 * @returns {TestCommand}
 */
export function generateIndex(random, uniquePrefix) {
  const unique = random.drawChance(15);
  const key = {
    ...Object.fromEntries(unique ? uniquePrefix.map((name) => [name, 1]) : []),
    ...generateSort(random),
    ...random.maybe(25, generateSort(random)),
  };
  const partialFilterExpression = random.callOne(
    () => ({ [generatePath(random, 0)]: { $exists: true } }),
    () => ({ [random.choose(fieldNames)]: { $gte: generateScalar(random) } }),
    () => ({ [random.choose(fieldNames)]: generateValue(random) }),
  );
  const options = random.choose([{}, {}, {}, { sparse: true }, { partialFilterExpression }]);
  const index = {
    key,
    name: `index${random.drawInteger(20)}`,
    ...(unique && { unique }),
    ...options,
    ...random.maybe(20, { collation: { locale: 'simple' } }),
  };
  return { name: 'createIndexes', fields: { indexes: [index] }, isIndexBuild: true };
}

const generators = [
  ...[
    generateFind,
    generateFind,
    generateFind,
    generateFind,
    generateTiedSort,
    generatePositionalFind,
  ],
  ...[generateSummary, generateAggregate, generateAggregate, generateCall, generateCall],
  ...[generateUpdate, generateUpdate, generateUpdate, generateUpdate, generateFindAndModify],
  ...[
    generateFindAndModify,
    (/** @type {Random} */ random) => generateInsert(random),
    generateDelete,
  ],
  ...[generatePlannedFind, generateReport, generateReport, generateWindows],
];

/**
 * @param {Random} random
 * @param {string} collection
 */
export function generateCommand(random, collection) {
  /** @type {(random: Random, collection: string) => TestCommand} */
  const generate = random.choose(generators);
  const command = generate(random, collection);
  if (['find', 'count', 'distinct', 'aggregate', 'findAndModify'].includes(command.name)) {
    Object.assign(command.fields, random.maybe(3, { collation: { locale: 'simple' } }));
  }
  return command;
}
