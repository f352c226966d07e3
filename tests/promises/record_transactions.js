#!/usr/bin/env node
// Runs list-append transactions, snapshots and single-document operations on a new cluster, and
// writes one history per read concern in the format of src/checker/isolation/transaction_history.h.
//
// Usage: tests/promises/record_transactions.js OUTPUT_DIRECTORY READ_CONCERN...
// Requires WAYBILL_TEST_SERVER=mongodb while Waybill refuses transactions.
import { randomInt } from 'node:crypto';
import { writeFile } from 'node:fs/promises';
import path from 'node:path';
import { MongoError } from 'mongodb';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';

/** @typedef {import('mongodb').Collection<{_id: number, events: number[]}>} Lists */
/** @typedef {import('mongodb').ReadConcernLevel} ReadConcernLevel */
/** @typedef {{key: number, append?: number, read?: number[]}} Step */

const workerCount = 8;
const recordCount = 4000;
// The active keys advance with the history, which keeps the lists short.
const activeKeyCount = 12;
const recordsPerKey = 40;

const getTimeUs = () => Math.round(performance.now() * 1000);

class Workload {
  /** @type {object[]} */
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
   */
  async runWorker(client, lists) {
    while (this.#startedCount < recordCount) {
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
    const documents = await lists.find().toArray();
    const steps = documents.map(({ _id, events }) => ({ key: _id, read: events }));
    this.records.push({ start_us: startTimeUs, end_us: getTimeUs(), outcome: 'completed', steps });
  }
}

const [outputDirectory, ...readConcerns] = process.argv.slice(2);
if (readConcerns.length === 0) {
  console.error('usage: tests/promises/record_transactions.js OUTPUT_DIRECTORY READ_CONCERN...');
  process.exit(2);
}
const cluster = await startCompatibleCluster();
try {
  const clients = await Promise.all(
    [0, 1].map((router) => cluster.connect({ router, writeConcern: { w: 'majority' } })),
  );
  for (const readConcern of readConcerns) {
    /** @type {(client: import('mongodb').MongoClient) => Lists} */
    const getLists = (client) => client.db('transactions').collection(readConcern);
    const lists = getLists(clients[0]);
    await clients[0]
      .db('admin')
      .command({ shardCollection: lists.namespace, key: { _id: 'hashed' } });
    const workload = new Workload(/** @type {ReadConcernLevel} */ (readConcern));
    await Promise.all(
      Array.from({ length: workerCount }, (_, index) => clients[index % clients.length]).map(
        (client) => workload.runWorker(client, getLists(client)),
      ),
    );
    await workload.recordFinalState(lists);
    const lines = workload.records.map((record) => `${JSON.stringify(record)}\n`);
    await writeFile(path.join(outputDirectory, `${readConcern}.jsonl`), lines);
  }
} finally {
  await cluster.destroy();
}
