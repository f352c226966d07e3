#!/usr/bin/env node
// Measures the main job beside other work and through faults, and compares each figure with its
// target. Exits with 1 if a target is missed. See docs/bench.md.
import { parseArgs } from 'node:util';
import { parseSettings } from './measurement.js';
import { diskCases } from './predictability/cases/disks.js';
import { linkCases } from './predictability/cases/links.js';
import { lockoutCases } from './predictability/cases/lockouts.js';
import { neighbourCases } from './predictability/cases/neighbours.js';
import { nodeCases } from './predictability/cases/nodes.js';
import { formatResult } from './predictability/figures.js';
import { enterPrivateNetwork } from './predictability/network.js';
import { runTrial } from './predictability/trial.js';

const { values: flags } = parseArgs({
  options: {
    // Names of cases or groups, with commas. A name that ends in "*" is a prefix.
    only: { type: 'string', default: '*' },
    list: { type: 'boolean', default: false },
    runs: { type: 'string', default: '1' },
    'server-cpus': { type: 'string' },
    'client-cpus': { type: 'string' },
    // The nodes' program, if it is not WAYBILL_BINARY, which also generates the load.
    'server-binary': { type: 'string' },
    set: { type: 'string', multiple: true, default: [] },
    // Prints the main job's latencies in each second.
    timeline: { type: 'boolean', default: false },
  },
});
const groups = {
  neighbours: neighbourCases,
  lockouts: lockoutCases,
  links: linkCases,
  disks: diskCases,
  nodes: nodeCases,
};
const allCases = Object.entries(groups).flatMap(([group, cases]) =>
  cases.map((benchmarkCase) => ({ ...benchmarkCase, group })),
);

/** @param {string} pattern */
function findCases(pattern) {
  const cases = allCases.filter(({ name, group }) =>
    pattern.endsWith('*') ? name.startsWith(pattern.slice(0, -1)) : [name, group].includes(pattern),
  );
  if (cases.length > 0) return cases;
  console.error(`--only has "${pattern}", which names no case or group; see --list`);
  return process.exit(2);
}

const cases = [...new Set(flags.only.split(',').flatMap(findCases))];
if (flags.list) {
  for (const { group, name, description } of cases) {
    console.log(group.padEnd(12) + name.padEnd(26) + description);
  }
  process.exit(0);
}
if (!/^[1-9]\d*$/.test(flags.runs)) {
  console.error(`--runs must be a positive integer, not "${flags.runs}"`);
  process.exit(2);
}
if (cases.some(({ needsNetwork }) => needsNetwork)) await enterPrivateNetwork();

const options = {
  serverCpus: flags['server-cpus'],
  clientCpus: flags['client-cpus'],
  serverBinary: flags['server-binary'],
  settings: parseSettings(flags.set),
  printsTimeline: flags.timeline,
};
const missedNames = new Set();
for (const benchmarkCase of cases) {
  const runs = [];
  while (runs.length < Number(flags.runs)) runs.push(await runTrial(benchmarkCase, options));
  const { isMet, text } = formatResult(runs);
  if (!isMet) missedNames.add(benchmarkCase.name);
  console.log(`${benchmarkCase.name.padEnd(26)}${isMet ? 'met   ' : 'MISSED'}  ${text}`);
}
console.log(`${cases.length - missedNames.size} of ${cases.length} cases met their targets`);
process.exit(missedNames.size > 0 ? 1 : 0);
