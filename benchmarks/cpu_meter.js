import { setTimeout as sleep } from 'node:timers/promises';
import { readCompactionCpuMs, readCpuMs, readThreads } from './measurement.js';

/**
 * Returns functions that measure the CPU time of `pids` during a job, less their idle usage.
 * `measureShortJob` is more precise, but misses the threads that end during the job.
 * @param {number[]} pids
 */
export async function makeCpuMeter(pids) {
  await sleep(2000);
  const [idleStartCpuMs, idleStartMs] = [readCpuMs(pids), performance.now()];
  await sleep(3000);
  const idleShare = (readCpuMs(pids) - idleStartCpuMs) / (performance.now() - idleStartMs);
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
