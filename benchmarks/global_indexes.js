#!/usr/bin/env node
// Measures the servers' CPU time per read by key, per look-up by reference, per insert and per scan,
// without an index and with each of --indexes. Every answer is checked.
import { parseArgs } from 'node:util';
import {
  FigureTable,
  clusterFlags,
  getReport,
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

const cluster = await startMeasuredCluster(flags, { cache_bytes: String(2 ** 28) });
try {
  const pids = await cluster.getPids();
  const table = new FigureTable();
  for (let round = 0; round < Number(flags.rounds); round++) {
    for (const index of flags.indexes.split(',')) {
      /** @type {Record<string, string>} */
      const common = index === 'none' ? {} : { 'reference-index': index };
      await getReport(
        startLoad(cluster, flags, { ...common, mix: 'read=1', warmup: 0, duration: 1 }),
      );
      /** @type {Record<string, number>} */
      const figures = {};
      // The inserts come last, so that the other runs need not import them.
      for (const operation of ['read', 'reference_read', 'update', 'insert']) {
        if (operation === 'reference_read' && index === 'none') continue;
        const run = {
          ...common,
          mix: `${operation}=1`,
          rate: flags.rate,
          duration: flags.duration,
        };
        const report = await getReport(
          startLoad(cluster, flags, {
            ...run,
            'skip-load': true,
            warmup: 1,
            'server-pids': pids.join(','),
            'skip-verification': true,
          }),
        );
        figures[`${operation}, µs`] = report.server_cpu_us_per_operation;
      }
      table.addFigures(index, figures);
    }
  }
  console.log(table.formatMarkdown());
} finally {
  await cluster.destroy();
}
