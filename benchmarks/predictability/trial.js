// One run of one case: a new cluster, the checked main job, and the figures that all cases share.
import { readdirSync, readFileSync, statSync } from 'node:fs';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { startBench } from '../../tests/harness/bench.js';
import { Cluster } from '../../tests/harness/cluster.js';
import { killProcesses } from '../../tests/harness/process.js';
import { readStolenCpuMs } from '../measurement.js';
import { formatMarkdownTable } from '../results.js';
import { resetNetwork } from './network.js';
import { ProcessFaults } from './process_faults.js';

/** @typedef {import('./figures.js').Figure} Figure */

/**
 * @typedef {object} BenchmarkCase
 * @property {string} name
 * @property {string} description
 * @property {import('../../tests/harness/cluster.js').ClusterOptions} [cluster]
 * @property {boolean} [needsNetwork] It changes the network, which requires root.
 * @property {boolean} [needsProcessFaults] The nodes load process_faults.cc; implied by needsNetwork.
 * @property {(trial: Trial) => Promise<Figure[]>} run
 */

/**
 * @typedef {object} TrialOptions
 * @property {string} [serverCpus]
 * @property {string} [clientCpus]
 * @property {string} [serverBinary]
 * @property {Record<string, string>} settings
 * @property {boolean} printsTimeline
 */

export const shardCount = 2;
const operationsPerShard = 12_500;
/** `waybill bench` schedules its first request this long after its start message. */
const generatorStartDelayMs = 20;
export const warmupMs = 1500;
export const readTargetMs = 10;
export const writeTargetMs = 25;

export class Trial {
  /** @type {(() => unknown)[]} Called in reverse order when the trial ends. */
  cleanups = [];
  /** @type {ReturnType<typeof startBench> | undefined} */
  #mainJob;
  #measurementStartMs = 0;
  #initialTermSum = 0;
  #initialHostUsage = { timeMs: 0, stolenCpuMs: 0 };
  #stolenCoreCount = 0;
  /** @type {any} The report of `waybill bench`, after finishMainJob(). */
  report;
  electionCount = 0;
  processFaults = new ProcessFaults();

  /**
   * @param {Cluster} cluster
   * @param {TrialOptions} options
   */
  constructor(cluster, options) {
    this.cluster = cluster;
    this.options = options;
  }

  /** Returns the primary and the followers of shard0, which is the shard that has the fault. */
  async getMembers() {
    const primary = await this.cluster.waitForPrimary('shard0');
    const members = await this.cluster.getMembers('shard0');
    return { primary, followers: members.filter(({ name }) => name !== primary.name) };
  }

  async getRouters() {
    return (await this.cluster.getNodes()).filter(({ role }) => role === 'router');
  }

  /** Terms count elections also when a winner has exited since. */
  async #sumTerms() {
    /** @type {Record<string, number>} */
    const terms = {};
    for (const { shard = 'config', term = 0 } of await this.cluster.getNodes()) {
      terms[shard] = Math.max(terms[shard] ?? 0, term);
    }
    return Object.values(terms).reduce((sum, term) => sum + term);
  }

  /**
   * Loads the shipments and starts the open loop. Returns at the start of the warm-up.
   * @param {Parameters<typeof startBench>[0]} [flags]
   */
  async startMainJob(flags) {
    const mainJob = startBench(
      {
        ...{ uri: this.cluster.uri, documents: 40_000, ranges: 4 * shardCount },
        ...{ rate: operationsPerShard * shardCount, connections: 2000, 'max-key-share': 0.005 },
        ...{ warmup: warmupMs / 1000, duration: 600, 'report-interval': 1 },
        ...{ 'overload-retries': 2, 'timeout-ms': 10_000, ...flags },
      },
      { cpus: this.options.clientCpus },
    );
    this.#mainJob = mainJob;
    mainJob.result.catch(() => {});
    this.cleanups.push(() => mainJob.child.kill('SIGKILL'));
    // waitUntilRunning polls, which would shift every fault by up to 50 ms.
    let stderr = '';
    mainJob.child.stderr.on('data', (text) => {
      if ((stderr += text).includes('running for')) {
        this.#measurementStartMs ||= performance.now() + generatorStartDelayMs + warmupMs;
      }
    });
    await mainJob.waitUntilRunning();
    this.#initialTermSum = await this.#sumTerms();
    this.#initialHostUsage = { timeMs: performance.now(), stolenCpuMs: readStolenCpuMs() };
  }

  /** @param {number} second Counts from the end of the warm-up. */
  waitUntilSecond(second) {
    return sleep(Math.max(0, this.#measurementStartMs + 1000 * second - performance.now()));
  }

  /**
   * Ends the load, and waits for its last requests and for the verification of every shipment.
   * @param {() => unknown} [endFault] Called once no further request will be sent.
   */
  async finishMainJob(endFault) {
    if (!this.#mainJob) throw new Error('finishMainJob requires startMainJob');
    this.#mainJob.stop();
    const { timeMs, stolenCpuMs } = this.#initialHostUsage;
    this.#stolenCoreCount = (readStolenCpuMs() - stolenCpuMs) / (performance.now() - timeMs);
    await endFault?.();
    const { report, stderr } = await this.#mainJob.result;
    this.report = report;
    if (this.options.printsTimeline) {
      console.error(this.#formatTimeline(), report.errors_by_code);
      console.error(this.#listElectionRecords().join('\n'));
    }
    if (report.totals.violations > 0) throw new Error(`the main job got a wrong answer\n${stderr}`);
    this.electionCount = (await this.#sumTerms()) - this.#initialTermSum;
  }

  /**
   * Returns Infinity if no such request finished.
   * @param {string} name A histogram of the report.
   * @param {'p50' | 'p99' | 'max'} statistic
   * @param {number} [second] Only requests that finished in this second.
   */
  getLatencyMs(name, statistic, second) {
    const suffix = second === undefined ? '' : `_from_${String(second).padStart(4, '0')}s`;
    return (this.report.latencies[name + suffix]?.[`${statistic}_us`] ?? Infinity) / 1000;
  }

  #formatTimeline() {
    const columns = ['all_reads', 'all_writes'].flatMap((name) =>
      /** @type {const} */ (['p50', 'p99', 'max']).map((statistic) => ({ name, statistic })),
    );
    const rows = Array.from({ length: Math.ceil(this.report.duration_us / 1e6) }, (_, second) => [
      String(second),
      ...columns.map(({ name, statistic }) =>
        this.getLatencyMs(name, statistic, second).toFixed(1),
      ),
    ]);
    const header = columns.map(({ name, statistic }) => `${name} ${statistic}`);
    return formatMarkdownTable(['second', ...header], rows);
  }

  /** Returns the nodes' log records that explain the elections since the warm-up. */
  #listElectionRecords() {
    const events = ['election_won', 'primary_silent', 'primary_stalled', 'quorum_lost'];
    const directory = path.join(this.cluster.directory, 'logs');
    const startMs = performance.timeOrigin + this.#measurementStartMs;
    return readdirSync(directory)
      .map((name) => path.join(directory, name))
      .filter((file) => statSync(file).isFile())
      .flatMap((file) => readFileSync(file, 'utf8').split('\n'))
      .filter((line) => events.some((event) => line.includes(`"event":"${event}"`)))
      .map((line) => JSON.parse(line))
      .map((record) => ({ ...record, second: (Date.parse(record.time) - startMs) / 1000 }))
      .filter(({ second }) => second >= -warmupMs / 1000)
      .sort((left, right) => left.second - right.second)
      .map(
        ({ second, node, event, message }) => `${second.toFixed(3)} ${node} ${event} ${message}`,
      );
  }

  /**
   * Returns the main job's figures. Only a case that exceeds the capacity allows errors: code 462.
   * @param {{isUnaffected?: boolean, maxStallMs?: number, allowsElection?: boolean, isOverloaded?: boolean}} targets
   * @returns {Figure[]}
   */
  getMainFigures({ isUnaffected, maxStallMs, allowsElection, isOverloaded }) {
    /** @type {(name: string, max: number) => Omit<Figure, 'name'>} */
    const getP99 = (name, max) => ({
      value: this.getLatencyMs(name, 'p99'),
      max: isUnaffected ? max : undefined,
    });
    const { errors = 0, failed_verifications: failedVerifications = 0 } = this.report.totals;
    const refusalCount = isOverloaded
      ? (this.report.errors_by_code.IngressRequestRateLimitExceeded ?? 0)
      : 0;
    const stallMs = Math.max(
      ...['all_reads', 'all_writes'].map((name) => this.getLatencyMs(name, 'max')),
    );
    return [
      { name: 'read_p99_ms', ...getP99('all_reads', readTargetMs) },
      { name: 'write_p99_ms', ...getP99('all_writes', writeTargetMs) },
      { name: 'stall_ms', value: stallMs, max: maxStallMs },
      { name: 'errors', value: errors - refusalCount + failedVerifications, max: 0 },
      { name: 'elections', value: this.electionCount, max: allowsElection ? undefined : 0 },
      { name: 'stolen_cores', value: this.#stolenCoreCount },
    ];
  }
}

/**
 * Returns the figures, or the error that prevented them.
 * @param {BenchmarkCase} benchmarkCase
 * @param {TrialOptions} options
 * @returns {Promise<Figure[] | Error>}
 */
export async function runTrial(benchmarkCase, options) {
  const settings = {
    balancer_enabled: false,
    ...benchmarkCase.cluster?.settings,
    ...options.settings,
  };
  const cluster = new Cluster({
    ...{ ...benchmarkCase.cluster, shards: shardCount, settings },
    ...{ cpus: options.serverCpus, binary: options.serverBinary },
  });
  const trial = new Trial(cluster, options);
  const cleanUp = async () => {
    for (const cleanup of trial.cleanups.splice(0).reverse()) await cleanup();
  };
  const stopOnSignal = () => cleanUp().finally(() => process.exit(130));
  process.on('SIGINT', stopOnSignal).on('SIGTERM', stopOnSignal);
  try {
    if (benchmarkCase.needsNetwork || benchmarkCase.needsProcessFaults) {
      trial.cleanups.push(() => trial.processFaults.remove());
      cluster.options.environment = await trial.processFaults.buildLibrary();
    }
    await cluster.create();
    // A node with a fault or a backlog would be slow to stop.
    trial.cleanups.push(
      () => cluster.destroy(),
      async () => killProcesses(await cluster.getPids()),
    );
    if (benchmarkCase.needsNetwork) trial.cleanups.push(resetNetwork);
    await cluster.waitUntilHealthy();
    return await benchmarkCase.run(trial);
  } catch (error) {
    console.error(benchmarkCase.name, error);
    return /** @type {Error} */ (error);
  } finally {
    await cleanUp();
    process.off('SIGINT', stopOnSignal).off('SIGTERM', stopOnSignal);
  }
}
