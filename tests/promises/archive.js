// The archiver that runs during the faults, and the point-in-time restores after them.
import { mkdtempSync } from 'node:fs';
import { readdir, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { parseTimes } from '../harness/log_retention.js';
import { runProcess, startProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { databaseName, formatClusterTime } from './history.js';
import { extractVersion } from './session.js';

/** @typedef {import('./session.js').RecordingSession} RecordingSession */

export const findArchiveEndCommand = 'find archive end';
const restoredCollections = ['permanent', 'churn', 'unique', 'recreated', 'bulky'];

/**
 * Restores one collection of a backup beside the live one, and returns its documents.
 * @param {import('mongodb').MongoClient} client
 * @param {string[]} clusterArguments
 * @param {string} directory
 * @param {string} collection
 */
export async function readBackup(client, clusterArguments, directory, collection) {
  const restored = client.db(databaseName).collection(`restored_${collection}`);
  await runProcess(waybillBinary, [
    ...['restore', '--input', directory, ...clusterArguments],
    ...['--collection', `${databaseName}.${collection}`, '--as', restored.namespace],
  ]);
  const documents = (await restored.find().toArray()).map(extractVersion);
  await restored.drop();
  return documents;
}

export class Archive {
  #directory = mkdtempSync(path.join(os.tmpdir(), 'waybill-archive-'));
  #changes = path.join(this.#directory, 'changes');
  /** @type {ReturnType<typeof startProcess> | undefined} */
  #archiver;
  /** The time that every replica set's files are known to reach. */
  #endTime = '';
  /** @type {import('../harness/log_retention.js').ArchiveGap[]} */
  #gaps = [];

  /**
   * @param {string[]} clusterArguments `--directory D` or `--settings FILE`.
   * @param {import('../harness/log_retention.js').LogRetention} [logs]
   */
  constructor(clusterArguments, logs) {
    this.logs = logs;
    this.clusterArguments = clusterArguments;
  }

  async #killArchiver() {
    this.#archiver?.child.kill('SIGKILL');
    return this.#archiver?.result;
  }

  /**
   * Throws if the previous archiver has exited by itself.
   * @param {RecordingSession} session Records its gaps.
   */
  async restartArchiver(session) {
    const result = await this.#killArchiver();
    if (typeof result?.exitCode === 'number') {
      throw new Error(`waybill archive exited with code ${result.exitCode}: ${result.stderr}`);
    }
    const argumentList = ['archive', '--output', this.#changes, ...this.clusterArguments];
    this.#archiver = startProcess(waybillBinary, argumentList);
    this.logs?.watchArchiver(this.#archiver.child, (gap) => {
      this.#gaps.push(gap);
      const request = { action: 'archive gap', command: 'archive', collection: '', keys: [] };
      session.run(request, async () => ({ output: gap.line, isTrimmed: gap.isTrimmed }));
    });
  }

  waitUntilBegun() {
    return waitUntil('the archive has a file', async () => {
      const names = await readdir(this.#changes, { recursive: true }).catch(() => []);
      return names.some((name) => name.includes(path.sep));
    });
  }

  /**
   * Only a gap that the archiver has logged, and that the log files justified, excuses a failure.
   * @param {string} output Of a failed roll-forward.
   */
  #describeRefusal(output) {
    const [message = '', replicaSet] = /(\w+)-\w+ has a gap: it lacks .*/.exec(output) ?? [];
    const [time] = parseTimes(message);
    const isTrimmed = this.#gaps.some(
      (gap) =>
        gap.isTrimmed &&
        gap.replicaSet === replicaSet &&
        gap.startTime <= time &&
        time < gap.endTime,
    );
    return { outcome: /** @type {const} */ ('refused'), output, isTrimmed };
  }

  /**
   * Rolls a backup forward, restores it and records its documents.
   * @param {RecordingSession} session
   * @param {string} backupDirectory
   * @param {string} before A time from formatClusterTime().
   */
  async recordCut(session, backupDirectory, before) {
    const output = path.join(this.#directory, 'cut');
    const request = { action: 'roll forward', command: 'roll-forward', collection: '', keys: [] };
    const command = ['roll-forward', '--input', backupDirectory, '--archive', this.#changes];
    await waitUntil(`the archive reaches ${before}`, async () => {
      if (this.#endTime > before) return true;
      const { exitCode, stdout, stderr } = await startProcess(waybillBinary, command).result;
      // Finding the end reads all of the config service's changes, so it fails at a gap in them.
      if (exitCode !== 0) {
        const refusal = this.#describeRefusal(stderr);
        await session.run({ ...request, command: findArchiveEndCommand }, async () => refusal);
        return true;
      }
      const [, t, i] = /ends at .*\((\d+):(\d+)\)/.exec(stdout) ?? [];
      if (t) this.#endTime = formatClusterTime({ t: Number(t), i: Number(i) });
    });
    await rm(output, { recursive: true, force: true });
    await session.run(request, async (client) => {
      const argumentList = [...command, '--before', before, '--output', output];
      const { exitCode, stderr } = await startProcess(waybillBinary, argumentList).result;
      if (exitCode !== 0) return this.#describeRefusal(stderr);
      const listing = await runProcess(waybillBinary, [
        'restore',
        '--input',
        output,
        '--verify-only',
      ]);
      const entries = restoredCollections.map(async (name) => {
        const exists = listing.includes(`${databaseName}.${name}`);
        return [name, exists ? await readBackup(client, this.clusterArguments, output, name) : []];
      });
      return { cut: { before, collections: Object.fromEntries(await Promise.all(entries)) } };
    });
  }

  async close() {
    await this.#killArchiver();
    if (!process.env.WAYBILL_KEEP_DATA) await rm(this.#directory, { recursive: true });
  }
}
