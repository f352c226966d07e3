#!/usr/bin/env node
// Prints a HostSample as a line of JSON every two seconds, until it is killed.
// Usage: sample_host.js DATA_DIRECTORY
import { readFileSync, readdirSync, statfsSync } from 'node:fs';

/**
 * Cumulative milliseconds.
 * @typedef {object} HostSample
 * @property {number} time Unix time in milliseconds.
 * @property {number[]} cpu Over all CPUs: user, kernel, idle, waiting for a disk, and stolen.
 * @property {number} disk Time in which the busiest disk had a request.
 * @property {number} freeMib Free space in DATA_DIRECTORY.
 * @property {Record<string, number[]>} processes By node name, or "generator": the main thread's
 *   user time, kernel time and wait for a CPU, and the CPU time of the other threads.
 */

const intervalMs = 2000;
const msPerClockTick = 10;

/** @param {string} file */
const readText = (file) => readFileSync(file, 'utf8');

/** @param {string} directory Of a process or a thread in /proc. */
function readUserAndKernelMs(directory) {
  const fields = readText(`${directory}/stat`).split(') ')[1].split(' ');
  return fields.slice(11, 13).map((ticks) => Number(ticks) * msPerClockTick);
}

/**
 * @param {string} pid
 * @returns {[string, number[]][]} Empty unless the process is a node or a load generator.
 */
function sampleProcess(pid) {
  try {
    if (readText(`/proc/${pid}/comm`) !== 'waybill\n') return [];
    const words = readText(`/proc/${pid}/cmdline`).split('\0');
    if (words[1] !== 'bench' && !words.includes('--name')) return [];
    const name = words[1] === 'bench' ? 'generator' : words[words.indexOf('--name') + 1];
    const [userMs, kernelMs] = readUserAndKernelMs(`/proc/${pid}/task/${pid}`);
    const [allUserMs, allKernelMs] = readUserAndKernelMs(`/proc/${pid}`);
    const waitMs = Math.round(Number(readText(`/proc/${pid}/schedstat`).split(' ')[1]) / 1e6);
    return [[name, [userMs, kernelMs, waitMs, allUserMs + allKernelMs - userMs - kernelMs]]];
  } catch {
    // The process has ended.
    return [];
  }
}

/** @returns {HostSample} */
function sampleHost() {
  const [user, nice, system, idle, ioWait, irq, softIrq, stolen] = readText('/proc/stat')
    .split(/\s+/)
    .slice(1, 9)
    .map((ticks) => Number(ticks) * msPerClockTick);
  const diskBusyMs = readText('/proc/diskstats')
    .trim()
    .split('\n')
    .map((line) => Number(line.trim().split(/\s+/)[12]));
  const pids = readdirSync('/proc').filter((name) => /^\d+$/.test(name));
  const { bavail, bsize } = statfsSync(process.argv[2]);
  return {
    time: Date.now(),
    cpu: [user + nice, system + irq + softIrq, idle, ioWait, stolen],
    disk: Math.max(...diskBusyMs),
    freeMib: Math.floor((bavail * bsize) / 2 ** 20),
    processes: Object.fromEntries(pids.flatMap(sampleProcess)),
  };
}

setInterval(() => console.log(JSON.stringify(sampleHost())), intervalMs);
