// A wall clock that a test can set for chosen processes.
import { execFileSync } from 'node:child_process';
import { existsSync, renameSync, writeFileSync } from 'node:fs';
import path from 'node:path';

export class FakeClock {
  /**
   * @param {import('./cluster.js').Cluster} cluster
   * @param {string} name Unique among the cluster's clocks.
   */
  constructor(cluster, name, offsetSeconds = 0) {
    this.cluster = cluster;
    this.file = path.join(cluster.directory, `${name}.clock`);
    const library = path.join(cluster.directory, 'fake_clock.so');
    const source = path.join(import.meta.dirname, 'fake_clock.c');
    if (!existsSync(library)) execFileSync('clang-19', ['-shared', '-fPIC', '-o', library, source]);
    /** The environment of a process that uses this clock. */
    this.env = { LD_PRELOAD: library, FAKE_CLOCK_FILE: this.file };
    this.setOffset(offsetSeconds);
  }

  /** @param {number} seconds The distance from the true time. */
  setOffset(seconds) {
    writeFileSync(`${this.file}.new`, BigInt64Array.of(BigInt(seconds)));
    renameSync(`${this.file}.new`, this.file);
  }

  /** @param {import('./cluster.js').NodeStatus[]} nodes Killed, then started with this clock. */
  async restartNodes(...nodes) {
    await this.cluster.killNodes(...nodes);
    for (const node of nodes) await this.cluster.startNodeWithEnvironment(node, this.env);
    await this.cluster.waitUntilHealthy();
  }
}
