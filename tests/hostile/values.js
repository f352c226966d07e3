// Values near and past the limits of docs/limits.md, and the mutation of ordinary commands with them.
import { BSON } from 'mongodb';
import { generateNumber, generateScalar, generateValue } from '../differential/values.js';
import { encodeInt32 } from '../harness/wire.js';
import { encodeValue, FieldList, isContainer, RawValue } from './encoding.js';

/** @typedef {import('../differential/random.js').Random} Random */

export const maxDocumentBytes = 16 * 2 ** 20;
export const maxKeyBytes = 16 * 2 ** 10;

const validFragments = [
  ...'年年é😀\0.$%"\\\n{} \u2028\ufeff\uffff\u{10ffff}',
  '{}',
  '%s',
  '$$',
  '..',
];
// A continuation byte, truncated sequences, an overlong NUL, a surrogate, and a byte that UTF-8 lacks.
const invalidFragments = [
  ...['\udc80', '\udce5\udcb9', '\udcf0\udc9f', '\udcc0\udc80', '\udced\udca0\udc80', '\udcff'],
];
const extremeIntegers = [
  ...[0, -1, 2 ** 31 - 1, -(2 ** 31), 2 ** 31, 2 ** 32, 2 ** 53, 2 ** 63, 1e308, 1_500_000],
  ...[BSON.Long.MAX_VALUE, BSON.Long.MIN_VALUE, BSON.Decimal128.fromString('9E+6144')],
];

/** @param {bigint} milliseconds */
function makeDate(milliseconds) {
  const payload = Buffer.alloc(8);
  payload.writeBigInt64LE(milliseconds);
  return new RawValue(9, payload);
}

const extremeDates = [2n ** 63n - 1n, -(2n ** 63n), 253402300800000n, -62167219200001n, 1n].map(
  makeDate,
);

/**
 * @template T
 * @param {number} count
 * @param {(index: number) => T} getElement
 */
export const makeArray = (count, getElement) =>
  Array.from({ length: count }, (_, index) => getElement(index));

export class ExtremeValues {
  /**
   * @param {Random} random
   * @param {boolean} hasInvalidText Whether text may be invalid UTF-8.
   */
  constructor(random, hasInvalidText) {
    this.random = random;
    this.fragments = [...validFragments, ...(hasInvalidText ? invalidFragments : [])];
  }

  /**
   * Returns a count just below, at or just above `limit`, or a fraction or a multiple of it.
   * @param {number} limit
   */
  drawNear(limit) {
    const { random } = this;
    const distance = random.choose([0, 1, 2, 1 + random.drawInteger(64)]);
    const counts = [limit - distance, limit - distance, limit + distance, limit * 0.93, limit / 2];
    return Math.max(1, Math.floor(random.choose([...counts, limit * 1.3])));
  }

  /** @param {number} byteCount The approximate length. */
  generateLongText(byteCount) {
    const unit = this.random.choose(['x', 'x', '年', '😀', 'é', '\0', '\x7f', 'a.']);
    const offset = 'p'.repeat(this.random.drawInteger(4));
    const count = Math.max(0, byteCount - offset.length) / Buffer.byteLength(unit);
    return offset + unit.repeat(count);
  }

  /** @param {string} text */
  insertFragment(text) {
    const characters = [...text.slice(0, 64).toWellFormed()];
    characters.splice(
      this.random.drawInteger(characters.length + 1),
      this.random.drawInteger(2),
      this.random.choose(this.fragments),
    );
    return characters.join('');
  }

  generateText() {
    const { random } = this;
    if (random.drawChance(65))
      return random.repeat(1, 4, () => random.choose(this.fragments)).join('');
    const limits = [64, 128, 256, 1024, 1024, maxKeyBytes, 2 * maxKeyBytes, 65_536];
    const limit = random.drawChance(4)
      ? random.choose([2 ** 20, maxDocumentBytes])
      : random.choose(limits);
    return random.choose(this.fragments) + this.generateLongText(this.drawNear(limit));
  }

  /**
   * @param {number} depth
   * @param {any} innermost
   */
  generateNesting(depth, innermost = 1) {
    const arrayPercent = this.random.choose([0, 50, 100]);
    let value = innermost;
    for (let level = 0; level < depth; level++) {
      value = this.random.drawChance(arrayPercent) ? [value] : { a: value };
    }
    return value;
  }

  /** @param {number} count */
  generateArray(count) {
    const text = this.generateLongText(this.random.choose([1, 8, Math.min(2000, 2 ** 22 / count)]));
    /** @type {((index: number) => any)[]} */
    const makers = [
      (i) => i,
      (i) => i,
      (i) => text + i,
      (i) => ({ a: i }),
      (i) => new Date(i),
      () => 0,
    ];
    return makeArray(count, this.random.choose(makers));
  }

  /** Returns a value of any BSON type but array. */
  generateTypedValue() {
    const { random } = this;
    const scope = Buffer.concat([encodeValue('f'), encodeValue({ a: generateValue(random) })]);
    return random.callOne(
      () => generateScalar(random),
      () => generateNumber(random),
      () => random.choose(extremeIntegers),
      () => random.choose(extremeDates),
      () => this.generateText(),
      () => random.choose([new BSON.MinKey(), new BSON.MaxKey(), null, true, {}]),
      () => new BSON.Timestamp(random.choose([BSON.Long.UZERO, BSON.Long.MAX_UNSIGNED_VALUE])),
      () => new BSON.BSONRegExp(this.insertFragment('a+').replaceAll('\0', ''), 'i'),
      () =>
        new BSON.Binary(
          Buffer.alloc(random.choose([0, 16, 5000]), 255),
          random.choose([0, 2, 3, 5, 255]),
        ),
      () => new RawValue(random.choose([13, 14]), encodeValue(this.generateText())),
      () => new RawValue(6, Buffer.alloc(0)),
      () => new RawValue(12, Buffer.concat([encodeValue('a.b'), Buffer.alloc(12)])),
      () => new RawValue(15, Buffer.concat([encodeInt32(scope.length + 4), scope])),
      // A decimal that is not canonical, or a NaN with a payload.
      () => new RawValue(19, Buffer.alloc(16, random.choose([0x6c, 0x7e, 0xff, 0x2f]))),
      () => new RawValue(1, Buffer.alloc(8, 0xff)),
      () => ({ [this.generateText()]: generateValue(random) }),
      () => new FieldList(makeArray(2, () => ['a', generateValue(random)])),
      () => ({ a: this.generateNesting(this.drawNear(random.choose([90, 178]))) }),
    );
  }

  generateValue() {
    const { random } = this;
    if (random.drawChance(80)) return this.generateTypedValue();
    const count = this.drawNear(random.drawChance(5) ? 100_000 : random.choose([32, 1024]));
    return random.callOne(
      () => this.generateArray(count),
      () => new FieldList(makeArray(count, (index) => [`f${index}`, index])),
      () => this.generateNesting(this.drawNear(random.choose([100, 180, 200]))),
      () => random.repeat(1, 4, () => this.generateTypedValue()),
    );
  }

  /** @param {string} name A field name or a path. */
  #mutateName(name) {
    const { random } = this;
    return random.callOne(
      () => this.insertFragment(name),
      () => `${name}.${this.generateText()}`,
      () => this.generateText(),
      () =>
        name + random.choose(['.a', '.0', '.$[]']).repeat(this.drawNear(random.choose([180, 200]))),
      () => `${name}.${random.choose(['1499999', '1500001', '99999999999999999999', '-1', '00'])}`,
    );
  }

  /** @param {any} value */
  #mutateValue(value) {
    const { random } = this;
    if (random.drawChance(25)) return this.generateValue();
    if (typeof value === 'string') {
      return random.drawChance(70) ? this.insertFragment(value) : this.#mutateName(value);
    }
    if (typeof value === 'number') return random.choose(extremeIntegers);
    if (value instanceof Date) return random.choose(extremeDates);
    if (Array.isArray(value) && value.length > 0 && value.length < 10) {
      const count = this.drawNear(random.choose([32, 64, 1000]));
      return makeArray(count, (index) => value[index % value.length]);
    }
    return this.generateValue();
  }

  /**
   * Returns a copy of `fields` in which one name or value, at any depth, is extreme.
   * @template {object} T
   * @param {T} fields
   * @returns {T}
   */
  mutateFields(fields) {
    /** @type {number[][]} The entry indexes that lead to each element; strings count thrice. */
    const paths = [];
    const collectPaths = (/** @type {object} */ container, /** @type {number[]} */ prefix) => {
      for (const [index, value] of Object.values(container).slice(0, 8).entries()) {
        paths.push(...makeArray(typeof value === 'string' ? 3 : 1, () => [...prefix, index]));
        if (isContainer(value) && prefix.length < 10) collectPaths(value, [...prefix, index]);
      }
    };
    collectPaths(fields, []);
    /** @type {(container: object, path: number[]) => any} */
    const replaceElement = (container, [index, ...rest]) => {
      const entries = Object.entries(container);
      const entry = entries[index];
      if (rest.length > 0) entry[1] = replaceElement(entry[1], rest);
      else if (this.random.drawChance(30)) entry[0] = this.#mutateName(entry[0]);
      else entry[1] = this.#mutateValue(entry[1]);
      return Array.isArray(container)
        ? entries.map(([, value]) => value)
        : Object.fromEntries(entries);
    };
    return paths.length === 0 ? fields : replaceElement(fields, this.random.choose(paths));
  }
}
