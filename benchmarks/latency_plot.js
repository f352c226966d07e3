// Draws p99 latency against throughput, on logarithmic axes.
import { getMedian, selectReports } from './results.js';

const area = { left: 70, right: 560, top: 20, bottom: 380 };
const colors = ['#0072b2', '#d55e00', '#009e73', '#cc79a7'];

/**
 * Returns the powers of ten that enclose `values`, and the position of a value between them.
 * @param {number[]} values
 * @param {number} start
 * @param {number} end
 */
function makeAxis(values, start, end) {
  const low = Math.floor(Math.log10(Math.min(...values)));
  const high = Math.floor(Math.log10(Math.max(...values))) + 1;
  return {
    ticks: Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index)),
    getPosition: (/** @type {number} */ value) =>
      Math.round(start + ((end - start) * (Math.log10(value) - low)) / (high - low)),
  };
}

/**
 * Returns an SVG image of the medians of the open-loop runs, or null if there is none.
 * @param {import('./results.js').Run[]} runs
 */
export function drawLatencyPlot(runs) {
  const workloads = [...new Set(runs.map((run) => run.workload))].filter((name) =>
    name.startsWith('load_'),
  );
  const series = [...new Set(runs.map((run) => run.system))].flatMap((system, index) =>
    ['reads', 'writes'].map((kind) => ({
      label: `${system} ${kind}`,
      color: colors[index % colors.length],
      dashes: kind === 'writes' ? '6 4' : 'none',
      points: workloads
        .map((workload) => selectReports(runs, system, workload))
        .map((reports) => ({
          rate: getMedian(reports.map((report) => report.operations_per_second)),
          latency: getMedian(
            reports.map((report) => report.latencies[`all_${kind}`]?.p99_us / 1000),
          ),
        }))
        .filter((point) => point.rate > 0 && point.latency > 0),
    })),
  );
  const allPoints = series.flatMap(({ points }) => points);
  if (allPoints.length === 0) return null;
  const x = makeAxis(
    allPoints.map(({ rate }) => rate),
    area.left,
    area.right,
  );
  const y = makeAxis(
    allPoints.map(({ latency }) => latency),
    area.bottom,
    area.top,
  );
  const elements = [
    '<rect width="760" height="430" fill="white"/>',
    '<text x="315" y="420" text-anchor="middle">Operations per second</text>',
    '<text transform="translate(18 200) rotate(-90)" text-anchor="middle">p99 latency (ms)</text>',
  ];
  for (const tick of x.ticks) {
    elements.push(
      `<path d="M${x.getPosition(tick)} ${area.top}V${area.bottom}" stroke="#ddd"/>`,
      `<text x="${x.getPosition(tick)}" y="398" text-anchor="middle">${tick.toLocaleString('en-US')}</text>`,
    );
  }
  for (const tick of y.ticks) {
    elements.push(
      `<path d="M${area.left} ${y.getPosition(tick)}H${area.right}" stroke="#ddd"/>`,
      `<text x="62" y="${y.getPosition(tick) + 4}" text-anchor="end">${tick.toLocaleString('en-US')}</text>`,
    );
  }
  for (const [index, { label, color, dashes, points }] of series.entries()) {
    const positions = points.map(({ rate, latency }) => [
      x.getPosition(rate),
      y.getPosition(latency),
    ]);
    const stroke = `fill="none" stroke="${color}" stroke-width="2" stroke-dasharray="${dashes}"`;
    elements.push(
      `<polyline points="${positions.join(' ')}" ${stroke}/>`,
      ...positions.map(([left, top]) => `<circle cx="${left}" cy="${top}" r="3" fill="${color}"/>`),
      `<path d="M580 ${30 + 20 * index}h30" ${stroke}/>`,
      `<text x="618" y="${34 + 20 * index}">${label}</text>`,
    );
  }
  const attributes = 'viewBox="0 0 760 430" font-family="sans-serif" font-size="13"';
  return `<svg xmlns="http://www.w3.org/2000/svg" ${attributes}>\n${elements.join('\n')}\n</svg>\n`;
}
