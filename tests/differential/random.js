// A seeded source of choices.
import { createHash } from 'node:crypto';

export class Random {
  /** @type {Buffer} */
  #block = Buffer.alloc(0);
  #offset = 0;

  /** @param {number} seed */
  constructor(seed) {
    this.seed = seed;
  }

  /**
   * Returns an integer in [0, count), for a count of at most 65,536.
   * @param {number} count
   */
  drawInteger(count) {
    if (this.#offset === this.#block.length) {
      const hash = createHash('shake128', { outputLength: 4096 }).update(String(this.seed));
      this.#block = hash.update(this.#block.subarray(0, 32)).digest();
      this.#offset = 0;
    }
    this.#offset += 4;
    return this.#block.readUInt32LE(this.#offset - 4) % count;
  }

  /** @param {number} percent */
  drawChance(percent) {
    return this.drawInteger(100) < percent;
  }

  /**
   * @template T
   * @param {readonly T[]} options
   */
  choose(options) {
    return options[this.drawInteger(options.length)];
  }

  /**
   * Calls one of `generators`.
   * @param {(() => any)[]} generators
   */
  callOne(...generators) {
    return this.choose(generators)();
  }

  /**
   * Returns between `minCount` and `maxCount` results of `generate`.
   * @template T
   * @param {number} minCount
   * @param {number} maxCount
   * @param {() => T} generate
   */
  repeat(minCount, maxCount, generate) {
    return Array.from({ length: minCount + this.drawInteger(maxCount - minCount + 1) }, generate);
  }

  /**
   * Returns `fields` with the given probability, and otherwise no fields.
   * @template {object} T
   * @param {number} percent
   * @param {T} fields
   * @returns {Partial<T>}
   */
  maybe(percent, fields) {
    return this.drawChance(percent) ? fields : {};
  }
}
