// The main job beside each neighbour, and then that neighbour alone.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { neighbours } from '../neighbours.js';

/** @typedef {import('../trial.js').Trial} Trial */
/** @typedef {import('../neighbours.js').Neighbour} Neighbour */
/** @typedef {import('node:child_process').ChildProcess} ChildProcess */

const besideMs = 5000;
const aloneMs = 3000;
/** A neighbour whose last operations have not ended after this time has a throughput of 0. */
const drainTimeoutMs = 25_000;

/** @param {ChildProcess} child */
async function receiveMessage(child) {
  const [message] = await Promise.race([
    once(child, 'message'),
    once(child, 'exit').then(() => []),
  ]);
  if (!message) throw new Error(`the neighbour's process exited with code ${child.exitCode}`);
  return message;
}

/**
 * @param {Trial} trial
 * @param {Neighbour} neighbour
 */
async function startProcesses({ cluster, options, cleanups }, { name, processCount = 1 }) {
  const { uri, directory, basePort } = cluster;
  const children = Array.from({ length: processCount }, (_, processIndex) => {
    const [program, ...argumentList] = [
      ...(options.clientCpus ? ['taskset', '-c', options.clientCpus] : []),
      ...[process.execPath, path.join(import.meta.dirname, '../neighbour_process.js')],
      JSON.stringify({ name, processIndex, uri, directory, ports: [basePort, basePort + 1] }),
    ];
    const child = spawn(program, argumentList, { stdio: ['ignore', 'inherit', 'inherit', 'ipc'] });
    cleanups.push(() => child.kill('SIGKILL'));
    return child;
  });
  await Promise.all(children.map(receiveMessage));
  return children;
}

/**
 * Returns the operations per second and the errors, or undefined after drainTimeoutMs.
 * @param {ChildProcess[]} children
 * @param {number} durationMs
 */
async function measureNeighbour(children, durationMs) {
  for (const child of children) child.send(durationMs);
  const timeout = sleep(durationMs + drainTimeoutMs, undefined, { ref: false });
  const results = await Promise.race([Promise.all(children.map(receiveMessage)), timeout]);
  return results?.reduce((sum, { rate, errorCount }) => ({
    rate: sum.rate + rate,
    errorCount: sum.errorCount + errorCount,
  }));
}

/**
 * @param {Trial} trial
 * @param {Neighbour} neighbour
 */
async function measureBoth(trial, neighbour) {
  const children = await startProcesses(trial, neighbour);
  await trial.startMainJob();
  await trial.waitUntilSecond(0);
  const beside = await measureNeighbour(children, besideMs);
  await trial.finishMainJob(() => beside || children.forEach((child) => child.kill('SIGKILL')));
  const alone = beside && (await measureNeighbour(children, aloneMs));
  return [
    ...trial.getMainFigures({ isUnaffected: true }),
    { name: 'beside_per_s', value: beside?.rate ?? 0 },
    { name: 'alone_per_s', value: alone?.rate ?? NaN },
    { name: 'share_percent', value: beside ? (100 * beside.rate) / alone?.rate : 0, min: 50 },
    {
      name: 'neighbour_errors',
      value: (beside?.errorCount ?? 0) + (alone?.errorCount ?? 0),
      max: 0,
    },
  ];
}

/** @type {import('../trial.js').BenchmarkCase[]} */
export const neighbourCases = [
  {
    name: 'none',
    description: 'The main job alone',
    async run(trial) {
      await trial.startMainJob({ 'server-pids': (await trial.cluster.getPids()).map(String) });
      await trial.waitUntilSecond(besideMs / 1000);
      await trial.finishMainJob();
      const value = trial.report.server_cpu_us_per_operation;
      return [
        ...trial.getMainFigures({ isUnaffected: true }),
        { name: 'cpu_us_per_operation', value },
      ];
    },
  },
  ...neighbours.map((neighbour) => ({
    name: neighbour.name,
    description: neighbour.description,
    cluster: { isSecure: neighbour.isSecure },
    run: (/** @type {Trial} */ trial) => measureBoth(trial, neighbour),
  })),
];
