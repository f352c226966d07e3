// The `update` and `arrayFilters` of a write. They leave `k`, a possible shard key, unchanged.
import { Long } from 'mongodb';
import { generateSafeExpression } from './expressions.js';
import { generateCondition, generateFieldFilter } from './filters.js';
import {
  fieldNames,
  generateFields,
  generateNumber,
  generatePath,
  generateValue,
} from './values.js';

/** @typedef {import('./random.js').Random} Random */
/** @typedef {import('mongodb').Document} Document */

// No two name one array element: MongoDB aborts on an update of both `a.1` and `a.01`.
const numericNames = ['02', '004', '9', '10', '1a'];

/** @param {Random} random */
function generatePushOperand(random) {
  if (random.drawChance(40)) return generateValue(random);
  const sort = random.choose([1, -1, { a: 1 }, { 'b.a': -1, c: 1 }]);
  return {
    ...random.maybe(40, { $slice: random.choose([0, 2, -1, -3, 9]) }),
    $each: random.repeat(0, 3, () => generateValue(random)),
    ...random.maybe(30, { $position: random.choose([0, 1, -1, -9, 9]) }),
    // MongoDB's sort is unstable only above 16 elements, which these arrays do not reach.
    ...random.maybe(30, { $sort: sort }),
  };
}

/** @type {Record<string, (random: Random) => any>} */
const operandGenerators = {
  $set: generateValue,
  $setOnInsert: generateValue,
  $unset: () => '',
  $inc: generateNumber,
  $mul: generateNumber,
  $min: generateValue,
  $max: generateValue,
  $rename: (random) => generatePath(random, 10),
  $bit: (random) => ({
    [random.choose(['and', 'or', 'xor'])]: random.choose([6, Long.fromInt(-3)]),
  }),
  $push: generatePushOperand,
  $addToSet: (random) =>
    random.drawChance(50)
      ? generateValue(random)
      : { $each: random.repeat(0, 4, () => generateValue(random)) },
  $pop: (random) => random.choose([1, -1]),
  $pull: (random) => random.choose([generateCondition, generateFieldFilter])(random, 1),
  $pullAll: (random) => random.repeat(0, 4, () => generateValue(random)),
};

/**
 * @param {Random} random
 * @param {string} [positionalField] The field of the filter that `$` may follow.
 * @returns {{update: Document, arrayFilters?: Document[]}}
 */
export function generateOperatorUpdate(random, positionalField) {
  /** @type {Document} */
  const update = {};
  /** @type {Map<string, Document>} */
  const arrayFilters = new Map();
  const generateSuffix = () => (random.drawChance(50) ? `.${generatePath(random)}` : '');
  const generateTarget = () => {
    if (positionalField && random.drawChance(60)) return `${positionalField}.$${generateSuffix()}`;
    if (random.drawChance(3)) return `${random.choose(fieldNames)}.${random.choose(numericNames)}`;
    if (random.drawChance(85)) return generatePath(random);
    const identifier = random.choose(['', 'x', 'y']);
    if (identifier) {
      arrayFilters.set(identifier, {
        [identifier + generateSuffix()]: generateCondition(random, 1),
      });
    }
    return `${generatePath(random)}.$[${identifier}]${generateSuffix()}`;
  };
  for (let count = random.choose([1, 1, 1, 2, 2, 3]); count > 0; count--) {
    const operator = random.drawChance(15) ? '$set' : random.choose(Object.keys(operandGenerators));
    const operand = random.drawChance(2)
      ? generateValue(random)
      : operandGenerators[operator](random);
    const target = generateTarget();
    // In MongoDB, $rename can see an element that another operator has added as padding.
    if (operator === '$rename' && /\.\d/.test(target))
      return { update: { $rename: { [target]: operand } } };
    update[operator] = { ...update[operator], [target]: operand };
  }
  return { update, ...(arrayFilters.size > 0 && { arrayFilters: [...arrayFilters.values()] }) };
}

/** @param {Random} random */
export function generatePipelineUpdate(random) {
  const generateStage = () =>
    random.callOne(
      () => ({ $set: { [generatePath(random, 0)]: generateSafeExpression(random) } }),
      () => ({ $unset: generatePath(random, 0) }),
      () => ({
        $project: { k: 1, [random.choose(fieldNames)]: 1, d: generateSafeExpression(random) },
      }),
      () => ({
        $replaceWith: {
          $mergeObjects: [{ _id: 0 }, { $literal: generateFields(random) }, '$$ROOT'],
        },
      }),
    );
  // A second stage writes its own field: see `sortsFields` in commands.js.
  const secondStage = random.repeat(0, 1, () => ({ $set: { e: generateSafeExpression(random) } }));
  return { update: [generateStage(), ...secondStage] };
}
