// The data commands of one collection: the differential test's, mutated, and those that reach limits.
import { BSON } from 'mongodb';
import { generateCommand, generateIndex } from '../differential/commands.js';
import { generateCallStages } from '../differential/expressions.js';
import { generateFilter } from '../differential/filters.js';
import { generateOperatorUpdate } from '../differential/updates.js';
import { fieldNames, generateFields, generatePath, ids } from '../differential/values.js';
import { FieldList } from './encoding.js';
import { makeArray, maxDocumentBytes, maxKeyBytes } from './values.js';

/** @typedef {import('mongodb').Document} Document */
/** @typedef {{name: string, fields: Document}} Command A command without its first field. */

const shardKeys = [
  ...[{ _id: 1 }, { _id: 'hashed' }, { k: 1 }, { k: 'hashed' }, { k: 1, _id: 1 }],
  ...[{ k: 1, _id: 'hashed' }, { 'k.a': 1 }, { k: 1, 年: 1 }],
];

export class CommandGenerator {
  /**
   * Draws the shape of a collection's documents. Most faults need several extremes at once, which
   * independent draws for each document would rarely combine.
   * @param {import('./values.js').ExtremeValues} values
   */
  constructor(values) {
    const random = (this.random = values.random);
    this.values = values;
    const idBytes = random.choose([0, 0, 0, 1000, maxKeyBytes / 2, maxKeyBytes - 500, maxKeyBytes]);
    const generateKey = (/** @type {number} */ byteCount, /** @type {number} */ index) => {
      if (byteCount > 0) return 'x'.repeat(values.drawNear(byteCount)) + index;
      return random.drawChance(50) ? random.choose(ids) : values.generateTypedValue();
    };
    this.arrayLength = random.choose([0, 0, 30, 1024, 1024, idBytes > 0 ? 1024 : 100_000]);
    this.paddingBytes = random.choose([0, 0, 0, 0, 0, 0, 0, 20_000, 2 ** 20, maxDocumentBytes]);
    const documentBytes = this.paddingBytes + this.arrayLength * (idBytes + 30);
    this.isHeavy = documentBytes > 2 ** 20;
    this.ids = makeArray(this.isHeavy ? 3 : 40, (index) => generateKey(idBytes, index));
    const keyBytes = random.choose([0, 0, 0, maxKeyBytes / 2]);
    this.keys = makeArray(6, (index) => generateKey(keyBytes, index));
    this.arrayField = random.choose(fieldNames);
    this.hasTtl = random.drawChance(25);
    this.indexPercent = random.choose([3, 10, 40]);
  }

  /** Returns `_id` and the field `k` that belongs to it. */
  generateKeyFields() {
    const index = this.random.drawInteger(this.ids.length);
    return { _id: this.ids[index], k: this.keys[index % this.keys.length] };
  }

  generateDocument() {
    const { random, values } = this;
    const document = {
      ...this.generateKeyFields(),
      ...generateFields(random, this.isHeavy ? 4 : 0, 1),
    };
    return Object.assign(
      document,
      this.arrayLength > 0 && {
        [this.arrayField]: values.generateArray(values.drawNear(this.arrayLength)),
      },
      this.paddingBytes > 0 && { p: values.generateLongText(values.drawNear(this.paddingBytes)) },
      random.drawChance(30) && { [random.choose(['e', '年'])]: values.generateValue() },
      this.hasTtl && { t: new Date(random.choose([0, 4e12])) },
      random.drawChance(5) && !this.isHeavy && { _id: undefined },
    );
  }

  generateShardKey() {
    return this.random.choose(shardKeys);
  }

  /**
   * @param {Document} [shardKey]
   * @returns {Command}
   */
  generateIndexBuild(shardKey = {}) {
    const { random, values } = this;
    const name = random.drawChance(85) ? `i${random.drawInteger(1000)}` : values.generateText();
    const otherField = `f${random.drawInteger(100)}`;
    const prefix = Object.fromEntries(Object.keys(shardKey).map((field) => [field, 1]));
    const manyFields = makeArray(values.drawNear(32), (index) => [`f${index}`, 1]);
    const multikey = { key: { [this.arrayField]: random.choose([1, -1]), [otherField]: 1 } };
    const index = random.callOne(
      () => multikey,
      () => multikey,
      () => ({
        ...multikey,
        partialFilterExpression: { [otherField]: { $in: [null, values.generateValue()] } },
      }),
      () => ({ key: { ...prefix, ...multikey.key }, unique: true }),
      () => ({ key: { [random.choose(['e', '年', 'p', 'k'])]: random.choose([1, 'hashed']) } }),
      () => ({ key: Object.fromEntries(manyFields) }),
      () => generateIndex(random, Object.keys(shardKey)).fields.indexes[0],
      () => {
        if (!this.hasTtl) return multikey;
        const expireAfterSeconds = random.choose([0, 1, 2 ** 31 - 1]);
        return { key: { [random.choose(['t', this.arrayField])]: 1 }, expireAfterSeconds };
      },
    );
    return { name: 'createIndexes', fields: { indexes: [{ ...index, name }] } };
  }

  /** Returns an update whose result is large, deep or an error that quotes the client's text. */
  #generateChange() {
    const { random, values } = this;
    const path = generatePath(random);
    const generateCall = () => {
      const [operands, projection] = values.mutateFields(generateCallStages(random)).slice(-2);
      return { u: [operands, { $set: { e: projection?.$project?.result } }] };
    };
    return random.callOne(
      generateCall,
      generateCall,
      generateCall,
      () => ({ u: this.generateDocument() }),
      () => ({ u: { $set: { [path]: values.generateValue() } } }),
      () => ({
        u: {
          [random.choose(['$push', '$addToSet'])]: {
            [this.arrayField]: { $each: values.generateArray(values.drawNear(1024)) },
          },
        },
      }),
      () => ({ u: { $unset: { [this.arrayField]: 1 } } }),
      () => ({ u: [{ $set: { e: ['$$ROOT', '$$ROOT'] } }] }),
      () => ({ u: [{ $set: { e: values.generateNesting(values.drawNear(90), '$e') } }] }),
      () => ({ u: { $rename: { e: 'a.'.repeat(values.drawNear(100)) + 'a' } } }),
      () => {
        const { update, arrayFilters } = generateOperatorUpdate(random);
        return { u: update, arrayFilters };
      },
    );
  }

  /** @returns {Command} */
  #generateKeyedCommand() {
    const { random } = this;
    const keyFields = this.generateKeyFields();
    const query = random.choose([
      keyFields,
      keyFields,
      { _id: keyFields._id },
      { k: keyFields.k },
      {},
    ]);
    const generateInsert = () => {
      const documents = random.repeat(1, this.isHeavy ? 1 : 8, () => this.generateDocument());
      return { name: 'insert', fields: { documents, ordered: random.drawChance(30) } };
    };
    const generateUpdate = () => {
      const options = random.choose([{}, {}, {}, { upsert: true }, { multi: true }]);
      const updates = random.repeat(1, 2, () => ({
        q: query,
        ...this.#generateChange(),
        ...options,
      }));
      return { name: 'update', fields: { updates, ordered: random.drawChance(50) } };
    };
    return random.callOne(
      generateInsert,
      generateInsert,
      generateUpdate,
      generateUpdate,
      generateUpdate,
      () => ({ name: 'delete', fields: { deletes: [{ q: query, limit: 1 }] } }),
      () => {
        const { u: update, arrayFilters } = this.#generateChange();
        const change = {
          update,
          arrayFilters,
          upsert: random.drawChance(30),
          new: random.drawChance(50),
        };
        return {
          name: 'findAndModify',
          fields: { query, ...(random.drawChance(80) ? change : { remove: true }) },
        };
      },
      () => ({
        name: 'find',
        fields: { filter: { _id: { $in: this.ids } }, sort: { [this.arrayField]: -1 } },
      }),
      () => ({
        name: 'distinct',
        fields: { key: random.choose(['_id', 'e', 'p', this.arrayField]) },
      }),
    );
  }

  /**
   * Returns a command with a count or a depth near one of the limits.
   * @returns {Command}
   */
  #generateLimitCommand() {
    const { random, values } = this;
    /** @type {(limit: number, getElement: (index: number) => any) => any[]} */
    const makeList = (limit, getElement) => makeArray(values.drawNear(limit), getElement);
    const makePaths = () => new FieldList(makeList(10_000, (index) => [`f${index}`, 1]));
    /** @type {(wrap: (operand: any) => any, innermost: any) => any} */
    const nestOperator = (wrap, innermost) => makeList(98, () => 0).reduce(wrap, innermost);
    const makeFind = (/** @type {Document} */ fields) => ({ name: 'find', fields });
    const makePipeline = (/** @type {Document[]} */ pipeline) => ({
      name: 'aggregate',
      fields: { pipeline, cursor: {} },
    });
    const ordered = random.drawChance(30);
    const statementLimit = random.drawChance(15) ? 100_000 : 1000;
    const keyField = random.choose(['_id', 'k', this.arrayField]);
    const invalidName = `$${values.generateText().slice(0, 100).toWellFormed()}`;
    return random.callOne(
      () => ({
        name: 'insert',
        fields: {
          documents: makeList(statementLimit, (index) => ({ _id: index % 700, k: 1 })),
          ordered,
        },
      }),
      () => ({
        name: 'delete',
        fields: {
          deletes: makeList(statementLimit, (index) => ({ q: { _id: index, k: 1 }, limit: 1 })),
          ordered,
        },
      }),
      () => {
        const u = random.choose([
          { $inc: { n: 1 } },
          { [invalidName]: 1 },
          { $set: { _id: 'other' } },
        ]);
        const updates = makeList(statementLimit, (index) => ({
          q: { _id: 100 + (index % 50), k: 1 },
          u,
          upsert: true,
        }));
        return { name: 'update', fields: { updates, ordered } };
      },
      () => ({ name: 'update', fields: { updates: [{ q: {}, u: { $set: makePaths() } }] } }),
      () => makeFind({ projection: makePaths() }),
      () => makeFind({ sort: Object.fromEntries(makeList(32, (index) => [`f${index}`, 1])) }),
      () =>
        makeFind({
          filter: { [keyField]: { $in: makeList(statementLimit, (index) => index) } },
          ...random.maybe(50, { projection: { a: 1 } }),
        }),
      () =>
        makeFind({
          filter: {
            _id: { $in: makeList(1000, (index) => index) },
            k: { $in: makeList(1000, (index) => index) },
          },
        }),
      () =>
        makeFind({
          filter: {
            $or: makeList(statementLimit / 10, (index) => ({
              [keyField]: { $gt: index, $lt: index + 1 },
            })),
          },
        }),
      () =>
        makeFind({
          filter: nestOperator(
            (filter) => ({ [random.choose(['$and', '$or', '$nor'])]: [filter] }),
            generateFilter(random),
          ),
        }),
      () =>
        makeFind({ filter: nestOperator((filter) => ({ a: { $elemMatch: filter } }), { a: 1 }) }),
      () =>
        makeFind({
          filter: { $expr: nestOperator((operand) => ({ $concatArrays: [operand, '$a'] }), []) },
        }),
      () => {
        const pattern = random.choose([
          '(x+)+y',
          'x'.repeat(values.drawNear(32_764)),
          '('.repeat(300) + ')'.repeat(300),
          '(?R)',
          '\\C\\C',
        ]);
        return makeFind({
          filter: { [random.choose(['_id', 'p', 'e'])]: new BSON.BSONRegExp(pattern) },
        });
      },
      () => {
        const stage = random.choose([
          { $set: { e: ['$e'] } },
          { $set: { e: ['$e', '$e'] } },
          { $unwind: '$a' },
          { $group: { _id: '$$ROOT' } },
          { $sort: { a: 1 } },
          { $skip: 0 },
        ]);
        return makePipeline([{ $limit: 3 }, ...makeList(1000, () => stage)]);
      },
      () => {
        const step = random.choose([
          ['$$value'],
          { a: '$$value' },
          { $concat: ['$$value', '$$value'] },
        ]);
        const input = { $range: [0, values.drawNear(random.choose([24, 180, 100_000]))] };
        const $set = { e: { $reduce: { input, initialValue: '年', in: step } } };
        if (random.drawChance(50)) return makePipeline([{ $limit: 2 }, { $set }]);
        return { name: 'update', fields: { updates: [{ q: {}, u: [{ $set }] }] } };
      },
      () =>
        makePipeline([
          { $group: { _id: null, all: { [random.choose(['$push', '$addToSet'])]: '$$ROOT' } } },
        ]),
    );
  }

  /** @returns {Command} */
  generateDataCommand() {
    const { random, values } = this;
    if (random.drawChance(5)) return this.#generateLimitCommand();
    const isKeyed = random.drawChance(55);
    const { name, fields } = isKeyed
      ? this.#generateKeyedCommand()
      : generateCommand(random, 'absent');
    const option = random.callOne(
      () => ({ comment: values.generateValue() }),
      () => ({ let: { v: values.generateValue() } }),
      () => ({ hint: random.choose([values.generateText(), { _id: 1 }, { $natural: -1 }]) }),
      () => ({ collation: { locale: random.choose(['simple', values.generateText()]) } }),
      () => ({ readConcern: { level: random.choose(['majority', values.generateText()]) } }),
      () => ({ maxTimeMS: random.choose([1, 2 ** 31 - 1]) }),
    );
    let result = { ...fields, ...random.maybe(10, option) };
    while (random.drawChance(isKeyed ? 15 : 55)) result = values.mutateFields(result);
    return { name, fields: result };
  }

  /**
   * Returns a complete command that changes no collection.
   * @param {string} collection
   * @param {Document} lsid A session that is not used afterwards.
   * @returns {Document}
   */
  generateServerCommand(collection, lsid) {
    const { random, values } = this;
    const text = values.generateText();
    const { name, fields } = this.generateDataCommand();
    const sessions = makeArray(values.drawNear(random.choose([1, 10_000])), () => lsid);
    const command = random.callOne(
      () => ({
        explain: { [name]: collection, ...fields },
        verbosity: random.choose(['queryPlanner', 'executionStats']),
      }),
      () => ({ [random.choose(['collStats', 'listIndexes'])]: collection, scale: 1 }),
      () => ({
        aggregate: collection,
        pipeline: [{ $collStats: { storageStats: {} } }],
        cursor: {},
      }),
      () => ({
        [random.choose(['listCollections', 'listDatabases'])]: 1,
        filter: generateFilter(random),
        $db: 'admin',
      }),
      () => ({
        find: random.choose(['chunks', 'collections', 'databases']),
        filter: {},
        batchSize: 1e6,
        $db: 'config',
      }),
      () => ({
        [random.choose(['dbStats', 'serverStatus', 'clusterStatus', 'currentOp'])]: 1,
        $db: 'admin',
      }),
      () => ({
        [random.choose(['endSessions', 'refreshSessions', 'killSessions'])]: sessions,
        $db: 'admin',
      }),
      () => ({
        hello: 1,
        client: { application: { name: text } },
        saslSupportedMechs: `admin.${text}`,
      }),
      () => ({
        saslStart: 1,
        mechanism: 'SCRAM-SHA-256',
        payload: new BSON.Binary(Buffer.from(`n,,n=${text.slice(0, 2 ** 20)},r=a`)),
        $db: 'admin',
      }),
      () => ({
        [random.choose(['usersInfo', 'dropUser', 'getLog', 'getShardVersion'])]: text,
        $db: 'admin',
      }),
      () => ({ [random.choose(['find', 'count', 'listIndexes', 'drop'])]: `absent${text}` }),
      () => ({ find: 'absent', $db: text }),
      () => ({ find: 'absent', $readPreference: { mode: 'secondary', maxStalenessSeconds: 90 } }),
      () => ({ [`x${text}`]: 1 }),
      () => ({ killOp: 1, op: `router-0:${text}:1`, $db: 'admin' }),
      () => ({ killAllSessions: [{ user: text, db: 'admin' }], $db: 'admin' }),
      () => ({
        aggregate: 1,
        pipeline: [{ $currentOp: {} }, { $match: generateFilter(random) }],
        cursor: {},
        $db: 'admin',
      }),
    );
    const [first, ...rest] = Object.entries(command);
    const options = Object.fromEntries(rest);
    return {
      [first[0]]: first[1],
      ...(random.drawChance(40) ? values.mutateFields(options) : options),
    };
  }
}
