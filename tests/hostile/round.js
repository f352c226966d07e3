// One round: generated commands during node faults, then the checks that the cluster still works.
import { rm } from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { Random } from '../differential/random.js';
import { LogRetention } from '../harness/log_retention.js';
import { reservePorts } from '../harness/ports.js';
import { startProcess, waybillBinary } from '../harness/process.js';
import { Archiver } from './archiver.js';
import { Finding, hangTimeoutMs } from './client.js';
import { CollectionWorker, compareDigests } from './collection_worker.js';
import { FeatureWorker } from './feature_worker.js';
import { makeArray } from './values.js';

export const shardCount = 2;
export const routerCount = 2;
const workerCount = 4;

export class Round {
  #controller = new AbortController();
  /** @type {Archiver | undefined} */
  #archiver;
  /** @type {string[]} */
  faultHistory = [];

  /**
   * @param {import('./node_monitor.js').NodeMonitor} monitor
   * @param {number} seed
   * @param {number} number
   * @param {number} featureWorkerCount At most 3.
   */
  constructor(monitor, seed, number, featureWorkerCount) {
    this.monitor = monitor;
    const createRandom = (/** @type {number} */ index) =>
      new Random(seed * 2 ** 20 + number * 8 + index);
    this.random = createRandom(workerCount);
    const { directory, options } = monitor.cluster;
    this.logs = new LogRetention(directory, Number(options.settings.log_window_bytes));
    const environment = {
      logs: this.logs,
      routerPorts: makeArray(routerCount, (index) => monitor.cluster.basePort + index),
      shards: makeArray(shardCount, (index) => `shard${index}`),
      hasInvalidText: this.random.drawChance(50),
      signal: this.#controller.signal,
    };
    this.workers = makeArray(
      workerCount,
      (index) => new CollectionWorker(createRandom(index), `r${number}w${index}`, environment),
    );
    this.featureWorkers = makeArray(
      featureWorkerCount,
      (index) =>
        new FeatureWorker(
          createRandom(workerCount + 1 + index),
          `r${number}f${index}`,
          environment,
        ),
    );
  }

  /**
   * Runs `task` on all workers at once, and marks a finding with the index of its worker.
   * @param {(worker: CollectionWorker) => Promise<unknown>} task
   */
  #runWorkers(task) {
    const runTask = (/** @type {CollectionWorker} */ worker, /** @type {number} */ index) =>
      task(worker).catch((error) => {
        if (error instanceof Finding) error.message += ` (worker ${index})`;
        throw error;
      });
    return Promise.all(this.workers.map(runTask));
  }

  /** @param {string[]} argumentList */
  async #runOperatorCommand(...argumentList) {
    const isOffline = argumentList[0] === 'roll-forward';
    const { child, result } = startProcess(waybillBinary, [
      ...argumentList,
      ...(isOffline ? [] : ['--directory', this.monitor.cluster.directory]),
    ]);
    const timer = setTimeout(() => child.kill('SIGKILL'), hangTimeoutMs).unref();
    const { exitCode, stdout, stderr } = await result.finally(() => clearTimeout(timer));
    if (exitCode === 0) return;
    throw new Finding(
      `${argumentList[0]} failed`,
      `exit code ${exitCode}: ${(stdout + stderr).trim().split('\n').at(-1)}`,
    );
  }

  /** @param {'archive' | 'base' | 'backup'} name */
  #getPath(name) {
    return path.join(this.monitor.cluster.directory, name);
  }

  async #startArchive() {
    const { directory } = this.monitor.cluster;
    const ports = await reservePorts(1);
    this.#archiver = new Archiver(directory, this.#getPath('archive'), ports, this.logs);
    await this.#archiver.waitUntilCurrent(shardCount + 1);
    await this.#runOperatorCommand('backup', '--output', this.#getPath('base'));
  }

  /** Rolls the round's first backup forward if it can, and otherwise takes a new one. */
  async #writeBackup() {
    const output = ['--output', this.#getPath('backup')];
    await this.#archiver?.waitUntilCurrent(shardCount + 1);
    await this.#archiver?.stop();
    if (!this.#archiver || this.#archiver.checkGaps()) {
      return this.#runOperatorCommand('backup', ...output);
    }
    const input = ['--input', this.#getPath('base'), '--archive', this.#getPath('archive')];
    return this.#runOperatorCommand('roll-forward', ...input, ...output);
  }

  /**
   * @param {CollectionWorker} worker
   * @param {string[]} digests Of its documents at the time of the backup.
   */
  async #checkRestore(worker, digests) {
    const names = ['--collection', worker.namespace, '--as', `${worker.client.database}.copy`];
    await this.#runOperatorCommand('restore', '--input', this.#getPath('backup'), ...names);
    compareDigests(digests, await worker.readDigests('copy'), 'a restore', worker.generator.hasTtl);
  }

  /** Backs up the cluster, and compares restored copies: of one collection, or all if archived. */
  async #checkBackup() {
    const workers = this.#archiver ? this.workers : [this.random.choose(this.workers)];
    const digests = await Promise.all(workers.map((worker) => worker.checkDocuments()));
    await this.#writeBackup();
    await Promise.all(workers.map((worker, index) => this.#checkRestore(worker, digests[index])));
    for (const name of /** @type {const} */ (['archive', 'base', 'backup'])) {
      await rm(this.#getPath(name), { recursive: true, force: true });
    }
  }

  /** @param {() => boolean} isFinished */
  async #injectFaults(isFinished) {
    const intervalMs = this.random.choose([500, 2000, 5000]);
    while (await sleep(this.random.drawInteger(2 * intervalMs), true)) {
      if (isFinished()) return;
      this.faultHistory.push(await this.monitor.disruptNode(this.random));
    }
  }

  /** @param {number} durationMs */
  async #runPhases(durationMs) {
    if (this.random.drawChance(40)) await this.#startArchive();
    const endMs = performance.now() + durationMs;
    const isFinished = () => performance.now() > endMs || this.#controller.signal.aborted;
    this.faults = this.#injectFaults(isFinished);
    await Promise.all([
      this.faults,
      this.#runWorkers((worker) => worker.runSteps(isFinished)),
      ...this.featureWorkers.map((worker) => worker.runSteps(isFinished)),
    ]);
    await this.#runWorkers((worker) => worker.checkOperations());
    await this.monitor.cluster.waitUntilHealthy().catch((error) => {
      throw new Finding('hang', error.message);
    });
    const comparison = this.#runOperatorCommand('compare-members');
    if (this.random.drawChance(75)) await comparison;
    await Promise.all([this.#checkBackup(), comparison]);
    await this.#runWorkers((worker) => worker.deleteDocuments());
    await this.#runWorkers((worker) => worker.close());
    await Promise.all(this.featureWorkers.map((worker) => worker.close()));
    await this.monitor.checkLogs();
  }

  /**
   * Throws the first Finding.
   * @param {number} durationMs How long commands are generated.
   */
  async run(durationMs) {
    const watchNodes = async () => {
      while (!this.#controller.signal.aborted)
        await sleep(200).then(() => this.monitor.checkProcesses());
    };
    const watcher = watchNodes();
    try {
      await Promise.race([this.#runPhases(durationMs), watcher]);
    } finally {
      this.#controller.abort();
      await Promise.allSettled([this.faults, this.#archiver?.stop()]);
      // An exit explains a failed command better than the command's error does.
      await watcher;
    }
  }
}
