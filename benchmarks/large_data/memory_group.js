// A control group (v1 or v2) that limits a process's memory, page cache included. Requires root.
import { existsSync } from 'node:fs';
import { mkdir, rmdir, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { waitUntil } from '../../tests/harness/process.js';

const version1Root = '/sys/fs/cgroup/memory';
const isVersion1 = existsSync(path.join(version1Root, 'memory.limit_in_bytes'));

export class MemoryGroup {
  /** @param {string} name */
  constructor(name) {
    this.directory = path.join(isVersion1 ? version1Root : '/sys/fs/cgroup', name);
  }

  /** @param {number} limitBytes */
  async create(limitBytes) {
    await mkdir(this.directory, { recursive: true });
    const file = isVersion1 ? 'memory.limit_in_bytes' : 'memory.max';
    await writeFile(path.join(this.directory, file), String(limitBytes));
    return this;
  }

  /**
   * Returns the command line that runs `command` in the group.
   * @param {string[]} command
   */
  wrapCommand(command) {
    return ['sh', '-c', 'echo $$ >"$0/cgroup.procs" && exec "$@"', this.directory, ...command];
  }

  /** Waits until the group's processes have exited. */
  remove() {
    const tryRemoval = () =>
      rmdir(this.directory).then(
        () => true,
        () => false,
      );
    return waitUntil(`${this.directory} is empty`, tryRemoval);
  }
}
