// A loaded cluster in which some nodes have little CPU time, so that one host can overload them.
import { readFile } from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { getReport, startLoad, startMeasuredCluster } from '../measurement.js';
import { CpuQuota } from './cpu_quota.js';

/**
 * @typedef {import('../measurement.js').BenchFlags} BenchFlags
 * @typedef {import('../../tests/harness/cluster.js').NodeStatus} NodeStatus
 * @typedef {import('../measurement.js').ClusterFlagValues & {quota: string, duration: string, connections: string, isSecure?: boolean}} Options
 */

const recoveryMs = 2000;
// For this long after its election, a primary takes a queue for the election's backlog.
const backlogMs = 3000;

export class LimitedCluster {
  /** @type {CpuQuota[]} */
  #quotas = [];
  #nextLoadTimeMs = performance.now() + backlogMs;

  /**
   * @param {import('../../tests/harness/cluster.js').Cluster} cluster
   * @param {Options} options
   */
  constructor(cluster, options) {
    this.cluster = cluster;
    this.options = options;
  }

  /**
   * Starts a cluster, loads it, passes it to `measure` and destroys it.
   * @template T
   * @param {Options} options
   * @param {string} binary
   * @param {(cluster: LimitedCluster) => Promise<T>} measure
   */
  static async run(options, binary, measure) {
    const logWindowBytes = Number(options.shards) > 15 ? '16MiB' : '64MiB';
    const settings = { cache_bytes: '128MiB', log_window_bytes: logWindowBytes };
    const cluster = /** @type {import('../../tests/harness/cluster.js').Cluster} */ (
      await startMeasuredCluster(options, settings, { binary, isSecure: options.isSecure })
    );
    const limited = new LimitedCluster(cluster, options);
    try {
      const ranges = 8 * Number(options.shards);
      await getReport(limited.startLoad({ 'skip-load': false, ranges, duration: 0 }));
      return await measure(limited);
    } finally {
      await limited.setLimit(Infinity);
      await cluster.destroy();
      for (const quota of limited.#quotas) await quota.remove();
    }
  }

  /** @param {NodeStatus[]} nodes Each gets options.quota cores. */
  async limitNodes(nodes) {
    for (const { pid } of nodes) this.#quotas.push(await new CpuQuota(pid).create());
    await this.setLimit(Number(this.options.quota));
  }

  /** @param {number} coreCount For each limited node. */
  async setLimit(coreCount) {
    for (const quota of this.#quotas) await quota.setLimit(coreCount);
  }

  /** @param {BenchFlags} flags */
  startLoad(flags) {
    return startLoad(this.cluster, this.options, {
      mix: 'read=80,update=20',
      'max-key-share': 0.001,
      'skip-load': true,
      history: path.join(this.cluster.directory, 'history'),
      output: path.join(this.cluster.directory, 'report.json'),
      ...flags,
    });
  }

  /**
   * Runs checked load, and returns its report with whole histograms. The limits apply only until
   * the final verification.
   * @param {BenchFlags} flags
   * @param {() => Promise<unknown>} [injectFault] Starts when the warm-up has ended.
   */
  async runLoad(flags, injectFault) {
    const { warmup = 2, duration = Number(this.options.duration) } = flags;
    // The previous run's overload, or the first election's backlog, must have ended.
    await sleep(Math.max(0, this.#nextLoadTimeMs - performance.now()));
    const bench = this.startLoad({ warmup, duration, ...flags });
    await Promise.race([bench.waitUntilRunning(), bench.result]);
    const timer = setTimeout(
      () => this.setLimit(Infinity),
      1000 * (Number(warmup) + Number(duration)),
    );
    if (injectFault) {
      await sleep(1000 * Number(warmup));
      await injectFault();
    }
    await getReport(bench).finally(() => clearTimeout(timer));
    this.#nextLoadTimeMs = performance.now() + recoveryMs;
    await this.setLimit(Number(this.options.quota));
    return JSON.parse(await readFile(path.join(this.cluster.directory, 'report.json'), 'utf8'));
  }

  /**
   * Returns the highest throughput of a closed loop with each of `connectionCounts`.
   * @param {BenchFlags} [flags]
   */
  async measureCapacity(flags, connectionCounts = [64, 256]) {
    let capacity = 0;
    for (const connections of connectionCounts) {
      capacity = Math.max(capacity, await this.measureClosedLoop({ connections, ...flags }));
    }
    return capacity;
  }

  /**
   * Returns the operations per second.
   * @param {BenchFlags} flags
   * @returns {Promise<number>}
   */
  async measureClosedLoop(flags) {
    return (await this.runLoad({ warmup: 1, duration: 3, ...flags })).operations_per_second;
  }

  /** Returns how many commands the routers have refused as overload. */
  async countRefusals() {
    const routers = (await this.cluster.getNodes()).filter((node) => node.role === 'router');
    return this.cluster.sumMetric(routers, 'waybill_overload_refusals_total');
  }
}
