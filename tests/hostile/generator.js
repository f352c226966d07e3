// Runs rounds on a cluster of its own, and replaces the cluster after each finding.
import { cp, mkdir, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { Random } from '../differential/random.js';
import { startCluster } from '../harness/cluster.js';
import { Finding } from './client.js';
import { NodeMonitor } from './node_monitor.js';
import { Round, routerCount, shardCount } from './round.js';

/**
 * @typedef {object} GeneratorOptions
 * @property {number} seed
 * @property {number} durationSeconds No round begins after this time.
 * @property {number} roundSeconds How long each round generates commands.
 * @property {number} firstRound
 * @property {number} [featureWorkerCount] Each sends the commands of feature_commands.js.
 * @property {string} outputDirectory Receives the commands and the nodes' logs of each finding.
 */

/** @param {number} seed */
async function startMonitoredCluster(seed) {
  const random = new Random(seed);
  const settings = {
    balancer_enabled: false,
    cache_bytes: random.choose(['16MiB', '128MiB']),
    log_window_bytes: random.choose([32, 256]) * 2 ** 20,
    log_level: 'debug',
    ttl_interval_ms: 500,
  };
  const monitor = new NodeMonitor(
    await startCluster({ shards: shardCount, routers: routerCount, settings }),
  );
  await monitor.adoptNodes();
  return monitor;
}

/**
 * @param {Round} round
 * @param {Finding} finding
 * @param {string} directory
 */
async function saveFinding(round, finding, directory) {
  await mkdir(directory, { recursive: true });
  await cp(path.join(round.monitor.cluster.directory, 'logs'), directory, { recursive: true });
  await writeFile(
    path.join(directory, 'finding.txt'),
    [finding.message, ...round.faultHistory, ''].join('\n'),
  );
  for (const [index, { client }] of [...round.workers, ...round.featureWorkers].entries()) {
    await writeFile(path.join(directory, `worker${index}.txt`), `${client.history.join('\n')}\n`);
    for (const [name, bytes] of Object.entries(client.failedMessages)) {
      await writeFile(path.join(directory, `worker${index}-${name}`), bytes);
    }
  }
}

/** @param {GeneratorOptions} options */
export async function runGenerator({
  seed,
  durationSeconds,
  roundSeconds,
  firstRound,
  featureWorkerCount = 0,
  outputDirectory,
}) {
  const result = {
    roundCount: 0,
    commandCount: 0,
    faultCount: 0,
    peakMemoryBytes: 0,
    findings: /** @type {string[]} */ ([]),
  };
  const endMs = performance.now() + 1000 * durationSeconds;
  /** @type {NodeMonitor | undefined} */
  let monitor;
  const stopOnSignal = () => monitor?.cluster.destroy().finally(() => process.exit(130));
  process.once('SIGINT', stopOnSignal).once('SIGTERM', stopOnSignal);
  try {
    do {
      monitor ??= await startMonitoredCluster(seed);
      const number = firstRound + result.roundCount++;
      const round = new Round(monitor, seed, number, featureWorkerCount);
      try {
        await round.run(1000 * roundSeconds);
      } catch (error) {
        if (!(error instanceof Finding)) throw error;
        const directory = path.join(outputDirectory, `seed${seed}-round${number}`);
        await saveFinding(round, error, directory);
        console.error(`${directory}: ${error.message}`);
        result.findings.push(error.message);
        await monitor.cluster.destroy();
        monitor = undefined;
      }
      for (const worker of [...round.workers, ...round.featureWorkers])
        result.commandCount += worker.commandCount;
      result.peakMemoryBytes = Math.max(result.peakMemoryBytes, round.monitor.peakMemoryBytes);
      result.faultCount += round.faultHistory.length;
    } while (performance.now() < endMs);
  } finally {
    process.off('SIGINT', stopOnSignal).off('SIGTERM', stopOnSignal);
    await monitor?.cluster.destroy();
  }
  return result;
}
