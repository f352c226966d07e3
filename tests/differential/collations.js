// Gives the commands of a scenario a collation, and strings that differ only in their case.
import { BSONSymbol } from 'mongodb';

/** @typedef {import('./random.js').Random} Random */
/** @typedef {import('mongodb').Document} Document */
/** @typedef {import('./commands.js').TestCommand} TestCommand */

const simple = { locale: 'simple' };
const collations = [
  { locale: 'en', strength: 2 },
  { locale: 'de', strength: 1, numericOrdering: true },
  { locale: 'sv', caseFirst: 'upper' },
];
const variedStrings = ['a', 'ab', 'b', 'x'];

/**
 * Returns `value` with some strings in upper case, and without symbols, which MongoDB can neither
 * index nor sort under a collation.
 * @param {Random} random
 * @param {any} value
 * @param {string[]} fixedFields Their strings keep their case.
 * @returns {any}
 */
function varyStrings(random, value, fixedFields, isFixed = false) {
  if (value instanceof BSONSymbol) return value.value;
  if (variedStrings.includes(value))
    return !isFixed && random.drawChance(30) ? value.toUpperCase() : value;
  if (Array.isArray(value))
    return value.map((item) => varyStrings(random, item, fixedFields, isFixed));
  if (value?.constructor !== Object) return value;
  return Object.fromEntries(
    Object.entries(value).map(([name, item]) => [
      name,
      varyStrings(random, item, fixedFields, isFixed || fixedFields.includes(name)),
    ]),
  );
}

export class CollatedCommands {
  /**
   * @param {Random} random
   * @param {Document | undefined} shardKey
   */
  constructor(random, shardKey) {
    this.random = random;
    this.isSharded = shardKey !== undefined;
    this.collation = random.choose(collations);
    const allowsDefault = Object.keys(shardKey ?? {}).join() !== '_id';
    this.isDefault = allowsDefault && random.drawChance(60);
  }

  /** @param {Document} statement */
  #addCollation(statement) {
    // A shard key of strings does not select a shard under a collation.
    const needsSimple = this.isSharded && (statement.upsert || statement.unique);
    const collation = this.random.choose([this.collation, this.collation, undefined, simple]);
    return { ...statement, collation: needsSimple ? simple : collation };
  }

  /**
   * @param {TestCommand} command
   * @returns {TestCommand}
   */
  convertCommand(command) {
    // No filter on `_id` may match two documents, and `k` must depend on `_id` alone.
    const canInsert = command.name === 'insert' || /"upsert":true/.test(JSON.stringify(command));
    const fixedFields = ['as', ...(canInsert ? ['k', ...(this.isDefault ? [] : ['_id'])] : [])];
    if (command.isWrite && !canInsert) fixedFields.push('k');
    const fields = varyStrings(this.random, command.fields, fixedFields);
    const list = ['updates', 'deletes', 'indexes'].find((name) => fields[name]);
    if (list) fields[list] = fields[list].map(this.#addCollation, this);
    const hasOption = !list && command.name !== 'insert';
    const finalFields = hasOption ? this.#addCollation(fields) : fields;
    const collation = finalFields.collation ?? (this.isDefault ? this.collation : simple);
    // `_id_` then has entries, so it is one of the indexes whose errors can come in any order.
    const isIndexBuild = command.isIndexBuild || this.isDefault;
    return { ...command, isIndexBuild, collation, fields: finalFields };
  }
}
