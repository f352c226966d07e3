// Builds and controls process_faults.cc.
import { mkdtemp, readFile, rm, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { runProcess } from '../../tests/harness/process.js';

/** @typedef {import('../../tests/harness/cluster.js').NodeStatus} NodeStatus */
/** @typedef {(typeof faultNames)[number]} FaultName */

export const faultNames = /** @type {const} */ ([
  'none',
  'hung_store_syncs',
  'hung_disk',
  'slow_disk',
  'read_errors',
  'working_dns',
  'silent_dns',
]);

/**
 * Returns the address from which `node` connects to others.
 * @param {NodeStatus} node
 */
export function getSourceAddress({ pid }) {
  return [127, 128 + (pid >> 16), (pid >> 8) & 255, pid & 255].join('.');
}

export class ProcessFaults {
  /** @type {string[]} */
  #directories = [];

  /** Returns the environment of a process that loads the library. */
  async buildLibrary() {
    // The control files must not wait for a disk, and /dev/shm may forbid programs.
    this.#directories = await Promise.all(
      ['/dev/shm', '/tmp'].map((parent) => mkdtemp(`${parent}/waybill-faults-`)),
    );
    const library = path.join(this.#directories[1], 'process_faults.so');
    const source = path.join(import.meta.dirname, 'process_faults.cc');
    await runProcess('clang++-19', ['-O1', '-shared', '-fPIC', '-o', library, source]);
    return { LD_PRELOAD: library, WAYBILL_FAULT_DIRECTORY: this.#directories[0] };
  }

  /** @param {NodeStatus} node */
  #getControlPath(node) {
    return path.join(this.#directories[0], String(node.pid));
  }

  /**
   * @param {NodeStatus[]} nodes
   * @param {FaultName} name
   */
  async setFault(nodes, name) {
    const bytes = Int32Array.of(faultNames.indexOf(name));
    await Promise.all(
      nodes.map((node) => writeFile(this.#getControlPath(node), bytes, { flag: 'r+' })),
    );
  }

  /**
   * Returns the number of calls that faults have affected. With none, a case proves nothing.
   * @param {NodeStatus[]} nodes
   * @returns {Promise<import('./figures.js').Figure>}
   */
  async getHitFigure(nodes) {
    const files = await Promise.all(nodes.map((node) => readFile(this.#getControlPath(node))));
    return {
      name: 'affected_calls',
      value: files.reduce((sum, file) => sum + file.readInt32LE(4), 0),
      min: 1,
    };
  }

  async remove() {
    for (const directory of this.#directories) await rm(directory, { recursive: true });
  }
}
