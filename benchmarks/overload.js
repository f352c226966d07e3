#!/usr/bin/env node
// Measures what a cluster serves beyond its capacity and beside a slow shard, under checked load.
// The nodes that are the bottleneck get a CPU quota, which requires root. See docs/bench.md.
import { parseArgs } from 'node:util';
import { waybillBinary } from '../tests/harness/process.js';
import { FigureTable, clusterFlags } from './measurement.js';
import { cases } from './overload/cases.js';
import { LimitedCluster } from './overload/limited_cluster.js';

const options = parseArgs({
  options: {
    ...clusterFlags,
    documents: { type: 'string', default: '9000' },
    'generator-threads': { type: 'string', default: '2' },
    // The nodes' programs. WAYBILL_BINARY generates the load.
    binaries: { type: 'string', default: waybillBinary },
    cases: { type: 'string', default: Object.keys(cases).join(',') },
    // Cores of each limited node.
    quota: { type: 'string', default: '0.1' },
    // Percentages of the capacity.
    loads: { type: 'string', default: '100,150,300' },
    connections: { type: 'string', default: '4000' },
    duration: { type: 'string', default: '5' },
    // TLS and authentication.
    secure: { type: 'boolean', default: false },
    rounds: { type: 'string', default: '3' },
  },
}).values;
const binaries = options.binaries.split(',');
const loads = options.loads.split(',').map(Number);

for (const name of options.cases.split(',')) {
  if (!(name in cases)) {
    throw new Error(`--cases has "${name}"; expected ${Object.keys(cases).join(', ')}`);
  }
  const { shards, routers, cpuCount, selectLimitedNodes, listMeasurements } = cases[name];
  const { flags, connectionCounts } = cases[name];
  const firstCpu = parseInt(options['server-cpus'] ?? '0');
  const layout = {
    shards: String(shards),
    routers: String(routers),
    isSecure: options.secure,
    ...(cpuCount && { 'server-cpus': `${firstCpu}-${firstCpu + cpuCount - 1}` }),
  };
  /**
   * @template T
   * @param {string} binary
   * @param {(cluster: LimitedCluster) => Promise<T>} runStep
   */
  const runOnCluster = (binary, runStep) =>
    LimitedCluster.run({ ...options, ...layout }, binary, async (cluster) => {
      await cluster.limitNodes(await selectLimitedNodes(cluster));
      return runStep(cluster);
    });
  const table = new FigureTable();
  for (let round = 0; round < Number(options.rounds); round++) {
    // The highest closed-loop throughput of any binary.
    let capacity = 0;
    for (const binary of binaries) {
      const throughput = await runOnCluster(binary, (cluster) =>
        cluster.measureCapacity(flags, connectionCounts),
      );
      table.addFigures(`${binary}: closed loop`, { 'Operations/s': throughput });
      capacity = Math.max(capacity, throughput);
    }
    for (const binary of binaries) {
      /** @type {import('./overload/cases.js').Recorder} */
      const record = (row, figures) => table.addFigures(`${binary}: ${row}`, figures);
      for (const measure of listMeasurements(loads)) {
        await runOnCluster(binary, (cluster) => measure(cluster, capacity, record));
      }
    }
  }
  console.log(`## ${name}\n\n${table.formatMarkdown()}\n`);
}
