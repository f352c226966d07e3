// Runs `waybill archive` during one round, so that a backup can be rolled forward through it.

import { startProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { Finding, hangTimeoutMs } from './client.js';

export class Archiver {
  /**
   * @param {string} clusterDirectory
   * @param {string} directory Receives the archive.
   * @param {{basePort: number, release: () => void}} ports
   */
  constructor(clusterDirectory, directory, ports) {
    this.ports = ports;
    this.process = startProcess(waybillBinary, [
      ...['archive', '--directory', clusterDirectory, '--output', directory],
      ...['--metrics-address', `127.0.0.1:${ports.basePort}`],
    ]);
  }

  /** The archiver rightly skips changes that have left a small log window. */
  get hasGap() {
    return this.process.output.stderr.includes('archive_gap:');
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
