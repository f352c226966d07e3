// A control group (v1 or v2) that limits a process's CPU time. Requires root.
import { existsSync } from 'node:fs';
import { mkdir, rmdir, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { waitUntil } from '../../tests/harness/process.js';

const version1Root = '/sys/fs/cgroup/cpu';
const isVersion1 = existsSync(path.join(version1Root, 'cpu.cfs_quota_us'));
const periodUs = 10_000;

export class CpuQuota {
  /** @param {number} pid */
  constructor(pid) {
    this.pid = pid;
    this.directory = path.join(isVersion1 ? version1Root : '/sys/fs/cgroup', `waybill-cpu-${pid}`);
  }

  async create() {
    await mkdir(this.directory);
    if (isVersion1) await this.#writeSetting('cpu.cfs_period_us', periodUs);
    await this.#writeSetting('cgroup.procs', this.pid);
    return this;
  }

  /** @param {number} coreCount At least 0.1. Infinity removes the limit. */
  setLimit(coreCount) {
    const quotaUs = Math.round(Math.min(coreCount, 1000) * periodUs);
    return isVersion1
      ? this.#writeSetting('cpu.cfs_quota_us', quotaUs)
      : this.#writeSetting('cpu.max', `${quotaUs} ${periodUs}`);
  }

  /** Waits until the process has exited. */
  remove() {
    const tryRemoval = () =>
      rmdir(this.directory).then(
        () => true,
        () => false,
      );
    return waitUntil(`${this.directory} is empty`, tryRemoval);
  }

  /**
   * @param {string} name
   * @param {string | number} value
   */
  #writeSetting(name, value) {
    return writeFile(path.join(this.directory, name), String(value));
  }
}
