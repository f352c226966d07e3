// One seed: a collection, its sharding, and a sequence of commands that both servers run.
import { BSON } from 'mongodb';
import { createShardedCollection } from '../harness/sharding.js';
import { CollatedCommands } from './collations.js';
import { generateCommand, generateIndex, generateInsert, generateViewStages } from './commands.js';
import { describeDifference, formatValue, hasError, hasUpserted } from './comparison.js';
import { Connection, decodeValue } from './connection.js';
import { avoidPlannerFailure, recognizeDifference } from './documented_differences.js';
import { Random } from './random.js';

/** @typedef {import('mongodb').Document} Document */
/** @typedef {import('./commands.js').TestCommand} TestCommand */
/** @typedef {{port: number, client: import('mongodb').MongoClient}} Server */

export const commandsPerScenario = 500;
const database = 'differential';

/** @type {{key?: Document, middles?: Document[]}[]} */
const layouts = [
  {},
  { key: { _id: 1 }, middles: [{ _id: 4 }, { _id: 8 }, { _id: 'ab' }] },
  { key: { _id: 'hashed' } },
  { key: { k: 1 }, middles: [{ k: 2 }, { k: 4 }] },
  { key: { k: 'hashed', _id: 1 } },
];

/**
 * Keeps MongoDB's optimizer, which has faults of its own, out of the reference answers: a hidden
 * index is enforced but never read, and no stage moves past $_internalInhibitOptimization.
 * @param {Document} request
 */
function makeReferenceRequest(request) {
  /** @type {{indexes?: Document[], pipeline?: Document[]}} */
  const { indexes, pipeline } = request;
  return {
    ...request,
    indexes: indexes?.map((index) => ({ ...index, hidden: true })),
    pipeline: pipeline?.flatMap((stage) => [stage, { $_internalInhibitOptimization: {} }]),
  };
}

/** @param {TestCommand} command */
function isViewQuery({ name, fields }) {
  // A view takes only the projections of $project.
  const hasFindOperator = /\$slice|\$elemMatch|\.\$"/.test(JSON.stringify(fields.projection ?? {}));
  return ['find', 'count', 'distinct', 'aggregate'].includes(name) && !hasFindOperator;
}

export class Scenario {
  /** @type {string[]} */
  differences = [];
  /** @type {string[]} One name for each occurrence of a documented difference. */
  documentedNames = [];
  /** How many commands MongoDB answered without an error. */
  successCount = 0;
  /** @type {Buffer} The reference's documents after the last write, as a BSON array. */
  #state = Buffer.from(BSON.serialize({}));

  /**
   * @param {number} seed
   * @param {Server} waybill
   * @param {number} mongodbPort
   */
  constructor(seed, waybill, mongodbPort) {
    this.seed = seed;
    this.name = `seed${seed}`;
    this.client = waybill.client;
    this.subject = new Connection(waybill.port, database);
    this.reference = new Connection(mongodbPort, database);
  }

  async run() {
    const random = new Random(this.seed);
    const { key, middles } = layouts[this.seed % layouts.length];
    const collated = this.seed % 3 === 0 ? new CollatedCommands(random, key) : null;
    const hasView = !collated && this.seed % 4 === 1;
    const collation = { locale: 'simple' };
    try {
      if (collated?.isDefault)
        await this.checkCommand(0, { name: 'create', fields: { collation: collated.collation } });
      if (key) {
        const options = { collation, ...(middles ? {} : { numInitialChunks: 4 }) };
        await createShardedCollection(
          this.client,
          `${database}.${this.name}`,
          key,
          middles,
          options,
        );
      }
      if (key?.k === 1) {
        // shardCollection has created this index on Waybill, and a generated one can conflict with it.
        const request = { createIndexes: this.name, indexes: [{ key, name: 'k_1', collation }] };
        await this.reference.runCommand(makeReferenceRequest(request));
      }
      for (let step = 0; step < commandsPerScenario; step++) {
        let command = generateCommand(random, this.name);
        if (step % 100 === 0) command = generateInsert(random, 30);
        if (step % 50 === 2 && this.seed % 2 === 0)
          command = generateIndex(random, Object.keys(key ?? {}));
        if (hasView && step % 100 === 1) command = this.#defineView(random, step === 1);
        else if (hasView && isViewQuery(command) && random.drawChance(60))
          command = {
            ...command,
            fields: { [command.name]: this.viewName, ...command.fields },
            sortsFields: true,
            isUnordered: command.isUnordered || command.name === 'distinct',
          };
        await this.checkCommand(step, collated?.convertCommand(command) ?? command);
      }
      await Promise.all(
        [this.subject, this.reference].map((server) => server.runCommand({ drop: this.name })),
      );
    } finally {
      await this.close();
    }
  }

  get viewName() {
    return `${this.name}_view`;
  }

  /**
   * @param {Random} random
   * @param {boolean} isNew
   * @returns {TestCommand}
   */
  #defineView(random, isNew) {
    const name = isNew ? 'create' : 'collMod';
    return {
      name,
      fields: { [name]: this.viewName, viewOn: this.name, pipeline: generateViewStages(random) },
    };
  }

  async close() {
    await Promise.all([this.subject.close(), this.reference.close()]);
  }

  /** @param {Document} request */
  #runReference = async (request) => {
    const reply = await this.reference.runCommand(makeReferenceRequest(request));
    const alternative = avoidPlannerFailure(request, reply);
    if (!alternative) return reply;
    this.documentedNames.push('planner_failure');
    return this.reference.runCommand(makeReferenceRequest(alternative));
  };

  /**
   * Repeats a write on MongoDB from `oldState`, stored in Waybill's order. Leaves both servers with
   * the state that they had.
   * @param {Document} request
   * @param {{oldState: Buffer, actualState: Buffer, expectedState: Buffer}} states
   */
  async #replayInKeyOrder(request, { oldState, actualState, expectedState }) {
    await this.subject.replaceDocuments(this.name, oldState);
    const orderedState = await this.subject.readCollection(this.name, { hint: { $natural: 1 } });
    await this.reference.replaceDocuments(this.name, orderedState);
    const reply = await this.#runReference(request);
    const hasSameState = actualState.equals(await this.reference.readCollection(this.name));
    await this.subject.replaceDocuments(this.name, actualState);
    await this.reference.replaceDocuments(this.name, expectedState);
    return { reply, hasSameState };
  }

  /**
   * @param {number} step
   * @param {Document} request
   * @param {string} difference
   */
  #recordDifference(step, request, difference) {
    const text = formatValue(decodeValue(3, Buffer.from(BSON.serialize(request))));
    this.differences.push(`seed ${this.seed} step ${step}: ${text}\n${difference}`);
  }

  /**
   * Returns true if the replies agree, and otherwise records their difference.
   * @param {number} step
   * @param {Omit<import('./documented_differences.js').Mismatch, 'runReference'>} replies
   */
  async #compareReplies(step, replies) {
    const difference = describeDifference(replies.actual, replies.expected, replies.tolerances);
    if (difference === null) return true;
    const name = await recognizeDifference({ ...replies, runReference: this.#runReference });
    if (name) this.documentedNames.push(name);
    else this.#recordDifference(step, replies.request, difference);
    return false;
  }

  /**
   * Runs one command on both servers and records any difference.
   * @param {number} step
   * @param {TestCommand} command
   */
  async checkCommand(step, { name, fields, ...tolerances }) {
    const request = { [name]: this.name, ...fields };
    const [actual, expected] = await Promise.all([
      this.subject.runCommand(request),
      this.#runReference(request),
    ]).catch((error) => {
      const server = this.reference.socket.closed ? 'MongoDB' : 'Waybill';
      this.#recordDifference(step, request, `${server} did not answer`);
      throw new Error(this.differences.at(-1), { cause: error });
    });
    if (!hasError(expected)) this.successCount++;
    if (!tolerances.isWrite) {
      await this.#compareReplies(step, { request, actual, expected, tolerances });
      return;
    }
    const oldState = this.#state;
    const [actualState, expectedState] = await Promise.all(
      [this.subject, this.reference].map((server) => server.readCollection(this.name)),
    );
    this.#state = expectedState;
    const haveEqualReplies = await this.#compareReplies(step, {
      ...{ request, actual, expected, tolerances },
      replayInKeyOrder: () =>
        this.#replayInKeyOrder(request, { oldState, actualState, expectedState }),
    });
    if (actualState.equals(expectedState)) return;
    if (haveEqualReplies && !(tolerances.isMultiWrite && hasError(expected))) {
      const [left, right] = [actualState, expectedState].map(
        (array) => new Map([['documents', decodeValue(4, array)]]),
      );
      const difference = describeDifference(left, right, { sortsFields: hasUpserted(expected) });
      if (difference === null) this.documentedNames.push('upsert_field_order');
      else this.#recordDifference(step, request, `afterwards\n${difference}`);
    }
    await this.subject.replaceDocuments(this.name, expectedState);
  }
}
