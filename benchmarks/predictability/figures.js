// Measured figures and their targets.
import { formatRange } from '../results.js';

/**
 * @typedef {object} Figure A figure without `max` and `min` has no target.
 * @property {string} name Ends in the unit.
 * @property {number} value Infinity for something that never ended.
 * @property {number} [max]
 * @property {number} [min]
 */

/** @param {Figure} figure */
function meetsTarget({ value, max, min }) {
  return (max === undefined || value <= max) && (min === undefined || value >= min);
}

/**
 * A case is met if every run meets every target.
 * @param {(Figure[] | Error)[]} runs
 */
export function formatResult(runs) {
  const failures = runs.filter((run) => run instanceof Error);
  const figures = runs.flatMap((run) => (run instanceof Error ? [] : run));
  const parts = [...new Set(figures.map(({ name }) => name))].map((name) => {
    const samples = figures.filter((figure) => figure.name === name);
    const { max, min } = samples[0];
    const target = max !== undefined ? ` [<=${max}]` : min !== undefined ? ` [>=${min}]` : '';
    const range = formatRange(samples.map(({ value }) => value)) || 'unknown';
    return `${name} ${range}${target}${samples.every(meetsTarget) ? '' : '!'}`;
  });
  parts.push(...failures.map(({ message }) => `FAILED: ${message.split('\n')[0]}`));
  return { isMet: failures.length === 0 && figures.every(meetsTarget), text: parts.join('; ') };
}
