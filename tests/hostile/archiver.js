// Runs `waybill archive` during one round, so that a backup can be rolled forward through it.

import { startProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { Finding, hangTimeoutMs } from './client.js';

export class Archiver {
  /** @type {import('../harness/log_retention.js').ArchiveGap[]} */
  #gaps = [];

  /**
   * @param {string} clusterDirectory
   * @param {string} directory Receives the archive.
   * @param {{basePort: number, release: () => void}} ports
   * @param {import('../harness/log_retention.js').LogRetention} logs
   */
  constructor(clusterDirectory, directory, ports, logs) {
    this.ports = ports;
    this.process = startProcess(waybillBinary, [
      ...['archive', '--directory', clusterDirectory, '--output', directory],
      ...['--metrics-address', `127.0.0.1:${ports.basePort}`],
    ]);
    logs.watchArchiver(this.process.child, (gap) => this.#gaps.push(gap));
  }

  /** Returns whether the archive has a gap. Throws if a member held the skipped changes. */
  checkGaps() {
    const gap = this.#gaps.find(({ isTrimmed }) => !isTrimmed);
    if (gap) throw new Finding('archive failed', `a member held the skipped changes: ${gap.line}`);
    return this.#gaps.length > 0;
  }

  /**
   * Waits until the changes of `setCount` replica sets are archived past the current second.
   * @param {number} setCount
   */
  async waitUntilCurrent(setCount) {
    const { child, output } = this.process;
    const seconds = Math.ceil(Date.now() / 1000);
    const isCurrent = async () => {
      const text = await fetch(`http://127.0.0.1:${this.ports.basePort}/metrics`)
        .then((reply) => reply.text())
        .catch(() => '');
      const times = text.matchAll(/^waybill_archive_complete_timestamp_seconds\S* (.*)/gm);
      return [...times].filter((match) => Number(match[1]) > seconds).length === setCount;
    };
    const hasExited = () => (child.exitCode ?? child.signalCode) !== null;
    const isFinished = async () => hasExited() || isCurrent();
    const error = await waitUntil('the archive is current', isFinished, hangTimeoutMs).then(
      () => hasExited() && `exit with ${child.exitCode ?? child.signalCode}`,
      (timeout) => timeout.message,
    );
    if (error) throw new Finding('archive failed', `${error}: ${output.stderr.slice(-1000)}`);
  }

  async stop() {
    this.process.child.kill('SIGKILL');
    await this.process.result;
    this.ports.release();
  }
}
