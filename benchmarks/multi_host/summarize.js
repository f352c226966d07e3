#!/usr/bin/env node
// Summarizes one run of multi_host.sh.
// Usage: summarize.js DIRECTORY NAME [--timeline]
// DIRECTORY holds a copy of each host's LOG_DIRECTORY. --timeline adds each second's figures, and
// the members' elections, warnings and stall records.
import { readFileSync, readdirSync } from 'node:fs';
import path from 'node:path';
import { parseArgs } from 'node:util';
import { gunzipSync } from 'node:zlib';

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

/** @param {string} suffix */
const listRunFiles = (suffix) =>
  files.filter((file) => path.basename(path.dirname(file)) === runName && file.endsWith(suffix));
/** @param {string} file */
const readLines = (file) => readFileSync(file, 'utf8').split('\n').filter(Boolean);
/** @param {string} file */
const readCompressedJson = (file) => JSON.parse(gunzipSync(readFileSync(file)).toString());
/** @param {number[]} values */
const getSum = (values) => values.reduce((sum, value) => sum + value, 0);
/** @param {number} us */
const formatMs = (us) => (us / 1000).toFixed(us < 100_000 ? 1 : 0);
/** @type {(first: number, end: number) => number[]} */
const listSeconds = (first, end) =>
  Array.from({ length: end - first }, (_, index) => first + index);
/** @type {(name: string, second: number) => string} */
const getIntervalName = (name, second) => `${name}_from_${String(second).padStart(4, '0')}s`;

const reports = listRunFiles('.report.gz').map(readCompressedJson);
/** @type {number[][][]} Round trips in microseconds, by generator and second. */
const echoes = listRunFiles('.echo.gz').map(readCompressedJson);
const shardNames = Object.keys(reports[0].max_stall_us)
  .filter((name) => !name.includes('_from_'))
  .sort(new Intl.Collator('en', { numeric: true }).compare);
const scheduleLines = readLines(listRunFiles('.schedule')[0]);
const startTime = Number(scheduleLines[0].split(' ')[2]);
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
  .filter((line) => /^\{[^{]*\}$/.test(line))
  .map((line) => JSON.parse(line))
  .map((record) => ({ ...record, offset: Date.parse(record.time) / 1000 - startTime }))
  .sort((left, right) => left.offset - right.offset);

/** @type {(first: number, end: number, event: string) => any[]} */
const selectRecords = (first, end, event) =>
  records.filter(
    (record) => record.event === event && record.offset >= first && record.offset < end,
  );
/** @param {{node: string}} record */
const getSetName = ({ node }) => node.replace(/-\d+$/, '');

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
function formatQuantiles(name, seconds, quantiles) {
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
  return quantiles.map((quantile) => formatMs(getQuantile([...counts], quantile))).join(' / ');
}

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
  const sumTotals = (/** @type {string} */ name) =>
    getSum(reports.map(({ totals }) => totals[name] ?? 0));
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
    [
      'Violations',
      `${sumTotals('violations')}; ${sumTotals('verified_shipments')} shipments verified`,
    ],
    ['Correct generators', String(reports.filter((report) => report.correct).length)],
    ['Elections', String(selectRecords(0, duration, 'election_won').length)],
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

/** A period lasts until the next one. Its affected shards are those with an election or the target. */
function formatPeriods() {
  const rows = schedule.slice(0, -1).map(({ offset, seconds, fault, target }, index) => {
    const end = schedule[index + 1].offset;
    const elections = selectRecords(offset, end, 'election_won');
    const affected = shardNames.filter(
      (shard) =>
        target.startsWith(`${shard}/`) || elections.some((record) => getSetName(record) === shard),
    );
    const others = shardNames.filter((shard) => !affected.includes(shard));
    const faultSeconds = listSeconds(offset, offset + seconds);
    return [
      `${offset}: ${fault} ${target}`,
      elections
        .map((record) => `${record.node} +${(record.offset - offset).toFixed(2)}`)
        .join(', '),
      ...[faultSeconds, listSeconds(offset + seconds, end)].map((period) =>
        [affected, others].map((shards) => formatMs(getStallUs(shards, period))).join(' / '),
      ),
      ['echo', 'all_reads', 'all_writes']
        .map((name) => formatQuantiles(name, faultSeconds, [0.99]))
        .join(' / '),
    ];
  });
  const header = ['Period', 'Elections, s', 'Longest request, ms: affected / other shards'];
  return formatMarkdownTable(
    [...header, 'The same after the repair', 'p99, ms: echo / read / write'],
    rows,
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

console.log(`${formatTotals()}\n\n${formatPeriods()}`);
if (flags.timeline) console.log(`\n${formatTimeline()}`);
