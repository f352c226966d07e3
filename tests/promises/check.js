// Checks a recorded history. The exit code is 0 only if every promise holds.
import { parseArgs } from 'node:util';
import { checkHistory, summarizeHistory } from './checkers.js';
import { readHistory } from './history.js';

const printedViolationCount = 10;

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { 'max-follower-lag-ms': { type: 'string', default: '2000' } },
});
const maxFollowerLagMs = Number(values['max-follower-lag-ms']);
if (positionals.length !== 1 || !(maxFollowerLagMs >= 0)) {
  console.error('usage: check.js FILE [--max-follower-lag-ms 2000]');
  process.exit(2);
}

const history = await readHistory(positionals[0]);
for (const [name, counts] of Object.entries(summarizeHistory(history))) {
  console.log(name, JSON.stringify(counts));
}
const violations = checkHistory(history, maxFollowerLagMs);
for (const promise of new Set(violations.map((violation) => violation.promise))) {
  const matching = violations.filter((violation) => violation.promise === promise);
  console.log(`${promise}: ${matching.length} violations`);
  for (const { message, operation } of matching.slice(0, printedViolationCount)) {
    console.log(`  ${message}\n    ${JSON.stringify(operation)?.slice(0, 1000) ?? ''}`);
  }
}
console.log(`${violations.length} violations in ${history.operations.length} operations`);
process.exitCode = violations.length > 0 ? 1 : 0;
