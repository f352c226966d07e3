// Shared by the benchmarks that measure one Waybill cluster under checked load.
import { formatRange } from './results.js';

/**
 * Returns the report of a `waybill bench` run. Throws unless every check held.
 * @param {ReturnType<typeof import('../tests/harness/bench.js').startBench>} bench
 */
export async function getReport(bench) {
  const { exitCode, stderr, report } = await bench.result;
  if (exitCode !== 0) throw new Error(`waybill bench exited with code ${exitCode}\n${stderr}`);
  return report;
}

/**
 * Converts "NAME=VALUE" strings to the settings of startCluster.
 * @param {string[]} assignments
 * @returns {Record<string, string>}
 */
export function parseSettings(assignments) {
  return Object.fromEntries(assignments.map((assignment) => assignment.split('=')));
}

/** Collects repeated measurements, and formats their medians and ranges as a Markdown table. */
export class FigureTable {
  /** @type {Record<string, Record<string, number[]>>} */
  #rows = {};

  /**
   * @param {string} rowName
   * @param {Record<string, number>} figures By column name.
   */
  addFigures(rowName, figures) {
    console.error(rowName, JSON.stringify(figures));
    const row = (this.#rows[rowName] ??= {});
    for (const [name, value] of Object.entries(figures)) (row[name] ??= []).push(value);
  }

  formatMarkdown() {
    const columns = Object.keys(Object.values(this.#rows)[0]);
    const lines = [
      ['Median (range)', ...columns],
      ['---', ...columns.map(() => '---')],
      ...Object.entries(this.#rows).map(([name, row]) => [
        name,
        ...columns.map((column) => formatRange(row[column])),
      ]),
    ];
    return lines.map((cells) => `| ${cells.join(' | ')} |`).join('\n');
  }
}
