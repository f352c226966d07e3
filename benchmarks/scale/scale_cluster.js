// A large local cluster, with the measurements that the experiments share.
import { mkdtemp, readFile } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { startBench } from '../../tests/harness/bench.js';
import { Cluster } from '../../tests/harness/cluster.js';
import { waitUntil } from '../../tests/harness/process.js';

/** @typedef {import('../../tests/harness/cluster.js').NodeStatus} NodeStatus */
/** @typedef {Record<string, string | number | boolean>} Flags */

export const namespace = 'ravelo.shipments';

export class ScaleCluster extends Cluster {
  /** @type {ReturnType<typeof startBench> | undefined} */
  #bench;

  /** @param {Record<string, number>} parameters The flags of scale.js. */
  constructor(parameters) {
    super({ shards: parameters.shards, routers: parameters.routers });
    this.parameters = parameters;
  }

  /**
   * Starts the cluster on the ports from --base-port.
   * @param {Flags} [settings]
   */
  async create(settings = {}) {
    this.options.settings = settings;
    this.directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-scale-'));
    this.basePort = this.parameters['base-port'];
    await this.start();
    return this;
  }

  async destroyNodes() {
    this.#bench?.stop();
    await super.destroyNodes();
  }

  /** @param {NodeStatus['role']} role */
  async getNodesByRole(role) {
    return (await this.getNodes()).filter((node) => node.role === role);
  }

  /**
   * Creates and fills the collection.
   * @param {Flags} [flags]
   */
  async loadShipments(flags = {}) {
    const { documents, ranges } = this.parameters;
    const common = { uri: this.uri, documents, ranges, duration: 0, warmup: 0 };
    this.#bench = startBench({ ...common, 'stop-balancer': true, ...flags });
    await this.finishWorkload();
  }

  /**
   * Starts checked open-loop traffic through every router, and returns once it runs.
   * @param {Flags} flags
   */
  async startWorkload(flags) {
    const { documents, ranges, routers, rate, duration } = this.parameters;
    this.#bench = startBench({
      ...{
        uri: this.uri,
        documents,
        ranges,
        rate,
        duration,
        connections: Math.max(128, 2 * routers),
      },
      ...{ 'skip-load': true, 'max-key-share': 0.005, ...flags },
    });
    await this.#bench.waitUntilRunning();
    return this.#bench;
  }

  /** Waits for the generator and returns its report. Throws if one of its checks failed. */
  async finishWorkload() {
    const result = await this.#bench?.result;
    if (result?.exitCode !== 0) throw new Error(`waybill bench failed\n${result?.stderr}`);
    return result.report;
  }

  /** Kills a random primary, of a shard or of the config service, and restarts it a second later. */
  async restartRandomPrimary() {
    // On a saturated host, every status request can time out.
    const primaries = await waitUntil('a primary answers', async () => {
      const nodes = (await this.getNodes()).filter((node) => node.state === 'primary');
      return nodes.length > 0 ? nodes : undefined;
    });
    const victim = primaries[Math.floor(Math.random() * primaries.length)];
    await this.killNodes(victim);
    await sleep(1000);
    await this.startNode(victim);
  }

  /** @param {NodeStatus[]} configNodes */
  countMigrations(configNodes) {
    return this.sumMetric(configNodes, 'waybill_migration_decisions_total{outcome="committed"}');
  }
}

/** @param {number[]} values */
export function getSum(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

/**
 * Returns the proportional set size of each node that is running, in MB.
 * @param {NodeStatus[]} nodes
 */
export async function readMemoryMegabytes(nodes) {
  const sizes = [];
  for (const { pid } of nodes) {
    const text = await readFile(`/proc/${pid}/smaps_rollup`, 'utf8').catch(() => '');
    const match = /^Pss:\s+(\d+) kB/m.exec(text);
    if (match) sizes.push((Number(match[1]) * 1024) / 1e6);
  }
  return sizes;
}

/**
 * Calls `action` every `intervalMs` until `end` settles.
 * @param {Promise<unknown>} end
 * @param {number} intervalMs
 * @param {() => Promise<unknown>} action
 */
export async function repeatUntil(end, intervalMs, action) {
  const ended = end.catch(() => {}).then(() => true);
  for (let next = performance.now() + intervalMs; ; next += intervalMs) {
    const timer = sleep(Math.max(0, next - performance.now()), false, { ref: false });
    if (await Promise.race([ended, timer])) return;
    await action();
  }
}

/**
 * Prints one result as a line of JSON, with four significant digits.
 * @param {Record<string, unknown>} result
 */
export function printResult(result) {
  console.log(
    JSON.stringify(result, (_, value) =>
      typeof value === 'number' && !Number.isInteger(value) ? Number(value.toPrecision(4)) : value,
    ),
  );
}

/**
 * Returns the headline figures of a report of `waybill bench`.
 * @param {any} report
 */
export function summarizeReport({ correct, totals, latencies, operations_per_second }) {
  return {
    correct,
    errors: totals.errors ?? 0,
    moves: totals.moves ?? 0,
    operations_per_second,
    read_p99_ms: latencies.all_reads.p99_us / 1000,
    read_p999_ms: latencies.all_reads.p999_us / 1000,
    write_p99_ms: latencies.all_writes.p99_us / 1000,
    write_p999_ms: latencies.all_writes.p999_us / 1000,
  };
}
