// Large arrays and documents for the tests of limits.

/**
 * @template T
 * @param {number} length
 * @param {(index: number) => T} makeElement
 */
export const makeList = (length, makeElement) =>
  Array.from({ length }, (_, index) => makeElement(index));

/**
 * Returns a document whose fields f0, f1, ... all have `value`.
 * @param {number} count
 * @param {unknown} value
 */
export const makeFields = (count, value) =>
  Object.fromEntries(makeList(count, (index) => [`f${index}`, value]));
