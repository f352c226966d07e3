// The matching rules of the unified test format.
import assert from 'node:assert/strict';
import { BSON } from 'mongodb';

/** @typedef {Map<string, any>} Entities */

/** @param {any} value */
const formatValue = (value) => BSON.EJSON.stringify({ value });

/** @param {any} value */
const isDocument = (value) =>
  typeof value === 'object' &&
  value !== null &&
  !(Array.isArray(value) || value._bsontype || value instanceof Date || value instanceof RegExp);

/** @param {any} value */
function getOperator(value) {
  const names = isDocument(value) ? Object.keys(value) : [];
  return names.length === 1 && names[0].startsWith('$$') ? names[0] : undefined;
}

/** @type {Record<string, (value: any) => boolean>} */
const typePredicates = {
  int: Number.isInteger,
  long: (value) => Number.isInteger(value) || value?._bsontype === 'Long',
  double: (value) => typeof value === 'number',
  string: (value) => typeof value === 'string',
  bool: (value) => typeof value === 'boolean',
  array: Array.isArray,
  date: (value) => value instanceof Date,
  object: isDocument,
  objectId: (value) => value?._bsontype === 'ObjectId',
  binData: (value) => value?._bsontype === 'Binary',
  timestamp: (value) => value?._bsontype === 'Timestamp',
};

/**
 * Throws unless `actual` matches `expected`. Only a root document may have extra fields.
 * @param {any} actual
 * @param {any} expected
 * @param {Entities} entities
 * @param {string} path
 */
export function assertMatch(actual, expected, entities, path, isRoot = true) {
  const message = `${path}: actual ${formatValue(actual)}, expected ${formatValue(expected)}`;
  const operator = getOperator(expected);
  const operand = operator && expected[operator];
  if (actual instanceof Map) actual = Object.fromEntries(actual);
  if (operator === '$$exists') {
    assert.equal(actual !== undefined, operand, message);
  } else if (operator === '$$unsetOrMatches') {
    if (actual !== undefined) assertMatch(actual, operand, entities, path, isRoot);
  } else if (operator === '$$type') {
    assert.ok(
      [operand].flat().some((type) => typePredicates[type](actual)),
      message,
    );
  } else if (operator === '$$sessionLsid') {
    assertMatch(actual, entities.get(`${operand}.lsid`), entities, path, false);
  } else if (operator === '$$matchesEntity') {
    assertMatch(actual, entities.get(operand), entities, path, isRoot);
  } else if (operator === '$$matchesHexBytes') {
    assert.equal(actual.toString('hex'), operand.toLowerCase(), message);
  } else if (operator) {
    throw new Error(`${path}: the runner does not implement ${operator}`);
  } else if (Array.isArray(expected)) {
    assert.ok(Array.isArray(actual) && actual.length === expected.length, message);
    expected.forEach((element, index) =>
      assertMatch(actual[index], element, entities, `${path}.${index}`, isRoot),
    );
  } else if (isDocument(expected)) {
    assert.ok(isDocument(actual), message);
    for (const [name, value] of Object.entries(expected)) {
      assertMatch(actual[name], value, entities, `${path}.${name}`, false);
    }
    const hasExtraField = Object.keys(actual).some(
      (name) => actual[name] !== undefined && !(name in expected),
    );
    assert.ok(isRoot || !hasExtraField, message);
  } else {
    assert.ok(actual !== undefined && formatValue(actual) === formatValue(expected), message);
  }
}

/**
 * Throws unless `error` satisfies an operation's expectError.
 * @param {any} error
 * @param {any} expected
 * @param {Entities} entities
 */
export function assertErrorMatch(error, expected, entities) {
  const message = `actual error "${error}" (code ${error.code}), expected ${formatValue(expected)}`;
  const isServerError = typeof error.code === 'number' || error.writeConcernError !== undefined;
  for (const [name, value] of Object.entries(expected)) {
    if (name === 'isClientError') {
      assert.equal(!isServerError, value, message);
    } else if (name === 'errorContains') {
      assert.ok(error.message.toLowerCase().includes(value.toLowerCase()), message);
    } else if (name === 'errorCode') {
      assert.equal(error.code, value, message);
    } else if (name === 'errorCodeName') {
      assert.equal(error.codeName, value, message);
    } else if (name === 'errorLabelsContain' || name === 'errorLabelsOmit') {
      for (const label of value) {
        assert.equal(error.hasErrorLabel(label), name === 'errorLabelsContain', message);
      }
    } else if (name === 'errorResponse') {
      assertMatch(error.errorResponse, value, entities, name);
    } else if (name === 'expectResult') {
      assertMatch(error.result, value, entities, name);
    } else if (name !== 'isError') {
      throw new Error(`the runner does not implement expectError.${name}`);
    }
  }
}
