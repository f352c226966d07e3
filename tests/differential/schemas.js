// JSON schemas over the generated documents.
import { fieldNames, generateNumber, generateValue, regexes } from './values.js';

/** @typedef {import('./random.js').Random} Random */

const bsonTypes = ['object', 'array', 'number', 'int', 'string', 'null', 'bool', 'decimal', 'date'];
const countKeywords = ['Length', 'Items', 'Properties'].flatMap((name) => [
  `min${name}`,
  `max${name}`,
]);

/**
 * @param {Random} random
 * @returns {import('mongodb').Document}
 */
export function generateSchema(random, depth = 0) {
  const generateChild = () => generateSchema(random, depth + 1);
  const generateChildren = () => random.repeat(1, 3, generateChild);
  const drawNames = () => [...new Set(random.repeat(1, 2, () => random.choose(fieldNames)))];
  const generateProperties = () =>
    Object.fromEntries(drawNames().map((name) => [name, generateChild()]));
  const generateAdditional = () => random.choose([true, false, generateChild()]);
  const leaves = [
    () => ({ bsonType: [...new Set(random.repeat(1, 4, () => random.choose(bsonTypes)))] }),
    () => ({ type: random.choose(['object', 'array', 'number', 'string', 'boolean', 'null']) }),
    () => ({ enum: [generateValue(random), { b: 1, a: 2 }] }),
    () => ({ minimum: generateNumber(random), ...random.maybe(40, { exclusiveMinimum: true }) }),
    () => ({ maximum: generateNumber(random), ...random.maybe(40, { exclusiveMaximum: true }) }),
    () => ({ multipleOf: random.choose([2, 0.5, 0.1, 2.5]) }),
    () => ({ [random.choose(countKeywords)]: random.drawInteger(4) }),
    () => ({ pattern: random.choose(regexes).pattern }),
    () => ({ required: drawNames() }),
    () => ({ uniqueItems: random.drawChance(80) }),
  ];
  const parents = [
    () => ({ properties: generateProperties() }),
    () => ({
      properties: { _id: {}, k: {}, ...generateProperties() },
      additionalProperties: generateAdditional(),
    }),
    () => ({
      patternProperties: { '^[ab]': generateChild() },
      ...random.maybe(50, { additionalProperties: generateAdditional() }),
    }),
    () => ({
      dependencies: { [random.choose(fieldNames)]: random.choose([drawNames(), generateChild()]) },
    }),
    () => ({ items: generateChild() }),
    () => ({
      items: generateChildren(),
      ...random.maybe(50, { additionalItems: generateAdditional() }),
    }),
    () => ({ [random.choose(['allOf', 'anyOf', 'oneOf'])]: generateChildren() }),
    () => ({ not: generateChild() }),
  ];
  const generateKeywords = () =>
    random.callOne(...(random.drawChance([90, 35, 15, 0][depth]) ? parents : leaves));
  return Object.assign({}, ...random.repeat(1, 2, generateKeywords));
}
