// Sends the same generated commands to Waybill and to MongoDB and prints every undocumented
// difference.
// Usage: node tests/differential/run.js [--commands 1000000] [--seed 1] [--concurrency 8]
import { parseArgs } from 'node:util';
import { startCluster } from '../harness/cluster.js';
import { startReference } from './reference.js';
import { commandsPerScenario, Scenario } from './scenario.js';

const { values: options } = parseArgs({
  options: {
    commands: { type: 'string', default: '1000000' },
    seed: { type: 'string', default: '1' },
    concurrency: { type: 'string', default: '8' },
  },
});
const firstSeed = Number(options.seed);
const endSeed = firstSeed + Math.ceil(Number(options.commands) / commandsPerScenario);
/** @type {Record<string, number>} Occurrences of documented differences, by name. */
const documented = {};
const totals = { commands: 0, successful_commands: 0, differences: 0, documented };

const cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
const reference = await startReference();
try {
  await reference.client.connect();
  const subject = { port: cluster.basePort, client: await cluster.connect() };
  let nextSeed = firstSeed;
  const runScenarios = async () => {
    while (nextSeed < endSeed) {
      const scenario = new Scenario(nextSeed++, subject, reference.port);
      await scenario.run();
      for (const difference of scenario.differences) console.log(`${difference}\n`);
      totals.commands += commandsPerScenario;
      totals.successful_commands += scenario.successCount;
      totals.differences += scenario.differences.length;
      for (const name of scenario.documentedNames) documented[name] = (documented[name] ?? 0) + 1;
      if (totals.commands % 50_000 === 0) console.error(JSON.stringify(totals));
    }
  };
  await Promise.all(Array.from({ length: Number(options.concurrency) }, runScenarios));
} finally {
  await Promise.all([cluster.destroy(), reference.stop()]);
}
console.log(JSON.stringify(totals));
process.exitCode = totals.differences === 0 ? 0 : 1;
