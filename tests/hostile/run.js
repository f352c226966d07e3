#!/usr/bin/env node
// Sends generated extreme commands to a new local cluster. Exits with 1 after any finding.
import os from 'node:os';
import path from 'node:path';
import { parseArgs } from 'node:util';
import { runGenerator } from './generator.js';
import { formatBytes } from './node_process.js';

const { values: flags } = parseArgs({
  options: {
    seed: { type: 'string', default: '1' },
    duration: { type: 'string', default: '60' },
    'round-seconds': { type: 'string', default: '10' },
    'first-round': { type: 'string', default: '0' },
    output: { type: 'string', default: path.join(os.tmpdir(), 'waybill-findings') },
  },
});

/** @param {'seed' | 'duration' | 'round-seconds' | 'first-round'} name */
function parseCount(name) {
  if (/^\d{1,9}$/.test(flags[name])) return Number(flags[name]);
  console.error(`--${name} must be an integer from 0 to 999999999, not "${flags[name]}"`);
  return process.exit(2);
}

const { roundCount, commandCount, faultCount, peakMemoryBytes, findings } = await runGenerator({
  seed: parseCount('seed'),
  durationSeconds: parseCount('duration'),
  roundSeconds: parseCount('round-seconds'),
  firstRound: parseCount('first-round'),
  featureWorkerCount: 3,
  outputDirectory: flags.output,
});
console.log(
  `seed ${flags.seed}: ${Math.round(performance.now() / 1000)} s, ${roundCount} rounds, ${commandCount} commands, ` +
    `${faultCount} node faults, at most ${formatBytes(peakMemoryBytes)} in a node, ${findings.length} findings`,
);
// Commands of a round that ended early may still be waiting for their replies.
process.exit(findings.length > 0 ? 1 : 0);
