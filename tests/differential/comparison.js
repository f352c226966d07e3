// Reduces replies to text that is equal exactly if two servers agree.

/** @typedef {import('./connection.js').Decoded} Decoded */
/** @typedef {Omit<import('./commands.js').TestCommand, 'name' | 'fields'>} Tolerances */

const comparedFields = ['n', 'nModified', 'upserted', 'lastErrorObject', 'value', 'values'];

/**
 * Gives the generated strings that are equal under `collation` the same text.
 * @param {Decoded} value
 * @param {import('mongodb').Document} collation
 * @returns {Decoded}
 */
function normalizeStrings(value, collation) {
  if (Array.isArray(value)) return value.map((item) => normalizeStrings(item, collation));
  if (value instanceof Map)
    return new Map([...value].map(([name, item]) => [name, normalizeStrings(item, collation)]));
  if (!value.startsWith('string:')) return value;
  return (collation.strength < 3 ? value.toLowerCase() : value).replaceAll('\\u0000', '');
}

/**
 * @param {Map<string, Decoded>} document
 * @param {Tolerances} tolerances
 * @returns {Map<string, Decoded>}
 */
function normalizeTiedFields(document, { tiedFields, collation }) {
  if (!collation || collation.locale === 'simple') return document;
  const result = new Map(document);
  for (const name of tiedFields ?? [])
    if (result.has(name)) result.set(name, normalizeStrings(result.get(name), collation));
  return result;
}

/**
 * @param {Decoded} value
 * @param {{mergesNumbers?: boolean, roundsNumbers?: boolean, sortsFields?: boolean}} [options]
 * @returns {string}
 */
export function formatValue(value, options = {}) {
  if (Array.isArray(value))
    return `[${value.map((item) => formatValue(item, options)).join(', ')}]`;
  if (value instanceof Map) {
    const fields = [...value].map(([name, item]) => `${name}: ${formatValue(item, options)}`);
    return `{${(options.sortsFields ? fields.sort() : fields).join(', ')}}`;
  }
  const number = options.mergesNumbers && /^(?:int|long|double|decimal):(.*)/.exec(value);
  if (number && options.roundsNumbers) return `number:${Number(Number(number[1]).toFixed(5)) + 0}`;
  return number ? `number:${(Number(number[1]) + 0).toPrecision(14)}` : value;
}

/** @param {Map<string, Decoded>} reply */
export function hasError(reply) {
  return reply.has('code') || reply.has('writeErrors');
}

/**
 * True if a write inserted a document built from its filter. MongoDB 7.0 orders those fields by
 * their hashes, and Waybill as the filter does.
 * @param {Map<string, Decoded>} reply
 */
export function hasUpserted(reply) {
  return reply.has('upserted') || (reply.get('lastErrorObject')?.has('upserted') ?? false);
}

/**
 * Returns the results and the error codes of a reply; messages are not compared.
 * @param {Map<string, Decoded>} reply
 * @param {Tolerances} tolerances
 * @returns {string}
 */
function describeReply(reply, tolerances) {
  if (tolerances.isMultiWrite && hasError(reply)) return 'error';
  if (tolerances.isIndexBuild && reply.get('code') === 'int:171') return 'error int:11000';
  if (reply.has('code')) return `error ${reply.get('code')}`;
  const options = { sortsFields: hasUpserted(reply), ...tolerances };
  if (tolerances.isUnordered && reply.has('values'))
    return reply
      .get('values')
      .map((/** @type {Decoded} */ value) => formatValue(value, options))
      .sort()
      .join('\n');
  const lines = comparedFields
    .filter((name) => reply.has(name))
    .map((name) => `${name}: ${formatValue(reply.get(name), options)}`);
  for (const error of reply.get('writeErrors') ?? []) {
    const isMerged = tolerances.isIndexBuild && error.get('code') === 'int:171';
    lines.push(`error ${isMerged ? 'int:11000' : error.get('code')} at ${error.get('index')}`);
  }
  /** @type {Decoded[]} */
  const documents = reply.get('documents') ?? [];
  const results = documents.map((document) =>
    formatValue(normalizeTiedFields(document, tolerances), options),
  );
  return [...lines, ...(tolerances.isUnordered ? results.sort() : results)].join('\n');
}

/**
 * Returns what each reply has that the other lacks, or null if they agree.
 * @param {Map<string, Decoded>} actual Waybill's reply.
 * @param {Map<string, Decoded>} expected MongoDB's reply.
 * @param {Tolerances} tolerances
 */
export function describeDifference(actual, expected, tolerances) {
  const replies = [actual, expected];
  const texts = replies.map((reply) =>
    describeReply(normalizeTiedFields(reply, tolerances), tolerances),
  );
  if (texts[0] === texts[1]) return null;
  const sides = ['Waybill', 'MongoDB'].map((server, side) => {
    const otherLines = texts[1 - side].split('\n');
    const ownLines = texts[side].split('\n').filter((line) => !otherLines.includes(line));
    const message = (replies[side].get('writeErrors')?.[0] ?? replies[side]).get('errmsg') ?? '';
    return `  only ${server}: ${ownLines.slice(0, 3).join('\n    ')} ${message}`;
  });
  return sides.join('\n');
}
