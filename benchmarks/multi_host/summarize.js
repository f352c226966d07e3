#!/usr/bin/env node
// Summarizes one run of multi_host.sh, and compares it with the targets of the design peak.
// Usage: summarize.js DIRECTORY NAME [--timeline]
// DIRECTORY holds each host's unpacked results. --timeline adds each second's figures, and
// the members' elections, warnings and stall records.
import { readFileSync, readdirSync } from 'node:fs';
import path from 'node:path';
import { parseArgs } from 'node:util';

import { formatMarkdownTable } from '../results.js';

const { values: flags, positionals } = parseArgs({
  allowPositionals: true,
  options: { timeline: { type: 'boolean' } },
});
if (positionals.length !== 2) {
  console.error('expected DIRECTORY and NAME');
  process.exit(2);
}
const [directory, runName] = positionals;
const files = readdirSync(directory, { recursive: true, encoding: 'utf8' }).map((file) =>
  path.join(directory, file),
);

/** @type {(suffix: string, name?: string) => string[]} */
const listRunFiles = (suffix, name = runName) =>
  files.filter((file) => path.basename(path.dirname(file)) === name && file.endsWith(suffix));
/** @param {string} file */
const readLines = (file) => readFileSync(file, 'utf8').split('\n').filter(Boolean);
/** @param {string} file */
const readJson = (file) => JSON.parse(readFileSync(file, 'utf8'));
/** @param {number[]} values */
const getSum = (values) => values.reduce((sum, value) => sum + value, 0);
/** @param {number} us */
const formatMs = (us) => (us / 1000).toFixed(us < 100_000 ? 1 : 0);
/** @type {(first: number, end: number) => number[]} */
const listSeconds = (first, end) =>
  Array.from({ length: end - first }, (_, index) => first + index);
/** @type {(name: string, second: number) => string} */
const getIntervalName = (name, second) => `${name}_from_${String(second).padStart(4, '0')}s`;

const reports = listRunFiles('.report').map(readJson);
/** @type {number[][][]} Round trips in microseconds, by generator and second. */
const echoes = listRunFiles('.echo').map(readJson);
const shardNames = Object.keys(reports[0].max_stall_us)
  .filter((name) => !name.includes('_from_'))
  .sort(new Intl.Collator('en', { numeric: true }).compare);
const scheduleLines = readLines(listRunFiles('.schedule')[0]);
const [startTime, generatorCount, offeredRate] = (scheduleLines[0].match(/\d+/g) ?? []).map(Number);
const schedule = scheduleLines
  .filter((line) => /^\d/.test(line))
  .map((line) => line.split(/\s+/))
  .map(([offset, seconds, fault, target = '']) => ({
    offset: Number(offset),
    seconds: Number(seconds),
    fault,
    target,
  }));
const duration = schedule[schedule.length - 1].offset;
// A power loss can leave a log's last line incomplete.
const records = files
  .filter((file) => file.endsWith('.log'))
  .flatMap(readLines)
  .filter((line) => /^\{(?!.*\{"time").*"\}$/.test(line))
  .map((line) => JSON.parse(line))
  .map((record) => ({ ...record, offset: Date.parse(record.time) / 1000 - startTime }))
  .sort((left, right) => left.offset - right.offset);

/** @type {(first: number, end: number, event: string) => any[]} */
const selectRecords = (first, end, event) =>
  records.filter(
    (record) => record.event === event && record.offset >= first && record.offset < end,
  );
/** @type {(record: {message: string}, name: string) => string} */
const getField = ({ message }, name) => message.match(`\\b${name}=(\\S+)`)?.[1] ?? '';
const setNamesBySpare = new Map(
  selectRecords(-Infinity, Infinity, 'replacement_started').map((record) => [
    getField(record, 'spare'),
    getField(record, 'set'),
  ]),
);
/** @param {{node: string}} record */
const getSetName = ({ node }) => setNamesBySpare.get(node) ?? node.replace(/-\d+$/, '');
/** @type {(name: string, group?: any[]) => number} */
const sumTotals = (name, group = reports) => getSum(group.map(({ totals }) => totals[name] ?? 0));
/** @type {(name: 'operations' | 'errors', seconds: number[]) => number} */
const sumSeconds = (name, seconds) =>
  getSum(reports.flatMap((report) => seconds.map((at) => report[`${name}_by_second`][at] ?? 0)));

/**
 * Returns the elections other than the balancer's transfers.
 * @param {number} first
 * @param {number} end
 */
function selectElections(first, end) {
  return selectRecords(first, end, 'election_won').filter(
    ({ node, offset }) =>
      !selectRecords(offset - 1, offset + 1, 'primary_moved').some(
        (record) => getField(record, 'to') === node,
      ),
  );
}

/**
 * @param {[number, number][]} buckets Latencies and their counts.
 * @param {number} quantile
 */
function getQuantile(buckets, quantile) {
  let remainingCount = Math.ceil(getSum(buckets.map(([, count]) => count)) * quantile);
  const sorted = buckets.toSorted(([left], [right]) => left - right);
  return sorted.find(([, count]) => (remainingCount -= count) <= 0)?.[0] ?? NaN;
}

/**
 * @param {string} name "echo", "all_reads" or "all_writes".
 * @param {number[]} seconds
 * @param {number[]} quantiles
 */
function getQuantilesUs(name, seconds, quantiles) {
  /** @type {Map<number, number>} */
  const counts = new Map();
  for (const second of seconds) {
    const buckets =
      name === 'echo'
        ? echoes.flatMap((echo) => (echo[second] ?? []).map((us) => [us, 1]))
        : reports.flatMap(({ latencies }) =>
            Object.entries(latencies[getIntervalName(name, second)]?.buckets ?? {}),
          );
    for (const [us, count] of buckets)
      counts.set(Number(us), (counts.get(Number(us)) ?? 0) + count);
  }
  return quantiles.map((quantile) => getQuantile([...counts], quantile));
}

/** @type {(name: string, seconds: number[], quantiles: number[]) => string} */
const formatQuantiles = (name, seconds, quantiles) =>
  getQuantilesUs(name, seconds, quantiles).map(formatMs).join(' / ');

/**
 * Returns the longest request to any of `shards` that finished in `seconds`.
 * @param {string[]} shards
 * @param {number[]} seconds
 */
function getStallUs(shards, seconds) {
  const names = shards.flatMap((shard) => seconds.map((second) => getIntervalName(shard, second)));
  return reports
    .flatMap((report) => names.map((name) => report.max_stall_us[name] ?? 0))
    .reduce((longest, us) => Math.max(longest, us), 0);
}

/** Returns each role's cores. A member counts as a primary if it is one at the end. */
function sumCoresByRole() {
  const primaries = new Map(
    selectRecords(-Infinity, duration, 'election_won').map((record) => [
      getSetName(record),
      record.node,
    ]),
  );
  const cores = { routers: 0, primaries: 0, followers: 0, config: 0 };
  for (const [node, value] of listRunFiles('.usage')
    .flatMap(readLines)
    .map((line) => line.split(' '))) {
    if (node.startsWith('router')) cores.routers += Number(value);
    else if (node.startsWith('config')) cores.config += Number(value);
    else if (primaries.get(getSetName({ node })) === node) cores.primaries += Number(value);
    else cores.followers += Number(value);
  }
  return cores;
}

function formatTotals() {
  const seconds = listSeconds(0, duration);
  const rate = sumTotals('operations') / duration;
  const cores = sumCoresByRole();
  const totalCores = getSum(Object.values(cores));
  const errors = reports.flatMap((report) => Object.entries(report.errors_by_code));
  const rows = [
    ['Shards, generators, seconds', [shardNames.length, reports.length, duration].join(', ')],
    ['Operations/s', rate.toFixed(0)],
    [
      'Failed requests',
      `${sumTotals('errors')} ${[...new Set(errors.map(([code]) => code))].join(', ')}`,
    ],
    ['Elections', String(selectElections(0, duration).length)],
    ['Primaries moved', String(selectRecords(0, duration, 'primary_moved').length)],
    ['Members replaced', String(selectRecords(0, duration, 'replacement_finished').length)],
    ['Ranges moved', String(selectRecords(0, duration, 'migration_committed').length)],
    [
      'Server cores',
      `${totalCores.toFixed(2)}; ${((totalCores / rate) * 1e6).toFixed(1)} µs per operation`,
    ],
    ...Object.entries(cores).map(([role, value]) => [`Of those, ${role}`, value.toFixed(2)]),
    ...['echo', 'all_reads', 'all_writes'].map((name) => [
      `${name}: p50 / p99 / p99.9 / longest, ms`,
      formatQuantiles(name, seconds, [0.5, 0.99, 0.999, 1]),
    ]),
  ];
  return formatMarkdownTable(['Measure', 'Value'], rows);
}

/**
 * A period lasts until the next one. Its affected shards are the target and those that changed their
 * primary. A generator counts a moved range for its former owner, so the other shards exclude those
 * that gave a range to an affected one.
 */
const periods = schedule.slice(0, -1).map((entry) => {
  const { offset, target } = entry;
  const end = schedule.find((next) => next.offset > offset)?.offset ?? duration;
  const affected = new Set([
    ...shardNames.filter((shard) => target.startsWith(`${shard}/`)),
    ...selectRecords(offset, end, 'election_won').map(getSetName),
  ]);
  const excluded = new Set(affected);
  for (const move of selectRecords(-60, end, 'migration_started')) {
    if (affected.has(getField(move, 'recipient'))) excluded.add(getField(move, 'donor'));
  }
  const others = shardNames.filter((shard) => !excluded.has(shard));
  return { ...entry, end, affected: [...affected], others, allSeconds: listSeconds(offset, end) };
});

function formatPeriods() {
  const rows = periods.map(({ offset, seconds, fault, target, end, affected, others }) => {
    const elections = selectElections(offset, end).map(
      (record) => `${record.node} +${(record.offset - offset).toFixed(2)}`,
    );
    const faultSeconds = listSeconds(offset, offset + seconds);
    return [
      `${offset}: ${fault} ${target}`,
      elections.length > 4
        ? `${elections.length}, the last ${elections.at(-1)}`
        : elections.join(', '),
      ...[faultSeconds, listSeconds(offset + seconds, end)].map((period) =>
        [affected, others].map((shards) => formatMs(getStallUs(shards, period))).join(' / '),
      ),
      ['echo', 'all_reads', 'all_writes']
        .map((name) => formatQuantiles(name, faultSeconds, [0.99]))
        .join(' / '),
      (sumSeconds('operations', faultSeconds) / seconds).toFixed(0),
      String(sumSeconds('errors', listSeconds(offset, end))),
    ];
  });
  const header = ['Period', 'Elections, s', 'Longest request, ms: affected / other shards'];
  return formatMarkdownTable(
    [
      ...header,
      'The same after the repair',
      'p99, ms: echo / read / write',
      'Operations/s',
      'Failed',
    ],
    rows,
  );
}

/** @typedef {[target: string, result: string, isMet: boolean]} Verdict */

/** @returns {Verdict[]} */
function judgeAnswers() {
  const verifications = listRunFiles('.report', 'verification').map(readJson);
  const correctCounts = [reports, verifications].map(
    (group) => group.filter((report) => report.correct).length,
  );
  const allReports = [...reports, ...verifications];
  const rounds = listRunFiles('.faults')
    .flatMap(readLines)
    .filter((line) => line.includes(' recreate round '));
  const passedCount = rounds.filter((line) => line.endsWith('exit_code=0')).length;
  /** @type {Verdict} */
  const answers = [
    'No wrong answer or lost write',
    `${sumTotals('violations', allReports)} violations; of ${generatorCount} generators, ` +
      `${correctCounts[0]} ran and ${correctCounts[1]} verified correctly; ` +
      `${sumTotals('verified_shipments', verifications)} shipments verified`,
    correctCounts.every((count) => count === generatorCount),
  ];
  if (!periods.some(({ fault }) => fault === 'recreate')) return [answers];
  const isMet = rounds.length >= 3 && passedCount === rounds.length;
  return [
    answers,
    ['Drop and recreate', `${passedCount} of ${rounds.length} rounds correct`, isMet],
  ];
}

/**
 * @param {number[]} seconds Without a fault.
 * @returns {Verdict[]}
 */
function judgeBaseline(seconds) {
  const rate = sumSeconds('operations', seconds) / seconds.length;
  const errorCount = sumSeconds('errors', seconds);
  const electionCount = selectElections(0, seconds.length).length;
  const [echoUs, readUs, writeUs] = ['echo', 'all_reads', 'all_writes'].map(
    (name) => getQuantilesUs(name, seconds, [0.99])[0],
  );
  /** @type {(target: string, us: number, maxUs: number) => Verdict} */
  const judgeLatency = (target, us, maxUs) => [
    target,
    `${formatMs(us)} ms, where ${formatMs(maxUs)} are allowed`,
    us <= maxUs,
  ];
  return [
    [
      `No failed request and no election in ${seconds.length} s without a fault`,
      `${rate.toFixed(0)} of ${offeredRate} operations/s; ${errorCount} failed; ${electionCount} elections`,
      rate >= 0.99 * offeredRate && errorCount === 0 && electionCount === 0,
    ],
    judgeLatency("Read p99 within the echo's plus 10 ms", readUs, echoUs + 10_000),
    judgeLatency("Write p99 within twice the echo's plus 25 ms", writeUs, 2 * echoUs + 25_000),
  ];
}

/** @returns {Verdict} */
function judgeCores() {
  const cores = getSum(Object.values(sumCoresByRole()));
  const maxCores = (85 * offeredRate) / 750_000;
  return [
    `At most ${maxCores.toFixed(1)} server cores`,
    cores.toFixed(1),
    cores > 0 && cores <= maxCores,
  ];
}

/**
 * Another shard counts as stalled if a request to it took longer than any of the baseline, and than
 * any echo during the fault.
 * @param {number[]} baselineSeconds
 * @returns {Verdict[]}
 */
function judgeFailovers(baselineSeconds) {
  const maxUs = 500_000 + getQuantilesUs('echo', baselineSeconds, [0.99])[0];
  const baselineUs = getStallUs(shardNames, baselineSeconds);
  const failures = periods.filter(
    ({ fault, target, affected }) =>
      target.endsWith('primary') && fault !== 'slow-host' && affected.length > 0,
  );
  return failures.map(({ offset, seconds, fault, target, affected, others, allSeconds }) => {
    const [stallUs, otherUs] = [affected, others].map((shards) => getStallUs(shards, allSeconds));
    const [echoUs] = getQuantilesUs('echo', listSeconds(offset, offset + seconds - 1), [1]);
    const maxOtherUs = Math.max(baselineUs, echoUs);
    return [
      `${fault} ${target}: at most ${formatMs(maxUs)} ms, and no other shard`,
      `${formatMs(stallUs)} ms; ${formatMs(otherUs)} ms on ${others.length} others, where ` +
        `${formatMs(maxOtherUs)} are allowed; ${sumSeconds('errors', allSeconds)} failed`,
      stallUs <= maxUs && others.length > 0 && otherUs <= maxOtherUs,
    ];
  });
}

/** @returns {Verdict[]} */
function judgeZones() {
  const losses = periods.filter(({ fault }) => fault === 'lose-zone');
  return losses.map(({ offset, end, target, allSeconds }) => {
    const stallUs = getStallUs(shardNames, allSeconds);
    const spareCount = selectRecords(offset, end, 'replacement_started').length;
    return [
      `lose-zone ${target}: at most 1,500 ms, and no spare`,
      `${formatMs(stallUs)} ms; ${spareCount} spares; ${sumSeconds('errors', allSeconds)} failed`,
      stallUs <= 1_500_000 && spareCount === 0,
    ];
  });
}

function formatTargets() {
  const baselineSeconds = listSeconds(0, periods[0].seconds);
  const hasFaults = periods.some(({ fault }) => fault !== 'none');
  const verdicts = [
    ...judgeAnswers(),
    ...judgeBaseline(baselineSeconds),
    // A node that restarts has no CPU time for the whole run.
    ...(hasFaults ? [...judgeFailovers(baselineSeconds), ...judgeZones()] : [judgeCores()]),
  ];
  return formatMarkdownTable(
    ['Target', 'Result', 'Verdict'],
    verdicts.map(([target, result, isMet]) => [target, result, isMet ? 'pass' : 'MISS']),
  );
}

function formatTimeline() {
  const isNotable = (/** @type {any} */ { node, level, event }) =>
    event === 'stall' ||
    (!node.startsWith('router') && (level !== 'info' || !event.startsWith('migration')));
  const notableRecords = records.filter(isNotable);
  const formatSecond = (/** @type {number} */ second) => [
    `${second}: p99 ${['echo', 'all_reads', 'all_writes'].map((name) => formatQuantiles(name, [second], [0.99])).join(' ')}` +
      `; longest by shard ${shardNames.map((shard) => Math.round(getStallUs([shard], [second]) / 1000)).join(' ')}`,
    ...notableRecords
      .filter(({ offset }) => Math.floor(offset) === second)
      .map(
        ({ offset, node, event, message }) => `  ${offset.toFixed(3)} ${node} ${event} ${message}`,
      ),
  ];
  return listSeconds(0, duration).flatMap(formatSecond).join('\n');
}

console.log([formatTargets(), formatTotals(), formatPeriods()].join('\n\n'));
if (flags.timeline) console.log(`\n${formatTimeline()}`);
