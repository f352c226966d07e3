// Recognizes the rare differences of docs/queries.md. None is accepted by the form of its command
// alone: Waybill's reply must equal a corrected answer, usually MongoDB's to an equivalent request.
import { describeDifference, hasError } from './comparison.js';
import { decodeValue } from './connection.js';

/** @typedef {import('mongodb').Document} Document */
/** @typedef {import('./connection.js').Decoded} Decoded */
/** @typedef {Map<string, Decoded>} Reply */

/**
 * @typedef {object} Mismatch
 * @property {Document} request
 * @property {Reply} actual Waybill's reply.
 * @property {Reply} expected MongoDB's reply.
 * @property {import('./comparison.js').Tolerances} tolerances
 * @property {(request: Document) => Promise<Reply>} runReference
 * @property {() => Promise<{reply: Reply, hasSameState: boolean}>} [replayInKeyOrder] For a write:
 *   repeats it on MongoDB, with the documents inserted in the order in which Waybill stores them.
 */

/** @param {Reply} reply */
function getErrorCode(reply) {
  return (reply.get('writeErrors')?.[0] ?? reply).get('code');
}

/**
 * @param {Mismatch} mismatch
 * @param {Reply} corrected
 */
function isActualEqual({ actual, tolerances }, corrected) {
  return describeDifference(actual, corrected, tolerances) === null;
}

/**
 * MongoDB's planner fails on some negations of `_id`. If `reply` is that failure, returns an
 * equivalent request for which it plans no index scan.
 * @param {Document} request
 * @param {Reply} reply
 * @returns {Document | null}
 */
export function avoidPlannerFailure(request, reply) {
  if (getErrorCode(reply) !== 'int:4457011') return null;
  const negateTwice = (/** @type {Document} */ filter) => filter && { $nor: [{ $nor: [filter] }] };
  const rewriteStatement = (/** @type {Document} */ statement) => ({
    ...statement,
    q: negateTwice(statement.q),
  });
  return {
    ...request,
    filter: negateTwice(request.filter),
    query: negateTwice(request.query),
    updates: request.updates?.map(rewriteStatement),
    deletes: request.deletes?.map(rewriteStatement),
    pipeline: request.pipeline && [{ $skip: 0 }, ...request.pipeline],
  };
}

/**
 * Without a limit, MongoDB projects before it sorts, and a projection of `a.b` removes scalars.
 * @param {Mismatch} mismatch
 */
async function isProjectionBeforeSort(mismatch) {
  const { request, runReference } = mismatch;
  if (!request.find || !request.sort || !request.projection || request.limit) return false;
  return isActualEqual(mismatch, await runReference({ ...request, limit: 1000 }));
}

/** @param {Mismatch} mismatch */
async function isRoundingOverflow(mismatch) {
  const { request, runReference } = mismatch;
  const operands = request.pipeline?.at(-1).$project?.result?.$round;
  if (!Array.isArray(operands) || hasError(mismatch.expected)) return false;
  const [result] = mismatch.expected.get('documents');
  if (!result.get('result').startsWith('int:')) return false;
  const projection = { _id: 0, result: { $round: [{ $toLong: operands[0] }, operands[1]] } };
  const pipeline = request.pipeline.with(-1, { $project: projection });
  const corrected = await runReference({ ...request, pipeline });
  const value = Number(corrected.get('documents')?.[0].get('result').slice('long:'.length));
  return value !== (value | 0) && isActualEqual(mismatch, corrected);
}

/**
 * Returns the exact $sum or $avg of `values` as a double, or null unless terms beyond the precision
 * of a double cancel.
 * @param {string} operator
 * @param {Decoded[]} values
 */
function computeCancellingTotal(operator, values) {
  const terms = values.flatMap((value) => {
    const number = typeof value === 'string' && /^(int|long|double|decimal):(.*)/.exec(value);
    return number ? [{ isLong: number[1] === 'long', text: number[2] }] : [];
  });
  const numbers = terms.map(({ text }) => Number(text));
  const hasLargeTerms = Math.max(...numbers) >= 2 ** 53 && Math.min(...numbers) <= -(2 ** 53);
  if (!hasLargeTerms || !numbers.every(Number.isFinite)) return null;
  // Fixed-point numbers with 64 fractional bits.
  const sum = terms.reduce((total, { isLong, text }, index) => {
    if (!Number.isInteger(numbers[index])) return total + BigInt(numbers[index] * 2 ** 64);
    return total + (BigInt(isLong ? text : numbers[index]) << 64n);
  }, 0n);
  const payload = Buffer.alloc(8);
  payload.writeDoubleLE(Number(sum) / 2 ** 64 / (operator === '$avg' ? terms.length : 1));
  return decodeValue(1, payload);
}

/**
 * MongoDB's $sum and $avg can drop low bits when large terms cancel, depending on their order.
 * @param {Mismatch} mismatch
 */
async function isInexactTotal(mismatch) {
  const { request, runReference } = mismatch;
  const [[stageName, fields]] = Object.entries(request.pipeline?.at(-1) ?? { none: {} });
  if (stageName !== '$group' && stageName !== '$project') return false;
  const totals = Object.entries(fields).flatMap(([name, call]) =>
    ['$sum', '$avg']
      .filter((operator) => call?.[operator] !== undefined)
      .map((operator) => ({ name, operator, operand: call[operator] })),
  );
  if (totals.length === 0) return false;
  const termFields = totals.map(({ name, operand }) => [
    `${name}_terms`,
    stageName === '$group' ? { $push: operand } : operand,
  ]);
  const stage = { [stageName]: { ...fields, ...Object.fromEntries(termFields) } };
  const corrected = await runReference({ ...request, pipeline: request.pipeline.with(-1, stage) });
  for (const result of corrected.get('documents') ?? []) {
    for (const { name, operator } of totals) {
      const total = computeCancellingTotal(operator, [result.get(`${name}_terms`)].flat());
      result.delete(`${name}_terms`);
      if (total !== null) result.set(name, total);
    }
  }
  return isActualEqual(mismatch, corrected);
}

/**
 * Whether an update can pass a unique key between documents depends on their order.
 * @param {Mismatch} mismatch
 */
async function isUniqueKeyTransfer(mismatch) {
  const { actual, expected, tolerances, replayInKeyOrder } = mismatch;
  if (!tolerances.isMultiWrite || !replayInKeyOrder) return false;
  if (![actual, expected].some((reply) => getErrorCode(reply) === 'int:11000')) return false;
  const { reply, hasSameState } = await replayInKeyOrder();
  if (hasError(reply)) return getErrorCode(reply) === getErrorCode(actual);
  return hasSameState && isActualEqual(mismatch, reply);
}

/**
 * MongoDB's $graphLookup caches a value's matches for later input documents, but only those that
 * hold the value itself. A document that is the only input gets all matches.
 * @param {Mismatch} mismatch
 */
async function isIncompleteGraphCache(mismatch) {
  const { request, expected, runReference } = mismatch;
  /** @type {Document[]} */
  const pipeline = request.pipeline ?? [];
  const index = pipeline.findIndex((stage) => stage.$graphLookup);
  if (index < 0 || hasError(expected)) return false;
  const documents = [];
  for (const $skip of expected.get('documents').keys()) {
    const selection = [{ $sort: { _id: 1 } }, { $skip }, { $limit: 1 }];
    const stages = pipeline.toSpliced(index, 0, ...selection);
    documents.push(...(await runReference({ ...request, pipeline: stages })).get('documents'));
  }
  return isActualEqual(mismatch, new Map([['documents', documents]]));
}

const recognizers = {
  incomplete_graph_cache: isIncompleteGraphCache,
  projection_before_sort: isProjectionBeforeSort,
  rounding_overflow: isRoundingOverflow,
  inexact_total: isInexactTotal,
  unique_key_transfer: isUniqueKeyTransfer,
};

/**
 * Returns the name of the documented difference that explains all of `mismatch`, or null.
 * @param {Mismatch} mismatch
 */
export async function recognizeDifference(mismatch) {
  for (const [name, isExplained] of Object.entries(recognizers)) {
    if (await isExplained(mismatch)) return name;
  }
  return null;
}
