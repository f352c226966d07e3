// Paths of the programs under test, and helpers to run and wait for processes.
import { spawn } from 'node:child_process';
import { readFileSync } from 'node:fs';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';

export const repositoryRoot = path.resolve(import.meta.dirname, '../..');
export const waybillBinary =
  process.env.WAYBILL_BINARY ?? path.join(repositoryRoot, 'build/release/waybill');

/**
 * Returns the path of a program that scripts/install_peers.sh installs.
 * @param {'mongodb' | 'clients' | 'mongosh' | 'promtool' | 'valkey' | 'proxies'} peer
 * @param {string} program
 */
export function getPeerProgram(peer, program) {
  const directory = process.env.WAYBILL_PEERS ?? path.join(repositoryRoot, 'build/peers');
  return path.join(directory, peer, 'bin', program);
}

/** @typedef {{exitCode: number | null, stdout: string, stderr: string}} ProcessResult */
/** @typedef {{cpus?: string, echo?: boolean, input?: string, env?: NodeJS.ProcessEnv, cwd?: string}} ProcessOptions */

/**
 * Starts a program. `cpus` is a taskset CPU list; `echo` copies its standard error to ours.
 * @param {string} program
 * @param {(string | number)[]} argumentList
 * @param {ProcessOptions} [options]
 */
export function startProcess(program, argumentList, { cpus, echo, input, env, cwd } = {}) {
  const command = [...(cpus ? ['taskset', '-c', cpus] : []), program, ...argumentList.map(String)];
  const child = spawn(command[0], command.slice(1), { env: { ...process.env, ...env }, cwd });
  const output = { stdout: '', stderr: '' };
  child.stdout.setEncoding('utf8').on('data', (text) => (output.stdout += text));
  child.stderr.setEncoding('utf8').on('data', (text) => {
    output.stderr += text;
    if (echo) process.stderr.write(text);
  });
  // A program may exit without reading its input; its exit code reports any failure.
  child.stdin.on('error', () => {}).end(input);
  /** @type {Promise<ProcessResult>} */
  const result = new Promise((resolve, reject) => {
    child.on('error', reject);
    child.on('close', (exitCode) => resolve({ exitCode, ...output }));
  });
  return { child, output, result };
}

/**
 * Runs a program and returns its standard output. Throws unless the exit code is 0.
 * @param {string} program
 * @param {(string | number)[]} argumentList
 * @param {ProcessOptions} [options]
 */
export async function runProcess(program, argumentList, options) {
  const { exitCode, stdout, stderr } = await startProcess(program, argumentList, options).result;
  if (exitCode !== 0) {
    throw new Error(
      `${program} ${argumentList.join(' ')} exited with code ${exitCode}\n${stdout}${stderr}`,
    );
  }
  return stdout;
}

/**
 * Polls `getValue` until it returns a truthy value, and returns that value.
 * @template T
 * @param {string} description Names the condition in the timeout error.
 * @param {() => T | Promise<T>} getValue
 * @returns {Promise<NonNullable<T>>}
 */
export async function waitUntil(description, getValue, timeoutMs = 60_000) {
  const deadline = performance.now() + timeoutMs;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    if (performance.now() > deadline) {
      throw new Error(`timeout after ${timeoutMs} ms waiting until ${description}`);
    }
    await sleep(50);
  }
}

/**
 * Returns false for a missing process, and for a zombie whose threads have all exited.
 * @param {number} pid
 */
export function isProcessRunning(pid) {
  try {
    const status = readFileSync(`/proc/${pid}/status`, 'utf8');
    return !(/^State:\s+[ZX]/m.test(status) && /^Threads:\s+[01]$/m.test(status));
  } catch {
    return false;
  }
}

/**
 * Sends SIGKILL to all `pids` at once, then waits until they have exited.
 * @param {number[]} pids
 */
export async function killProcesses(pids) {
  for (const pid of pids.filter((pid) => pid > 0 && isProcessRunning(pid))) {
    process.kill(pid, 'SIGKILL');
  }
  await waitUntil(`processes ${pids} have exited`, () => !pids.some(isProcessRunning));
}
