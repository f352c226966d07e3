import { setTimeout as sleep } from 'node:timers/promises';
import { readCompactionCpuMs, readCpuMs, readThreads } from './measurement.js';

const maxIdleCpusPerProcess = 0.03;
const idleTimeoutMs = 300_000;

/**
 * Waits for two consecutive seconds in which `pids` are idle, and returns the CPUs that they used in
 * the cheaper one. Followers build indexes and compact for a long time after an import.
 * @param {number[]} pids
 */
async function measureIdleShare(pids) {
  const deadlineMs = performance.now() + idleTimeoutMs;
  const sumCpuMs = () => readThreads(pids).reduce((sum, { cpuMs }) => sum + cpuMs, 0);
  const isIdle = (/** @type {number} */ share) =>
    share >= 0 && share <= maxIdleCpusPerProcess * pids.length;
  let lastShare = Infinity;
  while (performance.now() < deadlineMs) {
    const [startCpuMs, startMs] = [sumCpuMs(), performance.now()];
    await sleep(1000);
    const share = (sumCpuMs() - startCpuMs) / (performance.now() - startMs);
    if (isIdle(share) && isIdle(lastShare)) return Math.min(share, lastShare);
    lastShare = share;
  }
  throw new Error(`the servers still use ${lastShare} CPUs after ${idleTimeoutMs} ms`);
}

/**
 * Returns functions that measure the CPU time of `pids` during a job, less their idle usage.
 * `measureShortJob` is more precise, but misses the threads that end during the job.
 * @param {number[]} pids
 */
export async function makeCpuMeter(pids) {
  const idleShare = await measureIdleShare(pids);
  return {
    async measureJob(/** @type {() => Promise<unknown>} */ runJob) {
      const readJobCpuMs = () => readCpuMs(pids) - readCompactionCpuMs(pids);
      const [startCpuMs, startMs] = [readJobCpuMs(), performance.now()];
      await runJob();
      return readJobCpuMs() - startCpuMs - idleShare * (performance.now() - startMs);
    },
    async measureShortJob(/** @type {() => Promise<unknown>} */ runJob) {
      const startMs = performance.now();
      const startTimes = new Map(readThreads(pids).map(({ path, cpuMs }) => [path, cpuMs]));
      await runJob();
      let cpuMs = -idleShare * (performance.now() - startMs);
      for (const thread of readThreads(pids)) {
        cpuMs += thread.cpuMs - (startTimes.get(thread.path) ?? 0);
      }
      return cpuMs;
    },
  };
}
