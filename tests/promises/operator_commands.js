// Backups and an archive taken during the faults, and the comparison of members after them.
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { startProcess, waybillBinary } from '../harness/process.js';
import { Archive, readBackup } from './archive.js';
import { keyCounts } from './history.js';
import { pickRandom } from './session.js';
import { listKeys } from './workload.js';

/** @typedef {import('./session.js').RecordingSession} RecordingSession */
/** @typedef {import('./history.js').Operation} Operation */

const restoredCollections = ['permanent', 'churn'];
/** A backup whose cut was lost in a restart waits a minute before it fails. */
const backupTimeoutMs = 15_000;

export class OperatorCommands {
  /** @type {{directory: string, operation: Operation}[]} */
  #backups = [];
  /** @type {Archive | undefined} */
  #archive;

  /**
   * @param {string[]} clusterArguments `--directory D` or `--settings FILE`.
   * @param {import('../harness/log_retention.js').LogRetention} [logs]
   */
  constructor(clusterArguments, logs) {
    this.logs = logs;
    this.clusterArguments = clusterArguments;
  }

  /**
   * @param {RecordingSession} session
   * @param {string} action
   * @param {string[]} argumentList
   */
  #runCommand(session, action, ...argumentList) {
    return session.run({ action, command: argumentList[0], collection: '', keys: [] }, async () => {
      const command = startProcess(waybillBinary, [...argumentList, ...this.clusterArguments]);
      const timeoutMs = action === 'compare' ? 120_000 : backupTimeoutMs;
      const timer = setTimeout(() => command.child.kill('SIGKILL'), timeoutMs);
      const { exitCode, stdout, stderr } = await command.result.finally(() => clearTimeout(timer));
      return exitCode === 0 ? {} : { outcome: 'unknown', output: stdout + stderr };
    });
  }

  /**
   * Starts the archiver, or kills it and starts another.
   * @param {RecordingSession} session Records its gaps.
   */
  restartArchiver(session) {
    this.#archive ??= new Archive(this.clusterArguments, this.logs);
    return this.#archive.restartArchiver(session);
  }

  /** @param {RecordingSession} session */
  async takeBackup(session) {
    // An archive need not reach back before its first start.
    await this.#archive?.waitUntilBegun();
    const directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-backup-'));
    const operation = await this.#runCommand(
      session,
      'administer',
      'backup',
      '--output',
      directory,
    );
    this.#backups.push({ directory, operation });
  }

  /**
   * Restores each successful backup, and records its content as a read that ran during the backup.
   * @param {RecordingSession} session
   */
  async restoreBackups(session) {
    for (const { directory, operation } of this.#backups) {
      for (const collection of operation.outcome === 'completed' ? restoredCollections : []) {
        const documents = await readBackup(
          session.clients[0],
          this.clusterArguments,
          directory,
          collection,
        );
        const keys = listKeys(0, keyCounts[collection]);
        const command = 'restore';
        session.record({ ...operation, action: 'read', command, collection, keys, documents });
      }
    }
  }

  /**
   * Rolls each successful backup forward to the operationTimes of two random later writes. The
   * first is an early one, which a gap in the archive rarely precedes.
   * @param {RecordingSession} session
   * @param {{start: number, operationTime: string}[]} writes
   */
  async restorePointsInTime(session, writes) {
    for (const { directory, operation } of this.#backups) {
      const laterWrites = writes.filter(({ start }) => start > operation.end);
      if (operation.outcome !== 'completed' || laterWrites.length === 0) continue;
      for (const candidates of [laterWrites.slice(0, 500), laterWrites]) {
        await this.#archive?.recordCut(session, directory, pickRandom(candidates).operationTime);
      }
    }
  }

  /** @param {RecordingSession} session */
  compareMembers(session) {
    return this.#runCommand(session, 'compare', 'compare-members');
  }

  async deleteBackups() {
    await this.#archive?.close();
    for (const { directory } of this.#backups.splice(0)) await rm(directory, { recursive: true });
  }
}
