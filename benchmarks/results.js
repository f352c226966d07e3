// Summarizes the runs of compare.js.

/**
 * @typedef {object} Run
 * @property {number} round
 * @property {string} system
 * @property {string} workload "main", "load_<share>" or the name of a variant.
 * @property {any} [report] The last line of `waybill bench`.
 * @property {string} [failure] Why the run has no report.
 */

/** @param {number[]} values */
export function getMedian(values) {
  const sorted = values.toSorted((left, right) => left - right);
  return (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
}

/**
 * Returns "median (minimum-maximum)".
 * @param {number[]} values
 */
export function formatRange(values) {
  if (values.length === 0 || values.some(Number.isNaN)) return '';
  const [median, minimum, maximum] = [
    getMedian(values),
    Math.min(...values),
    Math.max(...values),
  ].map((value) => value.toLocaleString('en-US', { maximumSignificantDigits: 3 }));
  return values.length === 1 ? median : `${median} (${minimum}-${maximum})`;
}

/**
 * @param {string[]} header
 * @param {string[][]} rows
 */
export function formatMarkdownTable(header, rows) {
  const lines = [header, header.map(() => '---'), ...rows];
  return lines.map((cells) => `| ${cells.join(' | ')} |`).join('\n');
}

/**
 * Returns the reports of the correct runs of one workload on one system.
 * @param {Run[]} runs
 * @param {string} system
 * @param {string} workload
 */
export function selectReports(runs, system, workload) {
  return runs
    .filter((run) => run.system === system && run.workload === workload && run.report?.correct)
    .map((run) => run.report);
}

/**
 * Returns a Markdown table with one row per workload and system.
 * @param {Run[]} runs
 */
export function formatTable(runs) {
  /** @type {Record<string, (report: any) => number>} */
  const columns = {
    'Operations/s': (report) => report.operations_per_second,
    'CPU µs/operation': (report) => report.server_cpu_us_per_operation,
    'Read p99 ms': (report) => report.latencies.all_reads?.p99_us / 1000,
    'Write p99 ms': (report) => report.latencies.all_writes?.p99_us / 1000,
    'Read p99.9 ms': (report) => report.latencies.all_reads?.p999_us / 1000,
    'Write p99.9 ms': (report) => report.latencies.all_writes?.p999_us / 1000,
    Errors: (report) => report.totals.errors,
  };
  const header = [
    'Workload',
    'System',
    'Correct runs',
    ...Object.keys(columns),
    'Per core vs MongoDB',
  ];
  const rows = [];
  for (const workload of new Set(runs.map((run) => run.workload))) {
    const getMedianCpu = (/** @type {string} */ system) =>
      getMedian(selectReports(runs, system, workload).map(columns['CPU µs/operation']));
    for (const system of new Set(runs.map((run) => run.system))) {
      const reports = selectReports(runs, system, workload);
      const runCount = runs.filter(
        (run) => run.system === system && run.workload === workload,
      ).length;
      if (runCount === 0) continue;
      const ratio = getMedianCpu('mongodb') / getMedianCpu(system);
      rows.push([
        ...[workload, system, `${reports.length} of ${runCount}`],
        ...Object.values(columns).map((getValue) => formatRange(reports.map(getValue))),
        Number.isFinite(ratio) ? `${ratio.toFixed(1)}x` : '',
      ]);
    }
  }
  return `${formatMarkdownTable(header, rows)}\n`;
}
