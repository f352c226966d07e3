// Sends the same generated commands to Waybill and to MongoDB and prints every difference.
// Usage: node tests/differential/run.js [--commands 1000000] [--seed 1] [--concurrency 8]
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { parseArgs } from 'node:util';
import { MongoClient } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { reservePorts } from '../harness/ports.js';
import { getPeerProgram, startProcess } from '../harness/process.js';
import { commandsPerScenario, Scenario } from './scenario.js';

/** Starts a standalone mongod: its answers do not depend on how data is divided among shards. */
async function startReference() {
  const directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-reference-'));
  const { basePort: port, release } = await reservePorts(1);
  const { child, result } = startProcess(getPeerProgram('mongodb', 'mongod'), [
    ...['--port', port, '--bind_ip', '127.0.0.1', '--nounixsocket', '--quiet'],
    ...['--dbpath', directory, '--logpath', '/dev/null', '--logappend'],
    ...['--wiredTigerCacheSizeGB', 0.5],
  ]);
  const client = new MongoClient(`mongodb://127.0.0.1:${port}/`);
  const stop = async () => {
    await client.close();
    child.kill('SIGKILL');
    await result;
    await rm(directory, { recursive: true, force: true });
    release();
  };
  return { port, client, stop };
}

const { values: options } = parseArgs({
  options: {
    commands: { type: 'string', default: '1000000' },
    seed: { type: 'string', default: '1' },
    concurrency: { type: 'string', default: '8' },
  },
});
const firstSeed = Number(options.seed);
const endSeed = firstSeed + Math.ceil(Number(options.commands) / commandsPerScenario);
const totals = { commands: 0, successful_commands: 0, differences: 0 };

const cluster = await startCluster({ shards: 2, routers: 1 });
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
      if (totals.commands % 50_000 === 0) console.error(JSON.stringify(totals));
    }
  };
  await Promise.all(Array.from({ length: Number(options.concurrency) }, runScenarios));
} finally {
  await Promise.all([cluster.destroy(), reference.stop()]);
}
console.log(JSON.stringify(totals));
process.exitCode = totals.differences === 0 ? 0 : 1;
