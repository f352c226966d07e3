// What a member has consumed, read from /proc and from its metrics.
import { readFileSync } from 'node:fs';
import { readdir, stat } from 'node:fs/promises';
import path from 'node:path';
import { readCpuMs, readStolenCpuMs, readThreads } from '../measurement.js';

/** @typedef {import('../../tests/harness/cluster.js').NodeStatus} NodeStatus */

/**
 * Returns counters that only increase.
 * @param {import('../../tests/harness/cluster.js').Cluster} cluster
 * @param {NodeStatus} member
 */
export async function readCounters(cluster, member) {
  const threads = readThreads([member.pid]);
  const sumCpuMs = (/** @type {(thread: (typeof threads)[0]) => boolean} */ predicate) =>
    threads.filter(predicate).reduce((sum, { cpuMs }) => sum + cpuMs, 0);
  const io = readFileSync(`/proc/${member.pid}/io`, 'utf8');
  const getIoField = (/** @type {string} */ name) =>
    Number(new RegExp(`^${name}: (\\d+)`, 'm').exec(io)?.[1]);
  const sumMetric = (/** @type {string} */ name) => cluster.sumMetric([member], `waybill_${name}`);
  return {
    timeMs: performance.now(),
    cpuMs: readCpuMs([member.pid]),
    stolenCpuMs: readStolenCpuMs(),
    loopCpuMs: sumCpuMs((thread) => thread.path.endsWith(`/task/${member.pid}`)),
    readCpuMs: sumCpuMs(({ name }) => name === 'read'),
    writeBackCpuMs: sumCpuMs(({ name }) => name === 'storage'),
    maintenanceCpuMs: sumCpuMs(({ name }) => name === 'maintenance'),
    compactionCpuMs: sumCpuMs(({ name }) => name.startsWith('rocksdb:')),
    readBytes: getIoField('read_bytes'),
    writtenBytes: getIoField('write_bytes'),
    engineReadCount: await sumMetric('storage_reads_total{source="engine"}'),
    threadReadCount: await sumMetric('storage_reads_total{source="background"}'),
    logSyncCount: await sumMetric('log_sync_seconds_count'),
    scannedBytes: await sumMetric('statistics_scanned_bytes_total'),
  };
}

/**
 * Returns the allocated bytes of the member's store by inode, which counts hard links once.
 * @param {NodeStatus} member
 */
export async function listStoreFiles(member) {
  const directory = path.join(member.data_directory, 'store');
  /** @type {Map<number, {name: string, bytes: number}>} */
  const files = new Map();
  // Files and directories may vanish during the listing.
  for (const name of await readdir(directory, { recursive: true }).catch(() => [])) {
    const status = await stat(path.join(directory, name)).catch(() => null);
    if (status && name !== 'ballast') files.set(status.ino, { name, bytes: 512 * status.blocks });
  }
  return [...files.values()];
}
