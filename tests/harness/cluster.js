// A Waybill cluster of real processes, managed through `waybill cluster`.
import { existsSync, readFileSync } from 'node:fs';
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { MongoClient } from 'mongodb';
import { reservePorts } from './ports.js';
import { killProcesses, runProcess, waitUntil, waybillBinary } from './process.js';

/**
 * @typedef {object} NodeStatus One element of `nodes` in `waybill cluster status --json`.
 * @property {string} name
 * @property {'router' | 'shard' | 'config' | 'spare'} role
 * @property {string} [shard]
 * @property {string} state
 * @property {number} pid
 * @property {number} port
 * @property {number} metrics_port
 * @property {string} data_directory
 * @property {number} [term]
 * @property {number} [applied_index]
 */

/**
 * @typedef {object} ClusterOptions
 * @property {number} [shards]
 * @property {number} [routers]
 * @property {Record<string, string | number | boolean>} [settings] Passed with --set.
 * @property {string[]} [extraArguments] Passed to `waybill cluster start`.
 * @property {boolean} [isSecure] Generates credentials. Every URI then uses TLS and logs in as root.
 * @property {string[]} [resourceLimits] Options of prlimit, which apply to every node.
 * @property {string} [binary]
 * @property {NodeJS.ProcessEnv} [environment] Added to the environment of every node.
 * @property {string} [cpus] A taskset CPU list for every node.
 */

/** A temporary directory, reserved ports and driver clients, all released by destroy(). */
export class TemporaryCluster {
  directory = '';
  basePort = 0;
  /** Lists every router. */
  uri = '';
  /** @type {MongoClient[]} */
  #clients = [];
  #releasePorts = () => {};

  /** @param {ClusterOptions} options */
  constructor(options) {
    this.options = { shards: 2, routers: 2, settings: {}, extraArguments: [], ...options };
  }

  /**
   * Creates the directory, and takes over the reserved ports.
   * @param {{basePort: number, release: () => void}} ports
   */
  async allocateResources({ basePort, release }) {
    this.basePort = basePort;
    this.#releasePorts = release;
    this.directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-'));
  }

  /** Allocates the directory and the ports, and starts the nodes. */
  async create() {
    const { shards, routers } = this.options;
    // Three ports per node, and spare ports for a shard that a test adds.
    await this.allocateResources(await reservePorts(3 * (routers + 3 * shards + 6)));
    try {
      await this.start();
    } catch (error) {
      await this.destroy();
      throw error;
    }
    return this;
  }

  async start() {}
  async destroyNodes() {}

  /** @param {number} routerIndex */
  getRouterUri(routerIndex) {
    return `mongodb://127.0.0.1:${this.basePort + routerIndex}/`;
  }

  /**
   * Connects the official driver to every router, or only to the router with index `router`.
   * @param {import('mongodb').MongoClientOptions & {router?: number}} [options]
   */
  async connect({ router, ...options } = {}) {
    const uri = router === undefined ? this.uri : this.getRouterUri(router);
    const client = new MongoClient(uri, options);
    this.#clients.push(client);
    return client.connect();
  }

  /** Closes the clients, stops the nodes and deletes their data. */
  async destroy() {
    await Promise.allSettled(this.#clients.map((client) => client.close()));
    try {
      await this.destroyNodes();
    } finally {
      this.#releasePorts();
    }
  }
}

export class Cluster extends TemporaryCluster {
  /**
   * Runs `waybill cluster <subcommand> --directory D ...` and returns its standard output.
   * @param {string} subcommand
   * @param {(string | number)[]} argumentList
   */
  runCommand(subcommand, ...argumentList) {
    const { binary = waybillBinary, cpus, resourceLimits, environment: env } = this.options;
    const command = ['cluster', subcommand, '--directory', this.directory, ...argumentList];
    if (resourceLimits)
      return runProcess('prlimit', [...resourceLimits, binary, ...command], { cpus, env });
    return runProcess(binary, command, { cpus, env });
  }

  /** @param {string} [name] A file of the credentials directory. */
  getCredentialsPath(name = '') {
    return path.join(this.directory, 'credentials', name);
  }

  /** @param {string} uri */
  #addLogin(uri) {
    if (!this.options.isSecure) return uri;
    const hosts = uri.split('/')[2];
    const password = readFileSync(this.getCredentialsPath('root-password'), 'utf8').trim();
    const authorityFile = this.getCredentialsPath('authority.pem');
    return `mongodb://root:${password}@${hosts}/?tls=true&tlsCAFile=${authorityFile}`;
  }

  /** @param {number} routerIndex */
  getRouterUri(routerIndex) {
    return this.#addLogin(super.getRouterUri(routerIndex));
  }

  /** Starts the cluster, or restarts it on its existing data. */
  async start() {
    const { shards, routers, extraArguments, isSecure, binary = waybillBinary } = this.options;
    const settings = { ...this.options.settings };
    if (isSecure && !existsSync(this.getCredentialsPath())) {
      await runProcess(binary, ['generate-credentials', '--directory', this.getCredentialsPath()]);
      settings.credentials_directory = this.getCredentialsPath();
    }
    const output = await this.runCommand(
      'start',
      ...['--shards', shards, '--routers', routers, '--base-port', this.basePort],
      ...Object.entries(settings).flatMap(([name, value]) => ['--set', `${name}=${value}`]),
      ...extraArguments,
    );
    this.uri = this.#addLogin(output.slice(output.lastIndexOf('mongodb://')).trim());
  }

  /** With WAYBILL_KEEP_DATA set, keeps the data and the logs and prints their directory. */
  async destroyNodes() {
    if (process.env.WAYBILL_KEEP_DATA) {
      await this.runCommand('stop');
      console.error(`kept cluster directory ${this.directory}`);
      return;
    }
    await this.runCommand('destroy', '--yes').catch((error) => console.error(error.message));
    await rm(this.directory, { recursive: true, force: true });
  }

  /** @returns {Promise<NodeStatus[]>} */
  async getNodes() {
    return JSON.parse(await this.runCommand('status', '--json')).nodes;
  }

  async getPids() {
    return (await this.getNodes()).map((node) => node.pid).filter((pid) => pid > 0);
  }

  async getRouterPids() {
    return (await this.getNodes()).filter((node) => node.role === 'router').map((node) => node.pid);
  }

  /** @param {number} routerIndex */
  async getRouter(routerIndex) {
    return (await this.getNodes()).filter((node) => node.role === 'router')[routerIndex];
  }

  /** @param {string} replicaSet A shard's name, or "config". */
  async getMembers(replicaSet) {
    return (await this.getNodes()).filter((node) =>
      replicaSet === 'config' ? node.role === 'config' : node.shard === replicaSet,
    );
  }

  /** @param {string} replicaSet A shard's name, or "config". */
  waitForPrimary(replicaSet) {
    return waitUntil(`${replicaSet} has a primary`, async () =>
      (await this.getMembers(replicaSet)).find((node) => node.state === 'primary'),
    );
  }

  waitUntilHealthy() {
    const healthyStates = ['primary', 'follower', 'running'];
    return waitUntil('every node is a primary, a follower or a running router', async () =>
      (await this.getNodes()).every((node) => healthyStates.includes(node.state)),
    );
  }

  /** @param {string} replicaSet A shard's name, or "config". */
  async stepDownPrimary(replicaSet) {
    await this.runCommand('step-down', replicaSet);
  }

  /** @param {NodeStatus} member Becomes primary after as many step-downs as that takes. */
  makePrimary({ name, role, shard }) {
    const replicaSet = role === 'config' ? role : String(shard);
    return waitUntil(`${name} is primary`, async () => {
      if ((await this.waitForPrimary(replicaSet)).name === name) return true;
      await this.stepDownPrimary(replicaSet);
      return false;
    });
  }

  /** Returns how many elections the running members have won. */
  async countElections() {
    const members = (await this.getNodes()).filter((node) => node.role !== 'router');
    return this.sumMetric(members, 'waybill_elections_total');
  }

  /** @param {NodeStatus[]} nodes */
  killNodes(...nodes) {
    return killProcesses(nodes.map((node) => node.pid));
  }

  /** @param {NodeStatus} node */
  startNode(node) {
    return this.runCommand('start-node', node.name);
  }

  /**
   * @param {NodeStatus} node
   * @param {NodeJS.ProcessEnv} env Replaces the cluster's `environment` option.
   */
  startNodeWithEnvironment({ name }, env) {
    const command = ['cluster', 'start-node', '--directory', this.directory, name];
    return runProcess(waybillBinary, command, { env });
  }

  /** @param {NodeStatus} member */
  async getMarkerPath({ name }) {
    const { cluster_id: clusterId } = JSON.parse(await this.runCommand('status', '--json'));
    const root = this.options.settings.marker_directory ?? `/dev/shm/waybill-${os.userInfo().uid}`;
    return path.join(String(root), clusterId, name);
  }

  /**
   * Deletes the restart markers of stopped members, as a reboot of their hosts does.
   * @param {NodeStatus[]} members
   */
  async removeMarkers(...members) {
    for (const member of members) await rm(await this.getMarkerPath(member), { force: true });
  }

  /** @param {NodeStatus} node */
  pauseNode(node) {
    process.kill(node.pid, 'SIGSTOP');
  }

  /** @param {NodeStatus} node */
  resumeNode(node) {
    process.kill(node.pid, 'SIGCONT');
  }

  /**
   * Returns the sum over `nodes` of the series that start with `series`, a name with optional labels.
   * @param {NodeStatus[]} nodes
   * @param {string} series
   */
  async sumMetric(nodes, series) {
    let sum = 0;
    for (const node of nodes) {
      const response = await fetch(`http://127.0.0.1:${node.metrics_port}/metrics`);
      for (const line of (await response.text()).split('\n')) {
        if (line.startsWith(`${series} `) || line.startsWith(`${series}{`)) {
          sum += Number(line.slice(line.lastIndexOf(' ')));
        }
      }
    }
    return sum;
  }
}

/**
 * Starts a cluster on free ports in a temporary directory. The caller must destroy() it.
 * @param {ClusterOptions} [options]
 */
export function startCluster(options = {}) {
  return new Cluster(options).create();
}
