#!/usr/bin/env node
// Measures a large cluster on one host. docs/bench.md lists the experiments.
import { parseArgs } from 'node:util';
import { measureBalancer } from './scale/balancer.js';
import { measureColdStart } from './scale/cold_start.js';
import { measureFootprint } from './scale/footprint.js';
import { measureRefresh } from './scale/refresh.js';
import { ScaleCluster } from './scale/scale_cluster.js';
import { measureSoak } from './scale/soak.js';

const experiments = {
  refresh: { run: measureRefresh, defaults: { duration: 15 } },
  'cold-start': { run: measureColdStart, defaults: {} },
  soak: { run: measureSoak, defaults: { duration: 1800, rate: 5000 } },
  balancer: { run: measureBalancer, defaults: { duration: 180 } },
  footprint: {
    run: measureFootprint,
    defaults: {
      shards: 300,
      routers: 97,
      ranges: 3000,
      documents: 50_000,
      duration: 30,
      rate: 2000,
    },
  },
};
const commonDefaults = {
  shards: 60,
  routers: 200,
  ranges: 50_000,
  documents: 200_000,
  rate: 10_000,
  duration: 15,
  rounds: 3,
  'base-port': 20_000,
};

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: Object.fromEntries(
    Object.keys(commonDefaults).map((name) => [name, { type: 'string' }]),
  ),
});
const experiment = experiments[/** @type {keyof experiments} */ (positionals[0])];
if (!experiment || Object.values(values).some((value) => !Number.isInteger(Number(value)))) {
  const flags = Object.keys(commonDefaults).map((name) => `[--${name} N]`);
  console.error(
    `Usage: benchmarks/scale.js ${Object.keys(experiments).join('|')} ${flags.join(' ')}`,
  );
  process.exit(2);
}
const cluster = new ScaleCluster({
  ...commonDefaults,
  ...experiment.defaults,
  ...Object.fromEntries(Object.entries(values).map(([name, value]) => [name, Number(value)])),
});
/** @type {Promise<void> | undefined} */
let destruction;
// After a signal, the experiment fails while its cluster is being destroyed.
const destroyCluster = () => (destruction ??= cluster.destroy());
for (const signal of ['SIGINT', 'SIGTERM']) {
  process.once(signal, () => destroyCluster().finally(() => process.exit(1)));
}
try {
  await experiment.run(cluster);
} finally {
  await destroyCluster();
}
