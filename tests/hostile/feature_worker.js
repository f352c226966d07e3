// Sends the commands of feature_commands.js to a database of its own, also in transactions.
import { BSON } from 'mongodb';
import { Client, Finding } from './client.js';
import { collectionName, FeatureGenerator } from './feature_commands.js';
import { ExtremeValues, makeArray } from './values.js';

/** @typedef {import('mongodb').Document} Document */

export class FeatureWorker {
  commandCount = 0;
  #txnNumber = 0n;

  /**
   * @param {import('../differential/random.js').Random} random
   * @param {string} database
   * @param {{routerPorts: number[], shards: string[], hasInvalidText: boolean, signal: AbortSignal}} round
   */
  constructor(random, database, { routerPorts, shards, hasInvalidText, signal }) {
    this.random = random;
    this.shards = shards;
    this.generator = new FeatureGenerator(new ExtremeValues(random, hasInvalidText));
    this.client = new Client(routerPorts, database, hasInvalidText, signal);
    this.namespace = `${database}.${collectionName}`;
    this.lsid = { id: new BSON.UUID(Buffer.from(makeArray(16, () => random.drawInteger(256)))) };
  }

  async #createCollections() {
    const { client } = this;
    const options = this.generator.generateOptions();
    await client.requireCommand({ create: collectionName, ...options }, 48);
    await client.requireCommand({ create: 'markers' }, 48);
    // A collection with a default collation may be refused.
    await client.runCommand({ shardCollection: this.namespace, key: { _id: 1 }, $db: 'admin' });
    await client.runCommand({ split: this.namespace, middle: { _id: 6 }, $db: 'admin' });
    await this.#moveRange();
  }

  #moveRange() {
    const move = { find: { _id: this.random.choose([0, 6]) }, to: this.random.choose(this.shards) };
    return this.client.runCommand({ moveChunk: this.namespace, ...move, $db: 'admin' });
  }

  /** Its first and last statements insert markers, of which both or neither must exist after it. */
  async #runTransaction() {
    const { random, client } = this;
    const txnNumber = ++this.#txnNumber;
    const session = { lsid: this.lsid, txnNumber, autocommit: false };
    const insertMarker = (/** @type {string} */ end) => ({
      insert: 'markers',
      documents: [{ _id: `${txnNumber} ${end}`, txnNumber }],
    });
    const statements = [
      { ...insertMarker('first'), startTransaction: true },
      ...random.repeat(1, 4, () => this.generator.generateStatement()),
      insertMarker('last'),
    ];
    let isCommitted = random.drawChance(85);
    for (const statement of statements) {
      // With maxTimeMS, the client does not repeat the statement.
      const reply = await client.runCommand({ maxTimeMS: 20_000, ...statement, ...session });
      if (reply?.ok && !reply.writeErrors) continue;
      isCommitted = false;
      break;
    }
    const name = isCommitted ? 'commitTransaction' : 'abortTransaction';
    const reply = await client.runCommand({ [name]: 1, ...session, $db: 'admin' });
    const { n } = await client.requireCommand({ count: 'markers', query: { txnNumber } });
    const expectedCounts = isCommitted ? (reply?.ok ? [2] : [0, 2]) : [0];
    if (expectedCounts.includes(Number(n))) return;
    throw new Finding('wrong count', `${n} markers after ${name}, with code ${reply?.code}`);
  }

  /** @param {() => boolean} isFinished */
  async runSteps(isFinished) {
    const { random, client, generator } = this;
    await this.#createCollections();
    for (; !isFinished(); this.commandCount++) {
      if (random.drawChance(20)) await client.runCommand(generator.generateDefinition());
      else if (random.drawChance(25)) await this.#runTransaction();
      else if (random.drawChance(3)) await this.#moveRange();
      else await client.runCommand(generator.generateStatement());
    }
  }

  /** Requires that every document can be deleted, whatever has been defined. */
  async close() {
    const { client } = this;
    await client.requireCommand({ delete: collectionName, deletes: [{ q: {}, limit: 0 }] });
    await client.requireCommand({ dropDatabase: 1 });
  }
}
