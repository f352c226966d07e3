// Reserves consecutive TCP ports below the kernel's ephemeral range.
import { randomInt } from 'node:crypto';
import { readFileSync } from 'node:fs';
import net from 'node:net';
import { waitUntil } from './process.js';

const blockSize = 64;
const blockCount = 88;
const firstPort = chooseFirstPort();

/** An outgoing connection can take a port of the ephemeral range while its node is down. */
function chooseFirstPort() {
  const range = readFileSync('/proc/sys/net/ipv4/ip_local_port_range', 'utf8');
  const endPort = Math.min(Number.parseInt(range), 32_768);
  return Math.max(endPort - blockSize * blockCount, 1024);
}

/**
 * @param {number} port
 * @param {string} host
 * @returns {Promise<net.Server | null>} Null if the port is in use.
 */
function tryListen(port, host) {
  return new Promise((resolve) => {
    const server = net.createServer((socket) => socket.destroy()).unref();
    server.on('error', () => resolve(null)).listen(port, host, () => resolve(server));
  });
}

/**
 * Reserves `portCount` free ports from `basePort`. A listener on 127.0.0.2 at the first port of
 * each block locks the block against other test processes, also while a node is down.
 * @param {number} portCount
 * @returns {Promise<{basePort: number, release: () => void}>}
 */
export async function reservePorts(portCount) {
  const requiredBlocks = Math.ceil((portCount + 1) / blockSize);
  for (let attempt = 0; attempt < 200; attempt++) {
    const lockPort = firstPort + blockSize * randomInt(blockCount - requiredBlocks + 1);
    /** @type {net.Server[]} */
    const locks = [];
    const release = () => locks.forEach((lock) => lock.close());
    let isFree = true;
    for (let offset = 0; isFree && offset <= portCount; offset++) {
      if (offset % blockSize === 0) {
        const lock = await tryListen(lockPort + offset, '127.0.0.2');
        if (!lock) break;
        locks.push(lock);
      }
      const probe = await tryListen(lockPort + offset, '127.0.0.1');
      if (probe) await new Promise((resolve) => probe.close(resolve));
      else isFree = false;
    }
    if (isFree && locks.length === requiredBlocks) return { basePort: lockPort + 1, release };
    release();
  }
  throw new Error(`found no ${portCount} consecutive free ports from port ${firstPort}`);
}

/**
 * Waits until no other test process holds the constant ports from `basePort`, and locks them.
 * @param {number} basePort
 */
export async function reserveConstantPorts(basePort) {
  const lockPort = () => tryListen(basePort - 1, '127.0.0.2');
  const lock = await waitUntil(`the ports from ${basePort} are released`, lockPort, 600_000);
  return { basePort, release: () => void lock.close() };
}
