// Runs a node as a child of this process, which therefore learns how it ends.
import { spawn } from 'node:child_process';
import { closeSync, openSync, readFileSync, statfsSync } from 'node:fs';
import os from 'node:os';
import path from 'node:path';
import { waybillBinary } from '../harness/process.js';

export const formatBytes = (/** @type {number} */ byteCount) =>
  `${Math.round(byteCount / 2 ** 20)} MiB`;

export class NodeProcess {
  peakMemoryBytes = 0;

  /**
   * Starts a stopped node with the settings file that `waybill cluster start` wrote.
   * @param {string} directory The cluster's.
   * @param {import('../harness/cluster.js').NodeStatus} node
   */
  constructor(directory, { name, role }) {
    this.directory = directory;
    const log = openSync(path.join(directory, 'logs', `${name}.log`), 'a');
    const settingsPath = path.join(directory, 'run', `${name}.toml`);
    this.child = spawn(waybillBinary, [role, '--settings', settingsPath], {
      stdio: ['ignore', log, log],
    });
    closeSync(log);
    /** @type {Promise<unknown>} */
    this.exit = new Promise((resolve) => this.child.once('exit', resolve));
  }

  get hasExited() {
    return this.child.exitCode !== null || this.child.signalCode !== null;
  }

  /** The kernel discards this figure when the process exits, so it must be sampled. */
  samplePeakMemory() {
    if (this.hasExited) return;
    const status = readFileSync(`/proc/${this.child.pid}/status`, 'utf8');
    const kibibytes = Number(/^VmHWM:\s+(\d+)/m.exec(status)?.[1] ?? 0);
    this.peakMemoryBytes = Math.max(this.peakMemoryBytes, 1024 * kibibytes);
  }

  /** A host without memory ends a node with SIGKILL, and a full disk loses its last message. */
  describeExit() {
    const { exitCode, signalCode } = this.child;
    const { bavail: blockCount, bsize: blockBytes } = statfsSync(this.directory);
    return (
      `${signalCode ?? `exit code ${exitCode}`}, peak memory ${formatBytes(this.peakMemoryBytes)}, ` +
      `free memory ${formatBytes(os.freemem())}, free disk ${formatBytes(blockCount * blockBytes)}`
    );
  }
}
