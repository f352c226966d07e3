// Members on small file systems. Mounting them needs root.
import { closeSync, openSync, rmSync, writeSync } from 'node:fs';
import { cp } from 'node:fs/promises';
import path from 'node:path';
import { runProcess } from './process.js';

export const canMount = process.getuid?.() === 0;

/**
 * Restarts the cluster with a file system of `sizeMib` under each of `members`.
 * @param {import('./cluster.js').Cluster} cluster
 * @param {{data_directory: string}[]} members
 * @returns {Promise<() => Promise<void>>} stops the cluster and unmounts the file systems
 */
export async function mountSmallDisks(cluster, members, sizeMib = 256) {
  await cluster.runCommand('stop');
  for (const { data_directory: directory } of members) {
    await cp(directory, `${directory}.copy`, { recursive: true });
    await runProcess('mount', [
      '-t',
      'tmpfs',
      '-o',
      `size=${sizeMib}m,mode=700`,
      'tmpfs',
      directory,
    ]);
    await cp(`${directory}.copy`, directory, { recursive: true });
  }
  await cluster.start();
  return async () => {
    await cluster.runCommand('stop');
    for (const member of members) await runProcess('umount', [member.data_directory]);
  };
}

/** Another program's files, which take every free byte of the members' disks. */
export class DiskFiller {
  /** @param {{data_directory: string}[]} members */
  constructor(members) {
    this.paths = members.map((member) => path.join(member.data_directory, 'filler'));
    this.descriptors = this.paths.map((filePath) => openSync(filePath, 'a'));
    this.zeros = Buffer.alloc(1 << 20);
    this.fillDisks();
    // Like a runaway log, it also takes what the members free later.
    this.timer = setInterval(() => this.fillDisks(), 200);
  }

  fillDisks() {
    for (const descriptor of this.descriptors) {
      try {
        for (;;) writeSync(descriptor, this.zeros);
      } catch (error) {
        if (/** @type {NodeJS.ErrnoException} */ (error).code !== 'ENOSPC') throw error;
      }
    }
  }

  stopGrowing() {
    clearInterval(this.timer);
  }

  removeFiles() {
    this.stopGrowing();
    for (const descriptor of this.descriptors.splice(0)) closeSync(descriptor);
    for (const filePath of this.paths) rmSync(filePath, { force: true });
  }
}
