// One shard and its routers on a directory that outlives the benchmark, with limited members.
import { spawn } from 'node:child_process';
import { existsSync } from 'node:fs';
import {
  cp,
  mkdir,
  open,
  readFile,
  readdir,
  realpath,
  rm,
  statfs,
  symlink,
  writeFile,
} from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { Cluster } from '../../tests/harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../../tests/harness/process.js';
import { MemoryGroup } from './memory_group.js';

/** @typedef {import('../../tests/harness/cluster.js').NodeStatus} NodeStatus */

const tmpfsMagic = 0x01021994;
const memberNames = ['shard0-0', 'shard0-1', 'shard0-2'];
/** In log entries: less than a second of writes. */
const maxCaughtUpLag = 1000;
export const longTimeoutMs = 3_600_000;

/**
 * @typedef {object} LargeShardOptions
 * @property {string} directory
 * @property {string} [binary]
 * @property {number} basePort
 * @property {number} memoryBytes The limit of each member whose files are not on tmpfs.
 * @property {string[]} memberDirectories Replace the data directories of the first members.
 * @property {number} memberCount With 2, the third member stays stopped.
 * @property {number} [routerCount] 1 by default.
 * @property {Record<string, string | number>} settings
 * @property {NodeJS.ProcessEnv} [memberEnvironment]
 */

export class LargeShard extends Cluster {
  /** @type {Map<string, MemoryGroup>} */
  #groups = new Map();

  /** @param {LargeShardOptions} shardOptions */
  constructor(shardOptions) {
    const { routerCount = 1, settings, binary } = shardOptions;
    super({ shards: 1, routers: routerCount, settings, binary });
    this.shardOptions = shardOptions;
    this.directory = shardOptions.directory;
    this.basePort = shardOptions.basePort;
  }

  /** Starts the cluster on its existing data, if any. The first member becomes the primary. */
  async create() {
    const layoutPath = path.join(this.directory, 'cluster.toml');
    if (existsSync(layoutPath)) {
      // It would keep the settings of an earlier run.
      const layout = await readFile(layoutPath, 'utf8');
      await writeFile(layoutPath, layout.replace(/^\[settings\][^[]*/m, '[settings]\n'));
    }
    await this.start();
    for (const name of memberNames.toReversed()) await this.runCommand('stop-node', name);
    for (const [index, name] of memberNames.entries()) {
      const directory = await this.#moveDataDirectory(name, index);
      if ((await statfs(directory)).type !== tmpfsMagic) {
        const group = new MemoryGroup(`waybill-${this.basePort}-${name}`);
        this.#groups.set(name, await group.create(this.shardOptions.memoryBytes));
        await evictFromPageCache(directory);
      }
      if (index < this.shardOptions.memberCount) await this.startMember(name);
    }
    await this.waitForMembers();
    await this.electFirstMember();
    return this;
  }

  /**
   * Returns the member's data directory without symbolic links.
   * @param {string} name
   * @param {number} index
   */
  async #moveDataDirectory(name, index) {
    const link = path.join(this.directory, name);
    const target = this.shardOptions.memberDirectories[index];
    if (target && !existsSync(target)) {
      await mkdir(path.dirname(target), { recursive: true });
      await cp(link, target, { recursive: true });
      await rm(link, { recursive: true });
      await symlink(path.resolve(target), link);
    }
    return realpath(link);
  }

  /**
   * Starts the member as on a machine of its own, where it chooses its `cache_bytes` itself.
   * @param {string} name
   */
  async startMember(name) {
    const { memoryBytes, settings, memberEnvironment } = this.shardOptions;
    const group = this.#groups.get(name);
    const settingsPath = path.join(this.directory, 'run', `${name}.toml`);
    if (!group || !settings.cache_bytes) {
      // A member on tmpfs has no limit to derive it from, and little use for a cache.
      const line = group ? '' : `cache_bytes = ${memoryBytes / 4}`;
      const text = await readFile(settingsPath, 'utf8');
      await writeFile(settingsPath, `${text.replace(/^cache_bytes = .*$/m, '')}\n${line}\n`);
    }
    const command = [this.options.binary ?? waybillBinary, 'shard', '--settings', settingsPath];
    const [program, ...argumentList] = group?.wrapCommand(command) ?? command;
    const log = await open(path.join(this.directory, 'logs', `${name}.log`), 'a');
    const env = { ...process.env, ...memberEnvironment };
    spawn(program, argumentList, { env, stdio: ['ignore', log.fd, log.fd] }).unref();
    await log.close();
  }

  waitForMembers() {
    const isServing = (/** @type {NodeStatus} */ { state }) =>
      state === 'primary' || state === 'follower';
    const areServing = async () =>
      (await this.getMembers('shard0')).slice(0, this.shardOptions.memberCount).every(isServing);
    return waitUntil('every member is a primary or a follower', areServing, longTimeoutMs);
  }

  async electFirstMember() {
    while ((await this.waitForPrimary('shard0')).name !== memberNames[0]) {
      await this.stepDownPrimary('shard0');
    }
  }

  async eraseLastMember() {
    await this.runCommand('stop-node', memberNames[2]);
    const directory = await realpath(path.join(this.directory, memberNames[2]));
    for (const name of await readdir(directory)) {
      await rm(path.join(directory, name), { recursive: true });
    }
  }

  async rebuildLastMember() {
    await this.startMember(memberNames[2]);
    const hasCaughtUp = async () => {
      await sleep(1000);
      const [first, , last] = await this.getMembers('shard0');
      const lag = Number(first.applied_index) - Number(last.applied_index);
      return last.state === 'follower' && lag < maxCaughtUpLag;
    };
    await waitUntil(`${memberNames[2]} has caught up`, hasCaughtUp, longTimeoutMs);
  }

  async countDocuments() {
    return (await this.connect()).db('ravelo').collection('shipments').estimatedDocumentCount();
  }

  /** Keeps the data. */
  async destroyNodes() {
    await this.runCommand('stop');
    for (const group of this.#groups.values()) await group.remove();
    if (this.shardOptions.memberCount < memberNames.length) await this.eraseLastMember();
  }
}

/**
 * Pages that were read outside a control group would not count toward its limit.
 * @param {string} directory
 */
async function evictFromPageCache(directory) {
  for (const entry of await readdir(directory, { recursive: true, withFileTypes: true })) {
    if (!entry.isFile()) continue;
    const file = path.join(entry.parentPath, entry.name);
    await runProcess('dd', [`if=${file}`, 'iflag=nocache', 'count=0']);
  }
}
