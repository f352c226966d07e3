// Restarts nodes on purpose, and notices every other exit and every error in the nodes' logs.
import { isUtf8 } from 'node:buffer';
import { open, readFile } from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { waitUntil } from '../harness/process.js';
import { connectSocket } from '../harness/wire.js';
import { Finding, hangTimeoutMs } from './client.js';
import { formatBytes, NodeProcess } from './node_process.js';

/** @typedef {import('../harness/cluster.js').NodeStatus} NodeStatus */

const logTailLineCount = 5;
/** More than the sum of a router's limits on queries, cursors and buffers, or a shard's cache. */
const defaultMaxMemoryBytes = 4 * 2 ** 30;

/** @param {Buffer} line */
function isFailureLine(line) {
  if (!isUtf8(line)) return true;
  try {
    const { level, event, message } = JSON.parse(line.toString());
    // A sweep may meet an election, but no record that it cannot read.
    return (
      level === 'error' || (event === 'session_sweep_failed' && /Corruption|Internal/.test(message))
    );
  } catch {
    return true;
  }
}

export class NodeMonitor {
  /** @type {Map<string, NodeProcess>} The nodes that must be running. */
  #processes = new Map();
  /** @type {Map<string, number>} */
  #logOffsets = new Map();
  maxMemoryBytes = defaultMaxMemoryBytes;
  /** Of any one node. */
  peakMemoryBytes = 0;

  /** @param {import('../harness/cluster.js').Cluster} cluster */
  constructor(cluster) {
    this.cluster = cluster;
  }

  /** Restarts every node as a child of this process. */
  async adoptNodes() {
    const nodes = await this.cluster.getNodes();
    await this.cluster.runCommand('stop');
    await Promise.all(nodes.map((node) => this.#startNode(node)));
    await this.cluster.waitUntilHealthy();
  }

  /**
   * Returns when `node` listens.
   * @param {NodeStatus} node
   */
  async #startNode(node) {
    const nodeProcess = new NodeProcess(this.cluster.directory, node);
    this.#processes.set(node.name, nodeProcess);
    const isListening = () =>
      connectSocket(node.metrics_port).then(
        (socket) => socket.destroy(),
        () => nodeProcess.hasExited,
      );
    await waitUntil(`${node.name} listens`, isListening, hangTimeoutMs).catch((error) => {
      throw new Finding('hang', error.message);
    });
    await this.checkProcesses();
  }

  /**
   * @param {string} name
   * @param {NodeProcess} nodeProcess
   * @param {'SIGKILL' | 'SIGTERM'} signal
   */
  async #stopNode(name, nodeProcess, signal) {
    const { child } = nodeProcess;
    this.#processes.delete(name);
    child.kill(signal);
    const timer = setTimeout(() => child.kill('SIGABRT'), hangTimeoutMs);
    await nodeProcess.exit.finally(() => clearTimeout(timer));
    if (signal === 'SIGKILL' ? child.signalCode !== signal : child.exitCode !== 0)
      throw await this.#explainExit(name, nodeProcess, `node failed to stop on ${signal}`);
  }

  /** @param {string} name */
  #getLogPath(name) {
    return path.join(this.cluster.directory, 'logs', `${name}.log`);
  }

  /**
   * @param {string} name
   * @param {NodeProcess} nodeProcess
   */
  async #explainExit(name, nodeProcess, kind = 'node exited') {
    const log = await readFile(this.#getLogPath(name));
    const lines = log
      .subarray(-(2 ** 16))
      .toString()
      .trimEnd()
      .split('\n');
    const tail = lines.slice(-logTailLineCount).join('\n');
    return new Finding(kind, `${name}: ${nodeProcess.describeExit()}; its log ends with:\n${tail}`);
  }

  /**
   * Returns the lines about failures that `name` has logged since the last call.
   * @param {string} name
   */
  async #readFailureLines(name) {
    const file = await open(this.#getLogPath(name));
    const start = this.#logOffsets.get(name) ?? 0;
    const text = Buffer.concat(await file.createReadStream({ start }).toArray()).toString('latin1');
    this.#logOffsets.set(name, start + text.lastIndexOf('\n') + 1);
    const lines = text
      .split('\n')
      .slice(0, -1)
      .map((line) => Buffer.from(line, 'latin1'));
    return lines.filter(isFailureLine).map((line) => line.toString().slice(0, 500));
  }

  async checkProcesses() {
    for (const [name, nodeProcess] of this.#processes) {
      if (nodeProcess.hasExited) throw await this.#explainExit(name, nodeProcess);
      nodeProcess.samplePeakMemory();
      this.peakMemoryBytes = Math.max(this.peakMemoryBytes, nodeProcess.peakMemoryBytes);
      if (nodeProcess.peakMemoryBytes > this.maxMemoryBytes)
        throw new Finding('memory', `${name} has used ${formatBytes(nodeProcess.peakMemoryBytes)}`);
    }
  }

  async checkLogs() {
    for (const name of this.#processes.keys()) {
      const [line] = await this.#readFailureLines(name);
      if (line) throw new Finding('logged error', `${name}: ${line}`);
    }
  }

  /**
   * Steps down, pauses, kills or stops one node, and returns when it is running again.
   * @param {import('../differential/random.js').Random} random
   */
  async disruptNode(random) {
    const { cluster } = this;
    const nodes = await cluster.getNodes();
    const primaries = nodes.filter(({ state }) => state === 'primary');
    const node = random.choose(primaries.length > 0 && random.drawChance(60) ? primaries : nodes);
    const action = random.choose(['step-down', 'pause', 'kill', 'kill', 'stop']);
    const durationMs = random.choose([0, 300, 1500]);
    const nodeProcess = /** @type {NodeProcess} */ (this.#processes.get(node.name));
    await this.checkProcesses();
    if (action === 'step-down') {
      // This may fail, since a follower may be behind or an election in progress.
      await cluster.stepDownPrimary(node.shard ?? 'config').catch(() => {});
    } else if (action === 'pause') {
      nodeProcess.child.kill('SIGSTOP');
      await sleep(durationMs);
      nodeProcess.child.kill('SIGCONT');
    } else {
      await this.#stopNode(node.name, nodeProcess, action === 'kill' ? 'SIGKILL' : 'SIGTERM');
      await sleep(durationMs);
      await this.#startNode(node);
    }
    return `${new Date().toISOString()} ${action} ${node.name}`;
  }
}
