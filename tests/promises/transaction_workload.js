// List-append transactions, snapshots and single-document operations.
import { randomInt } from 'node:crypto';
import { writeFile } from 'node:fs/promises';
import { MongoError } from 'mongodb';

/** @typedef {import('mongodb').Collection<{_id: number, events: number[]}>} Lists */
/** @typedef {import('mongodb').ReadConcernLevel} ReadConcernLevel */
/** @typedef {{key: number, append?: number, read?: number[]}} Step */

const workerCount = 8;
// The active keys advance with the history, which keeps the lists short.
const activeKeyCount = 12;
const recordsPerKey = 40;

const getTimeUs = () => Math.round(performance.now() * 1000);

class Workload {
  /** @type {{start_us: number, end_us: number, outcome: string, single_document?: boolean, steps: Step[]}[]} */
  records = [];
  #startedCount = 0;
  #lastEvent = 0;

  /** @param {ReadConcernLevel} readConcern Of transactions. */
  constructor(readConcern) {
    this.readConcern = readConcern;
  }

  /**
   * Adds an append to `steps` before it is sent, and a read when it has returned.
   * @param {Lists} lists
   * @param {Step[]} steps
   * @param {boolean} isAppend
   * @param {import('mongodb').ClientSession} [session]
   */
  async #runStep(lists, steps, isAppend, session) {
    const key = Math.floor((this.#startedCount - 1) / recordsPerKey) + randomInt(activeKeyCount);
    if (isAppend) {
      const event = ++this.#lastEvent;
      steps.push({ key, append: event });
      await lists.updateOne({ _id: key }, { $push: { events: event } }, { session, upsert: true });
    } else {
      const document = await lists.findOne({ _id: key }, { session });
      steps.push({ key, read: document?.events ?? [] });
    }
  }

  /**
   * @param {import('mongodb').MongoClient} client
   * @param {Lists} lists
   * @param {Step[]} steps
   */
  async #runTransaction(client, lists, steps) {
    await client.withSession(async (session) => {
      const isReadOnly = randomInt(3) === 0;
      session.startTransaction({ readConcern: { level: this.readConcern } });
      for (let remainingCount = randomInt(2, 6); remainingCount > 0; remainingCount--) {
        await this.#runStep(lists, steps, !isReadOnly && randomInt(2) === 0, session);
      }
      await session.commitTransaction();
    });
  }

  /**
   * @param {import('mongodb').MongoClient} client
   * @param {Lists} lists
   * @param {(startedCount: number) => boolean} isFinished
   */
  async runWorker(client, lists, isFinished) {
    while (!isFinished(this.#startedCount)) {
      this.#startedCount++;
      /** @type {Step[]} */
      const steps = [];
      const isSingleDocument = randomInt(3) === 0;
      const startTimeUs = getTimeUs();
      let outcome = 'completed';
      try {
        if (isSingleDocument) await this.#runStep(lists, steps, randomInt(2) === 0);
        else await this.#runTransaction(client, lists, steps);
      } catch (error) {
        if (!(error instanceof MongoError)) throw error;
        outcome = error.hasErrorLabel('TransientTransactionError') ? 'refused' : 'unknown';
      }
      this.records.push({
        start_us: startTimeUs,
        end_us: getTimeUs(),
        outcome,
        single_document: isSingleDocument,
        steps,
      });
    }
  }

  /**
   * Reveals the order of all appends. Requires that the workers have ended.
   * @param {Lists} lists
   */
  async recordFinalState(lists) {
    const startTimeUs = getTimeUs();
    const documents = await lists.find({}, { readConcern: { level: 'snapshot' } }).toArray();
    const steps = documents.map(({ _id, events }) => ({ key: _id, read: events }));
    this.records.push({ start_us: startTimeUs, end_us: getTimeUs(), outcome: 'completed', steps });
  }
}

/**
 * Runs the workload on the collection transactions.`readConcern`, which it shards. Writes the history
 * to `outputPath` in the format of src/checker/isolation/transaction_history.h, and returns it.
 * @param {import('mongodb').MongoClient[]} clients
 * @param {ReadConcernLevel} readConcern
 * @param {(startedCount: number) => boolean} isFinished
 * @param {string} outputPath
 */
export async function recordTransactions(clients, readConcern, isFinished, outputPath) {
  /** @type {(client: import('mongodb').MongoClient) => Lists} */
  const getLists = (client) => client.db('transactions').collection(readConcern);
  const lists = getLists(clients[0]);
  await clients[0]
    .db('admin')
    .command({ shardCollection: lists.namespace, key: { _id: 'hashed' } });
  const workload = new Workload(readConcern);
  await Promise.all(
    Array.from({ length: workerCount }, (_, index) => clients[index % clients.length]).map(
      (client) => workload.runWorker(client, getLists(client), isFinished),
    ),
  );
  await workload.recordFinalState(lists);
  const lines = workload.records.map((record) => `${JSON.stringify(record)}\n`);
  await writeFile(outputPath, lines);
  return workload.records;
}
