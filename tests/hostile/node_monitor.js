// Restarts nodes on purpose, and notices every other exit and every error in the nodes' logs.
import { isUtf8 } from 'node:buffer';
import { open } from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { isProcessRunning } from '../harness/process.js';
import { Finding } from './client.js';

/** @typedef {import('../harness/cluster.js').NodeStatus} NodeStatus */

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
  /** @type {Map<string, NodeStatus>} The nodes that must be running. */
  #nodes = new Map();
  /** @type {Map<string, number>} */
  #logOffsets = new Map();

  /** @param {import('../harness/cluster.js').Cluster} cluster */
  constructor(cluster) {
    this.cluster = cluster;
  }

  /** Adds the nodes that have been started since the last call. */
  async addStartedNodes() {
    for (const node of await this.cluster.getNodes()) {
      if (!this.#nodes.has(node.name)) this.#nodes.set(node.name, node);
    }
  }

  /**
   * Returns the lines about failures that `name` has logged since the last call.
   * @param {string} name
   */
  async #readFailureLines(name) {
    const file = await open(path.join(this.cluster.directory, 'logs', `${name}.log`));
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
    const node = [...this.#nodes.values()].find(({ pid }) => !isProcessRunning(pid));
    if (!node) return;
    const line = (await this.#readFailureLines(node.name)).at(-1) ?? 'without a message';
    throw new Finding('node exited', `${node.name}: ${line}`);
  }

  async checkLogs() {
    for (const name of this.#nodes.keys()) {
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
    if (action === 'step-down') {
      // This may fail, since a follower may be behind or an election in progress.
      await cluster.stepDownPrimary(node.shard ?? 'config').catch(() => {});
    } else if (!isProcessRunning(node.pid)) {
      await this.checkProcesses();
    } else if (action === 'pause') {
      cluster.pauseNode(node);
      await sleep(durationMs);
      cluster.resumeNode(node);
    } else {
      this.#nodes.delete(node.name);
      await (action === 'kill'
        ? cluster.killNodes(node)
        : cluster.runCommand('stop-node', node.name));
      await sleep(durationMs);
      await cluster.startNode(node).catch((error) => {
        throw new Finding('node exited', `${node.name} did not start: ${error.message}`);
      });
      await this.addStartedNodes();
    }
    return `${new Date().toISOString()} ${action} ${node.name}`;
  }
}
