// Drops, delays and limits the packets between local nodes. Requires root, iproute2 and nftables.
// Every rule exists only in a network namespace that this program creates.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { readlinkSync } from 'node:fs';
import path from 'node:path';
import { runProcess, startProcess, waitUntil } from '../../tests/harness/process.js';
import { getSourceAddress } from './process_faults.js';

/** @typedef {import('../../tests/harness/cluster.js').NodeStatus} NodeStatus */

const parentVariable = 'WAYBILL_PARENT_NETWORK';
const getNamespace = () => readlinkSync('/proc/self/ns/net');
const isPrivate = () => (process.env[parentVariable] ?? getNamespace()) !== getNamespace();
const delayMark = 1;
/** Small enough that one packet is a few milliseconds of a limited link. */
const mtu = 16_000;
const unlimitedBitsPerSecond = 40e9;

/**
 * @param {'ip' | 'tc' | 'nft'} program
 * @param {string[]} commands
 */
function runCommands(program, ...commands) {
  if (!isPrivate()) throw new Error(`${program} must run in the benchmark's own network namespace`);
  const input = `${commands.join('\n')}\n`;
  return runProcess(program, [program === 'nft' ? '-f' : '-batch', '-'], { input });
}

/** Runs this program again in a new network namespace. Returns only in that second process. */
export async function enterPrivateNetwork() {
  if (!isPrivate()) {
    const env = { ...process.env, [parentVariable]: getNamespace() };
    const child = spawn('unshare', ['--net', ...process.argv], { stdio: 'inherit', env });
    process.on('SIGINT', () => {}).on('SIGTERM', () => child.kill());
    process.exit((await once(child, 'exit'))[0] ?? 1);
  }
  await runCommands(
    'ip',
    `link set lo mtu ${mtu} up`,
    `tuntap add dev delay0 mode tun`,
    `link set delay0 mtu ${mtu} txqueuelen 10000 up`,
    'route add default dev delay0 table 100',
    `rule add priority 10 fwmark ${delayMark} table 100`,
    // The rule that delivers to local addresses must follow that one.
    'rule add priority 100 table local',
    'rule delete priority 0',
  );
  const settings = [
    'delay0.route_localnet=1',
    'delay0.accept_local=1',
    'delay0.rp_filter=0',
    'all.rp_filter=0',
  ];
  await runProcess(
    'sysctl',
    settings.map((setting) => `net.ipv4.conf.${setting}`),
  );
  await resetNetwork();
}

/** Removes every filter and limit. */
export async function resetNetwork() {
  await clearPacketRules();
  await runCommands('tc', 'qdisc replace dev lo root pfifo', 'qdisc delete dev lo root');
}

export function clearPacketRules() {
  return runCommands(
    'nft',
    'flush ruleset',
    'add table ip faults',
    'add chain ip faults sent { type route hook output priority 0; }',
    // A sender would notice a packet that is dropped on its way out.
    'add chain ip faults received { type filter hook input priority 0; }',
  );
}

/**
 * Returns nftables matches for the packets that `senders` send to `receivers`, or to anyone.
 * @param {NodeStatus[]} senders
 * @param {NodeStatus[]} [receivers]
 */
export function matchPackets(senders, receivers) {
  /** @type {(nodes: NodeStatus[]) => string[]} */
  const listEndpoints = (nodes) => [
    `{ ${nodes.map(getSourceAddress)} }`,
    `{ ${nodes.map(({ port }) => port)} }`,
  ];
  const [sourceAddresses, sourcePorts] = listEndpoints(senders);
  if (!receivers) return [`ip saddr ${sourceAddresses}`, `tcp sport ${sourcePorts}`];
  const [targetAddresses, targetPorts] = listEndpoints(receivers);
  return [
    `ip saddr ${sourceAddresses} tcp dport ${targetPorts}`,
    `tcp sport ${sourcePorts} ip daddr ${targetAddresses}`,
  ];
}

/**
 * Returns the matches for both directions between two groups.
 * @param {NodeStatus[]} left
 * @param {NodeStatus[]} right
 */
export function matchTraffic(left, right) {
  return [...matchPackets(left, right), ...matchPackets(right, left)];
}

/**
 * @param {'sent' | 'received'} chain
 * @param {string[]} matches
 * @param {string} action
 */
function addRules(chain, matches, action) {
  return runCommands(
    'nft',
    ...matches.map((match) => `add rule ip faults ${chain} ${match} ${action}`),
  );
}

/** @param {string[]} matches */
export function dropPackets(matches, percent = 100) {
  return addRules('received', matches, `numgen random mod 100 <= ${percent - 1} drop`);
}

/**
 * Starts the program that delays packets, and returns the function that sends packets through it.
 * @param {import('./trial.js').Trial} trial
 * @param {number} delayMs
 */
export async function startDelayLine(trial, delayMs) {
  const script = path.join(import.meta.dirname, 'delay_packets.py');
  const { child, output, result } = startProcess('python3', [script, 'delay0', delayMs], {
    echo: true,
  });
  trial.cleanups.push(() => child.kill() && result);
  await waitUntil('delay_packets.py is ready', () => output.stdout, 10_000);
  return (/** @type {string[]} */ matches) =>
    addRules('sent', matches, `meta mark set ${delayMark}`);
}

/** Links with a bandwidth limit each, at first unlimited. */
export class LimitedLinks {
  /** @param {string[][]} links The matches of each link's packets. */
  constructor(links) {
    this.links = links;
  }

  async create() {
    await runCommands('tc', 'qdisc add dev lo root handle 1: htb');
    await this.setRate(unlimitedBitsPerSecond);
    for (const [index, matches] of this.links.entries()) {
      await addRules('sent', matches, `meta priority set 1:${index + 1}`);
    }
  }

  /** @param {number} bitsPerSecond */
  setRate(bitsPerSecond) {
    const limit = `rate ${Math.round(bitsPerSecond)}bit burst 128k cburst 128k quantum ${mtu}`;
    return runCommands(
      'tc',
      ...this.links.map(
        (_, index) => `class replace dev lo parent 1: classid 1:${index + 1} htb ${limit}`,
      ),
    );
  }

  /** Returns the bits that the busiest link has carried. */
  async readBitCount() {
    const output = await runProcess('tc', ['-statistics', 'class', 'show', 'dev', 'lo']);
    return (
      8 * Math.max(...[...output.matchAll(/Sent (\d+) bytes/g)].map((match) => Number(match[1])))
    );
  }
}
