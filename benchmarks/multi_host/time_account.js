#!/usr/bin/env node
// Shows where the time of one phase of multi_host.sh went: the load, or a run.
// Usage: time_account.js DIRECTORY NAME
// DIRECTORY holds a copy of each host's LOG_DIRECTORY. NAME is "load", "verification" or the name of a run.
import { existsSync, readFileSync, readdirSync } from 'node:fs';
import path from 'node:path';

import { formatMarkdownTable } from '../results.js';

/** @typedef {import('./sample_host.js').HostSample} HostSample */

const [directory, phaseName] = process.argv.slice(2);
if (!phaseName) {
  console.error('expected DIRECTORY and NAME');
  process.exit(2);
}
const slowShardCount = 6;
const hostNames = readdirSync(directory);

/** @param {string} file */
const readLines = (file) =>
  existsSync(file) ? readFileSync(file, 'utf8').split('\n').filter(Boolean) : [];
/** @type {(host: string, suffix: string) => string} */
const getRunFile = (host, suffix) => path.join(directory, host, phaseName, host + suffix);
/** @param {number[]} values */
const getSum = (values) => values.reduce((sum, value) => sum + value, 0);
/** @type {(values: number[], quantile: number) => number} */
const getQuantile = (values, quantile) =>
  values.toSorted((left, right) => left - right)[Math.ceil(values.length * quantile) - 1];
/** @type {(values: number[], digitCount: number) => string} */
const formatSpread = (values, digitCount) =>
  [0.5, 0.9, 1].map((quantile) => getQuantile(values, quantile).toFixed(digitCount)).join(' / ');
/** @param {number} share */
const formatPercent = (share) => `${(100 * share).toFixed(0)}%`;

// The start and end of the phase on each generator, in Unix seconds.
const phases = hostNames.flatMap((host) =>
  readLines(path.join(directory, host, 'phases.txt'))
    .map((line) => line.split(' '))
    .filter(([name]) => name === phaseName)
    .slice(-1)
    .map(([, start, end]) => ({ host, start: Number(start), end: Number(end) })),
);
const schedule = readLines(getRunFile(phases[0].host, '.schedule'));
const isRun = schedule.length > 0;
const endTimes = phases.map(({ end }) => end);
// A run's account covers its measured period, and the load's ends when 90% of the generators have.
const startTime = isRun ? Number(schedule[0].split(' ')[2]) : phases[0].start;
const endTime = isRun ? startTime + parseInt(schedule.at(-1) ?? '') : getQuantile(endTimes, 0.9);

/**
 * Returns the shares of the period that a host's CPUs, disk and event loops spent in each state.
 * @param {string} host
 */
function accountHost(host) {
  /** @type {HostSample[]} */
  const samples = readLines(path.join(directory, host, 'samples.jsonl'))
    .filter((line) => /^\{"time":\d+,[^{]*\{[^{]*\}\}$/.test(line))
    .map((line) => JSON.parse(line))
    .filter(({ time }) => time >= 1000 * startTime && time <= 1000 * endTime);
  const [first, last] = [samples[0], samples[samples.length - 1]];
  const elapsedMs = last.time - first.time;
  /** @type {(before: number[], after: number[]) => number[]} */
  const getRates = (before, after) => after.map((ms, index) => (ms - before[index]) / elapsedMs);
  const processes = Object.keys(first.processes)
    .filter((name) => name in last.processes)
    .map((name) => {
      const [user, kernel, wait, threads] = getRates(first.processes[name], last.processes[name]);
      return { name, host, user, kernel, wait, threads };
    });
  const [user, kernel, idle, diskWait, stolen] = getRates(first.cpu, last.cpu);
  const ownCores = getSum(
    processes.map((process) => process.user + process.kernel + process.threads),
  );
  const cores = { own: ownCores, other: user + kernel - ownCores, stolen, diskWait, idle };
  return { host, processes, cores, diskBusy: (last.disk - first.disk) / elapsedMs };
}

const hosts = hostNames.map(accountHost).filter(({ processes }) => processes.length > 0);
const processes = hosts.flatMap((host) => host.processes);
const elections = hostNames
  .flatMap((host) =>
    readdirSync(path.join(directory, host))
      .filter((name) => /^shard.*\.log$/.test(name))
      .flatMap((name) => readLines(path.join(directory, host, name))),
  )
  .filter((line) => line.includes('"election_won"'))
  .map((line) => JSON.parse(line))
  .filter(({ time }) => Date.parse(time) < 1000 * endTime)
  .sort((left, right) => Date.parse(left.time) - Date.parse(right.time));
/** @type {Map<string, string>} The primary of each shard at the end of the period. */
const primaries = new Map(elections.map(({ node }) => [node.replace(/-\d+$/, ''), node]));

/** @param {string} name */
function getRole(name) {
  if (!name.startsWith('shard')) return name.replace(/-\d+$/, '');
  return [...primaries.values()].includes(name) ? 'primary' : 'follower';
}

function formatFinishTimes() {
  const seconds = endTimes.map((end) => end - startTime);
  return `Half / 90% / all of the generators finished after ${formatSpread(seconds, 1)} s.`;
}

function formatHosts() {
  const rows = ['shard', 'router', 'generator'].map((prefix) => {
    const group = hosts.filter((host) =>
      host.processes.some(({ name }) => name.startsWith(prefix)),
    );
    const totals = /** @type {const} */ (['own', 'other', 'stolen', 'diskWait', 'idle']).map(
      (state) => getSum(group.map(({ cores }) => cores[state])),
    );
    return [
      `${group.length} with ${prefix}s`,
      ...totals.map((cores) => `${cores.toFixed(0)} (${formatPercent(cores / getSum(totals))})`),
      formatPercent(getSum(group.map(({ diskBusy }) => diskBusy)) / group.length),
    ];
  });
  const header = [
    'Hosts',
    'Cores: Waybill',
    'Other work',
    'Stolen',
    'Waiting for the disk',
    'Idle',
  ];
  return formatMarkdownTable([...header, 'Disk busy'], rows);
}

function formatLoops() {
  const rows = ['router', 'primary', 'follower'].map((role) => {
    const group = processes.filter(({ name }) => getRole(name) === role);
    const [user, kernel, wait, threads] = /** @type {const} */ ([
      'user',
      'kernel',
      'wait',
      'threads',
    ]).map((state) => getSum(group.map((process) => process[state])) / group.length);
    const occupiedPercents = group.map((loop) => 100 * (loop.user + loop.kernel + loop.wait));
    return [
      role,
      ...[user, kernel, wait, 1 - user - kernel - wait, threads].map(formatPercent),
      formatSpread(occupiedPercents, 0),
    ];
  });
  const header = ['Loop', 'User', 'Kernel', 'Waiting for a CPU', 'Asleep', 'Other threads'];
  return formatMarkdownTable([...header, 'Not asleep, %: median / 90th / highest'], rows);
}

/** Returns the mean of each latency histogram of the nodes during the run. */
function formatMeanLatencies() {
  /** @type {Record<string, number>} */
  const totals = {};
  for (const host of hostNames) {
    const [first, last] = ['.first_metrics', '.last_metrics'].map((suffix) =>
      readLines(getRunFile(host, suffix)).map((line) => line.split(' ')),
    );
    for (const [node, metric, value] of last) {
      const before = first.find((fields) => fields[0] === node && fields[1] === metric);
      if (before) totals[metric] = (totals[metric] ?? 0) + Number(value) - Number(before[2]);
    }
  }
  const rows = Object.keys(totals)
    .filter((metric) => metric.includes('_count') && totals[metric] >= 1000 * (endTime - startTime))
    .map((metric) => [
      metric.replace('_count', ''),
      totals[metric].toFixed(0),
      ((1000 * totals[metric.replace('_count', '_sum')]) / totals[metric]).toFixed(2),
    ]);
  return formatMarkdownTable(['Histogram', 'Count', 'Mean, ms'], rows.sort());
}

/** Ranks the shards by the time in which routers awaited them, as the generators measured it. */
function formatSlowShards() {
  const reports = hostNames
    .map((host) => getRunFile(host, '.report'))
    .filter(existsSync)
    .map((file) => JSON.parse(readFileSync(file, 'utf8')));
  const shards = [...primaries].map(([shard, primary]) => {
    const reads = reports.map(({ latencies }) => latencies[`reads_on_${shard}`]);
    const loop = processes.find(({ name }) => name === primary);
    const host = hosts.find(({ host }) => host === loop?.host);
    if (!loop || !host) throw new Error(`primary ${primary} has no samples`);
    const medianMs = getQuantile(
      reads.map((read) => read.p50_us / 1000),
      0.5,
    );
    return { shard, medianMs, readCount: getSum(reads.map(({ count }) => count)), loop, host };
  });
  shards.sort((left, right) => right.medianMs - left.medianMs);
  const rows = [...shards.slice(0, slowShardCount), shards[shards.length >> 1]].map(
    ({ shard, medianMs, readCount, loop, host }) => [
      `${shards.findIndex((other) => other.shard === shard) + 1}: ${shard}`,
      medianMs.toFixed(1),
      (readCount / (endTime - startTime)).toFixed(0),
      ...[loop.user + loop.kernel, loop.wait].map(formatPercent),
      host.cores.stolen.toFixed(2),
      String(host.processes.filter(({ name }) => getRole(name) === 'primary').length),
    ],
  );
  const header = ['Rank', 'Read p50, ms', 'Reads/s', 'Loop running', 'Waiting for a CPU'];
  return formatMarkdownTable([...header, "Host's stolen cores", "Host's primaries"], rows);
}

const sections = [formatFinishTimes(), formatHosts(), formatLoops()];
if (isRun) sections.push(formatMeanLatencies(), formatSlowShards());
console.log(sections.join('\n\n'));
