#!/usr/bin/env node
// Measures the servers' CPU time per read by key, per look-up by reference, per update of another field
// and per insert, without an index and with each of --indexes. Every answer is checked. The costs
// exclude what the idle cluster uses. With 60 shards, set TMPDIR=/dev/shm: one disk cannot serve all logs.
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import {
  FigureTable,
  clusterFlags,
  getReport,
  readCpuMs,
  startLoad,
  startMeasuredCluster,
} from './measurement.js';

const { values: flags } = parseArgs({
  options: {
    ...clusterFlags,
    shards: { type: 'string', default: '6' },
    documents: { type: 'string', default: '100000' },
    indexes: { type: 'string', default: 'none,local,global,unique' },
    rate: { type: 'string', default: '8000' },
    duration: { type: 'string', default: '3' },
    rounds: { type: 'string', default: '1' },
  },
});
const shardCount = Number(flags.shards);
// The inserts come last, so that the other runs need not import them.
const columnNames = { read: 'Read', reference_read: 'Look-up', update: 'Update', insert: 'Insert' };

// A look-up by a local index asks every shard, so it gets the shard requests per second of 6 shards.
const selectRate = (/** @type {string} */ index, /** @type {string} */ operation) =>
  index === 'local' && operation === 'reference_read'
    ? Math.round(Number(flags.rate) * Math.min(1, 6 / shardCount))
    : Number(flags.rate);

const cacheBytes = flags.system === 'waybill' && shardCount > 6 ? 2 ** 26 : 2 ** 28;
const cluster = await startMeasuredCluster(flags, { cache_bytes: String(cacheBytes) });
try {
  const pids = await cluster.getPids();
  const measureIdleUsPerSecond = async () => {
    // Routers and members stay busy for a moment after a load.
    await sleep(1500);
    const startCpuMs = readCpuMs(pids);
    await sleep(2000);
    return (1000 * (readCpuMs(pids) - startCpuMs)) / 2;
  };
  const idleUsPerSecond = await measureIdleUsPerSecond();
  const table = new FigureTable();
  for (let round = 0; round < Number(flags.rounds); round++) {
    for (const index of flags.indexes.split(',')) {
      /** @type {Record<string, string | number>} */
      const common = { connections: 512, ...(index !== 'none' && { 'reference-index': index }) };
      const load = { ...common, ranges: 4 * shardCount, mix: 'read=1', warmup: 0, duration: 1 };
      await getReport(startLoad(cluster, flags, load));
      /** @type {Record<string, number>} */
      const figures = {};
      for (const [operation, name] of Object.entries(columnNames)) {
        if (operation === 'reference_read' && index === 'none') continue;
        const report = await getReport(
          startLoad(cluster, flags, {
            ...{ ...common, mix: `${operation}=1`, rate: selectRate(index, operation) },
            ...{ warmup: 1, duration: flags.duration, 'server-pids': pids.join(',') },
            ...{ 'skip-load': true, 'skip-verification': true },
          }),
        );
        figures[`${name}, µs`] =
          report.server_cpu_us_per_operation - idleUsPerSecond / report.operations_per_second;
        if (operation === 'reference_read' || operation === 'insert')
          figures[`${name} p99, ms`] = report.latencies[operation].p99_us / 1000;
      }
      table.addFigures(index, figures);
    }
  }
  console.log(table.formatMarkdown());
  console.log(`The idle cluster uses ${(idleUsPerSecond / 1e6).toFixed(2)} CPUs.`);
} finally {
  await cluster.destroy();
}
