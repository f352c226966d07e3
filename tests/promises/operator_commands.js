// Backups taken during the faults, and the comparison of members after them.
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { runProcess, startProcess, waybillBinary } from '../harness/process.js';
import { databaseName, keyCounts } from './history.js';
import { extractVersion } from './session.js';
import { listKeys } from './workload.js';

/** @typedef {import('./session.js').RecordingSession} RecordingSession */
/** @typedef {import('./history.js').Operation} Operation */

const restoredCollections = ['permanent', 'churn'];
/** A backup whose cut was lost in a restart waits a minute before it fails. */
const backupTimeoutMs = 15_000;

export class OperatorCommands {
  /** @type {{directory: string, operation: Operation}[]} */
  #backups = [];

  /** @param {string[]} clusterArguments `--directory D` or `--settings FILE`. */
  constructor(clusterArguments) {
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

  /** @param {RecordingSession} session */
  async takeBackup(session) {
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
    const restored = session.clients[0].db(databaseName).collection('restored');
    for (const { directory, operation } of this.#backups) {
      for (const collection of operation.outcome === 'completed' ? restoredCollections : []) {
        await runProcess(waybillBinary, [
          ...['restore', '--input', directory, ...this.clusterArguments],
          ...['--collection', `${databaseName}.${collection}`, '--as', restored.namespace],
        ]);
        const documents = (await restored.find().toArray()).map(extractVersion);
        await restored.drop();
        const keys = listKeys(0, keyCounts[collection]);
        const command = 'restore';
        session.record({ ...operation, action: 'read', command, collection, keys, documents });
      }
    }
  }

  /** @param {RecordingSession} session */
  compareMembers(session) {
    return this.#runCommand(session, 'compare', 'compare-members');
  }

  async deleteBackups() {
    for (const { directory } of this.#backups.splice(0)) await rm(directory, { recursive: true });
  }
}
