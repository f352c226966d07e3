#!/usr/bin/env node
// Runs transaction_workload.js on a new cluster, and writes one history per read concern for
// `waybill check-history --transactions`. WAYBILL_TEST_SERVER=mongodb selects MongoDB.
//
// Usage: tests/promises/record_transactions.js OUTPUT_DIRECTORY READ_CONCERN...
import path from 'node:path';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { recordTransactions } from './transaction_workload.js';

const recordCount = 4000;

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
    await recordTransactions(
      clients,
      /** @type {import('mongodb').ReadConcernLevel} */ (readConcern),
      (startedCount) => startedCount >= recordCount,
      path.join(outputDirectory, `${readConcern}.jsonl`),
    );
  }
} finally {
  await cluster.destroy();
}
