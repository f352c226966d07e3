#!/usr/bin/env node
// Measures the CPU time per operation of the main job's nearest equivalent on Valkey behind proxies.
import { mkdir, rm, writeFile } from 'node:fs/promises';
import net from 'node:net';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { crc32 } from 'node:zlib';
import { TemporaryCluster } from '../tests/harness/cluster.js';
import {
  getPeerProgram,
  killProcesses,
  runProcess,
  startProcess,
  waitUntil,
  waybillBinary,
} from '../tests/harness/process.js';
import { FigureTable, readCpuMs, readStolenCpuMs } from './measurement.js';

const flags = /** @type {const} */ ({
  shards: { type: 'string', default: '3' },
  proxies: { type: 'string', default: '6' },
  rate: { type: 'string', default: '187500' },
  rounds: { type: 'string', default: '3' },
  documents: { type: 'string', default: '200000' },
  connections: { type: 'string', default: '4000' },
  warmup: { type: 'string', default: '4' },
  duration: { type: 'string', default: '20' },
  'server-cpus': { type: 'string', default: '0-23' },
  'generator-cpus': { type: 'string', default: '24-31' },
  'generator-threads': { type: 'string', default: '8' },
  help: { type: 'boolean', default: false },
});
const options = parseArgs({ options: flags }).values;

function printUsage() {
  console.log(`Usage: benchmarks/valkey.js [options]

Each round starts --shards sets of three Valkey servers behind --proxies pairs of twemproxy and HAProxy,
and runs a checked open loop. It requires \`make build\` and \`scripts/install_peers.sh valkey\`.

Defaults:`);
  for (const [name, flag] of Object.entries(flags)) {
    console.log(`  --${name} ${flag.type === 'string' ? flag.default : ''}`);
  }
}

/**
 * @param {number} port
 * @returns {Promise<boolean>}
 */
function isListening(port) {
  return new Promise((resolve) => {
    const socket = net.connect(port, '127.0.0.1');
    socket.on('error', () => resolve(false)).on('connect', () => resolve(Boolean(socket.end())));
  });
}

class ValkeyCluster extends TemporaryCluster {
  /** @type {Record<string, number[]>} */
  pidsByPart = { Primaries: [], Followers: [], 'Read proxies': [], 'Write proxies': [] };
  /** @type {number[]} */
  readPorts = [];
  /** @type {number[][]} By shard, then by proxy. */
  writePorts = [];
  #usedPortCount = 0;

  #allocatePort() {
    return this.basePort + this.#usedPortCount++;
  }

  /**
   * @param {string} part
   * @param {number} port
   * @param {string} program
   * @param {(string | number)[]} argumentList
   */
  async #startNode(part, port, program, argumentList) {
    const libraries = path.join(program, '../../usr/lib');
    const { child, output } = startProcess(program, argumentList, {
      cpus: this.options.cpus,
      cwd: this.directory,
      env: { LD_LIBRARY_PATH: `${libraries}:${libraries}/x86_64-linux-gnu` },
    });
    this.pidsByPart[part].push(Number(child.pid));
    await waitUntil(`${program} listens on port ${port}`, () => {
      if (child.exitCode === null) return isListening(port);
      throw new Error(`${program} exited with code ${child.exitCode}\n${Object.values(output)}`);
    });
  }

  /** Returns the primary's port. */
  async #startShard() {
    const ports = Array.from({ length: 3 }, () => this.#allocatePort());
    for (const port of ports) {
      const isPrimary = port === ports[0];
      await mkdir(path.join(this.directory, String(port)));
      const program = getPeerProgram('valkey', 'valkey-server');
      await this.#startNode(isPrimary ? 'Primaries' : 'Followers', port, program, [
        ...['--bind', '127.0.0.1', '--port', port, '--dir', port, '--save', ''],
        ...['--appendonly', 'yes', '--appendfsync', 'always', '--repl-diskless-sync-delay', 0],
        ...(isPrimary ? [] : ['--replicaof', '127.0.0.1', ports[0]]),
      ]);
    }
    await waitUntil(`port ${ports[0]} has two replicas`, async () => {
      const client = getPeerProgram('valkey', 'valkey-cli');
      const info = await runProcess(client, ['-h', '127.0.0.1', '-p', ports[0], 'info']);
      return info.match(/state=online/g)?.length === 2;
    });
    return ports[0];
  }

  /** @param {number[]} primaryPorts */
  async #startReadProxy(primaryPorts) {
    const port = this.#allocatePort();
    this.readPorts.push(port);
    const lines = [
      ...['shipments:', `  listen: 127.0.0.1:${port}`, '  hash: crc32a', '  hash_tag: "{}"'],
      ...['  distribution: modula', '  redis: true', '  preconnect: true', '  servers:'],
      ...primaryPorts.map((primary, shard) => `   - 127.0.0.1:${primary}:1 shard${shard}`),
    ];
    await writeFile(path.join(this.directory, `${port}.yml`), `${lines.join('\n')}\n`);
    await this.#startNode('Read proxies', port, getPeerProgram('proxies', 'nutcracker'), [
      ...['-c', `${port}.yml`, '-a', '127.0.0.1', '-s', this.#allocatePort()],
      ...['-o', `${port}.log`, '-p', `${port}.pid`],
    ]);
  }

  /**
   * twemproxy does not forward WAITAOF, so writes use HAProxy, with a port for each shard.
   * @param {number[]} primaryPorts
   */
  async #startWriteProxy(primaryPorts) {
    const lines = ['global', 'nbthread 1', 'maxconn 4000', 'defaults', 'mode tcp'];
    lines.push('timeout connect 5s', 'timeout client 1h', 'timeout server 1h');
    let port = 0;
    for (const [shard, primary] of primaryPorts.entries()) {
      port = this.#allocatePort();
      (this.writePorts[shard] ??= []).push(port);
      lines.push(`listen s${shard}`, `bind 127.0.0.1:${port}`, `server p 127.0.0.1:${primary}`);
    }
    await writeFile(path.join(this.directory, `${port}.cfg`), `${lines.join('\n')}\n`);
    const program = getPeerProgram('proxies', 'haproxy');
    await this.#startNode('Write proxies', port, program, ['-db', '-f', `${port}.cfg`]);
  }

  async start() {
    const primaryPorts = [];
    while (primaryPorts.length < this.options.shards) primaryPorts.push(await this.#startShard());
    while (this.readPorts.length < Number(options.proxies)) {
      await this.#startReadProxy(primaryPorts);
      await this.#startWriteProxy(primaryPorts);
    }
  }

  async destroyNodes() {
    await killProcesses(Object.values(this.pidsByPart).flat());
    await rm(this.directory, { recursive: true, force: true });
  }
}

/**
 * Returns for each shard a hash tag that twemproxy routes to it.
 * @param {number} shardCount
 */
function findHashTags(shardCount) {
  return Array.from({ length: shardCount }, (_, shard) => {
    let tag = 0;
    while (crc32(String(tag)) % shardCount !== shard) tag++;
    return tag;
  });
}

/** @param {ValkeyCluster} cluster */
async function measureCluster(cluster) {
  const { shards } = cluster.options;
  const loadFlags = {
    'hash-tags': findHashTags(shards),
    'read-ports': cluster.readPorts,
    'write-ports': cluster.writePorts.flat(),
    // The same flattening of the hottest keys as in fan_out.js.
    'max-key-share': 0.03 / shards,
    threads: options['generator-threads'],
    ...{ documents: options.documents, connections: options.connections, rate: options.rate },
    ...{ warmup: options.warmup, duration: options.duration },
  };
  const { child, output, result } = startProcess(
    path.join(path.dirname(waybillBinary), 'waybill_valkey_load'),
    Object.entries(loadFlags).map(([name, value]) => `--${name}=${value}`),
    { cpus: options['generator-cpus'] },
  );
  const hasExited = () => child.exitCode !== null || child.signalCode !== null;
  await waitUntil('the job runs', () => output.stderr.includes('running') || hasExited());
  const readCounters = () => ({
    timeMs: performance.now(),
    stolenMs: readStolenCpuMs(),
    cpuMs: Object.values(cluster.pidsByPart).map(readCpuMs),
  });
  await sleep(1000 * Number(options.warmup));
  const first = readCounters();
  await sleep(1000 * (Number(options.duration) - 1));
  const last = readCounters();
  const { exitCode, stdout, stderr } = await result;
  if (exitCode !== 0) throw new Error(`the load generator failed\n${stderr}`);
  const report = JSON.parse(stdout);
  const elapsedMs = last.timeMs - first.timeMs;
  const operationCount = (report.operations_per_second * elapsedMs) / 1000;
  const costs = last.cpuMs.map((ms, index) => (1000 * (ms - first.cpuMs[index])) / operationCount);
  return {
    'Operations/s': report.operations_per_second,
    'Read p50 ms': report.latencies.all_reads.p50_us / 1000,
    'Read p99 ms': report.latencies.all_reads.p99_us / 1000,
    'Write p99 ms': report.latencies.all_writes.p99_us / 1000,
    'Stolen CPUs': (last.stolenMs - first.stolenMs) / elapsedMs,
    'CPU µs/operation': costs.reduce((sum, cost) => sum + cost),
    ...Object.fromEntries(
      Object.keys(cluster.pidsByPart).map((part, index) => [part, costs[index]]),
    ),
  };
}

async function measureRounds() {
  const table = new FigureTable();
  const shards = Number(options.shards);
  // Ports are reserved at three per router, and a pair of proxies uses two more than it has shards.
  const routers = Number(options.proxies) * Math.ceil((shards + 2) / 3);
  for (let round = 0; round < Number(options.rounds); round++) {
    const cluster = new ValkeyCluster({ shards, routers, cpus: options['server-cpus'] });
    await cluster.create();
    try {
      table.addFigures('Valkey behind proxies', await measureCluster(cluster));
    } finally {
      await cluster.destroy();
    }
  }
  console.log(table.formatMarkdown());
}

if (options.help) printUsage();
else await measureRounds();
