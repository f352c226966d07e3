#!/usr/bin/env node
// Copies a report of `waybill bench` from standard input to standard output, and rounds its stalls
// and each interval's latencies up to milliseconds, which merges most buckets.
import { readFileSync } from 'node:fs';

/** @param {number} us */
const roundUp = (us) => Math.ceil(us / 1000) * 1000;

const report = JSON.parse(readFileSync(0, 'utf8'));
for (const [name, us] of Object.entries(report.max_stall_us)) {
  report.max_stall_us[name] = roundUp(us);
}
for (const [name, histogram] of Object.entries(report.latencies)) {
  if (!name.includes('_from_')) continue;
  /** @type {Map<number, number>} */
  const counts = new Map();
  for (const [us, count] of Object.entries(histogram.buckets)) {
    const roundedUs = roundUp(Number(us));
    counts.set(roundedUs, (counts.get(roundedUs) ?? 0) + count);
  }
  report.latencies[name] = { buckets: Object.fromEntries(counts) };
}
console.log(JSON.stringify(report));
