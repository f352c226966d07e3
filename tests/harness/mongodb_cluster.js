// A MongoDB sharded cluster: the reference for behavior and the peer in benchmarks.
import { mkdir, rm } from 'node:fs/promises';
import path from 'node:path';
import { MongoClient } from 'mongodb';
import { TemporaryCluster, startCluster } from './cluster.js';
import { getPeerProgram, killProcesses, startProcess, waitUntil } from './process.js';

/**
 * @typedef {object} MongodbOptions
 * @property {number} [members] Members per replica set.
 * @property {number} [cacheGibibytes] WiredTiger cache of each shard member.
 * @property {boolean} [testCommands] Enables fail points.
 */

/**
 * @param {number} port
 * @param {import('mongodb').Document} command
 */
async function runAdminCommand(port, command) {
  const client = new MongoClient(`mongodb://127.0.0.1:${port}/`, {
    directConnection: true,
    serverSelectionTimeoutMS: 120_000,
  });
  try {
    return await client.db('admin').command(command);
  } finally {
    await client.close();
  }
}

export class MongodbCluster extends TemporaryCluster {
  /** @type {number[]} */
  #pids = [];
  /** @type {(() => void)[]} Each starts one node. */
  #starters = [];

  /** @param {import('./cluster.js').ClusterOptions & MongodbOptions} options */
  constructor(options) {
    super(options);
    this.mongodbOptions = { members: 1, cacheGibibytes: 0.5, testCommands: false, ...options };
  }

  /**
   * @param {string} program
   * @param {number} port
   * @param {(string | number)[]} argumentList
   */
  #startNode(program, port, argumentList) {
    const commonArguments = [
      ...['--port', port, '--bind_ip', '127.0.0.1', '--nounixsocket', '--quiet'],
      ...['--logpath', path.join(this.directory, `${port}.log`), '--slowms', 10_000],
      // On loopback, compression only costs CPU time.
      '--networkMessageCompressors=disabled',
      '--setParameter=diagnosticDataCollectionEnabled=false',
      `--setParameter=enableTestCommands=${Number(this.mongodbOptions.testCommands)}`,
    ];
    const startNode = () => {
      const { child } = startProcess(
        getPeerProgram('mongodb', program),
        [...commonArguments, ...argumentList],
        { cpus: this.options.cpus },
      );
      if (child.pid) this.#pids.push(child.pid);
    };
    this.#starters.push(startNode);
    startNode();
  }

  /**
   * Starts replica set `name` on the ports from `firstPort`; returns its connection string.
   * @param {string} name
   * @param {number} firstPort
   */
  async #startReplicaSet(name, firstPort) {
    const isConfig = name === 'config';
    const { members, cacheGibibytes } = this.mongodbOptions;
    const ports = Array.from({ length: members }, (_, index) => firstPort + index);
    for (const port of ports) {
      const dataDirectory = path.join(this.directory, String(port));
      await mkdir(dataDirectory);
      this.#startNode('mongod', port, [
        isConfig ? '--configsvr' : '--shardsvr',
        ...['--replSet', name, '--dbpath', dataDirectory, '--oplogSize', 512],
        ...['--wiredTigerCacheSizeGB', isConfig ? 0.25 : cacheGibibytes],
        // Lets a range move back to its donor at once, and keeps less history in the cache.
        '--setParameter=orphanCleanupDelaySecs=0',
        '--setParameter=minSnapshotHistoryWindowInSeconds=5',
      ]);
    }
    await Promise.all(ports.map((port) => runAdminCommand(port, { ping: 1 })));
    const hosts = ports.map((port) => `127.0.0.1:${port}`);
    await runAdminCommand(firstPort, {
      replSetInitiate: {
        _id: name,
        configsvr: isConfig,
        members: hosts.map((host, index) => ({ _id: index, host })),
        settings: { electionTimeoutMillis: 5000 },
      },
    });
    await waitUntil(
      `${name} has a primary`,
      async () => (await runAdminCommand(firstPort, { hello: 1 })).primary,
    );
    return `${name}/${hosts}`;
  }

  async start() {
    const { shards, routers } = this.options;
    const names = ['config', ...Array.from({ length: shards }, (_, index) => `shard${index}`)];
    const [configSet, ...shardSets] = await Promise.all(
      names.map((name, index) => this.#startReplicaSet(name, this.basePort + routers + 3 * index)),
    );
    const ports = Array.from({ length: routers }, (_, index) => this.basePort + index);
    for (const port of ports) this.#startNode('mongos', port, ['--configdb', configSet]);
    await Promise.all(ports.map((port) => runAdminCommand(port, { ping: 1 })));
    for (const shardSet of shardSets) await runAdminCommand(ports[0], { addShard: shardSet });
    this.uri = `mongodb://${ports.map((port) => `127.0.0.1:${port}`)}/`;
  }

  /** Kills every node and starts it again on its data. */
  async restart() {
    await killProcesses(this.#pids.splice(0));
    for (const startNode of this.#starters) startNode();
    await this.runOnShardMembers({ ping: 1 });
    await runAdminCommand(this.basePort, { ping: 1 });
  }

  /** @param {import('mongodb').Document} command For the admin database. */
  async runOnShardMembers(command) {
    const { shards, routers } = this.options;
    const ports = Array.from({ length: 3 * shards }, (_, index) => index)
      .filter((index) => index % 3 < this.mongodbOptions.members)
      .map((index) => this.basePort + routers + 3 + index);
    await Promise.all(ports.map((port) => runAdminCommand(port, command)));
  }

  /**
   * Returns the members of a shard, as replSetGetStatus describes them, and their term.
   * @param {string} shard
   */
  #getShardStatus(shard) {
    const setIndex = 1 + Number(shard.replace('shard', ''));
    const port = this.basePort + this.options.routers + 3 * setIndex;
    return runAdminCommand(port, { replSetGetStatus: 1 });
  }

  /** @param {string} shard */
  async stepDownPrimary(shard) {
    const primary = await waitUntil(`${shard} has a primary`, async () =>
      (await this.#getShardStatus(shard)).members.find(
        (/** @type {{stateStr: string}} */ member) => member.stateStr === 'PRIMARY',
      ),
    );
    const command = { replSetStepDown: 5, secondaryCatchUpPeriodSecs: 4 };
    await runAdminCommand(Number(primary.name.split(':')[1]), command);
  }

  /** Returns a count that rises with each election in a shard. */
  async countElections() {
    let termSum = 0;
    for (let index = 0; index < this.options.shards; index++) {
      termSum += Number((await this.#getShardStatus(`shard${index}`)).term);
    }
    return termSum;
  }

  async getPids() {
    return this.#pids;
  }

  /** The routers start last. */
  async getRouterPids() {
    return this.#pids.slice(-this.options.routers);
  }

  async destroyNodes() {
    await killProcesses(this.#pids);
    await rm(this.directory, { recursive: true, force: true });
  }
}

/**
 * Starts Waybill, or MongoDB if WAYBILL_TEST_SERVER=mongodb. For tests that use only the client
 * protocol, so that their expectations can be checked against the reference.
 * @param {import('./cluster.js').ClusterOptions} [options]
 * @returns {Promise<TemporaryCluster>}
 */
export function startCompatibleCluster(options = {}) {
  if (process.env.WAYBILL_TEST_SERVER !== 'mongodb') return startCluster(options);
  return new MongodbCluster({ ...options, members: 3, testCommands: true }).create();
}
