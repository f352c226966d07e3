#!/usr/bin/env node
// Measures the server CPU time and the wall time of common query shapes on Waybill and on MongoDB,
// with one client, and fails unless both give the same answers.
// Usage: benchmarks/query_shapes.js [--documents 1000000] [--rounds 3] [--seconds 1] [--only REGEX]
//                                   [--systems waybill,mongodb] [--server-cpus LIST] [--set NAME=VALUE]
//                                   [--summary]
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { parseArgs } from 'node:util';
import { makeCpuMeter } from './cpu_meter.js';
import { startMeasuredCluster } from './measurement.js';
import { listShapes } from './query_shapes/shapes.js';
import { importCollections } from './query_shapes/shipments.js';
import { formatMarkdownTable, formatRange, getMedian } from './results.js';

const { values: options } = parseArgs({
  options: {
    documents: { type: 'string', default: '1000000' },
    rounds: { type: 'string', default: '3' },
    seconds: { type: 'string', default: '1' },
    only: { type: 'string', default: '' },
    systems: { type: 'string', default: 'waybill,mongodb' },
    // Prints only the shapes with the highest ratios.
    summary: { type: 'boolean', default: false },
    'server-cpus': { type: 'string' },
    set: { type: 'string', multiple: true },
  },
});
const size = Number(options.documents);
const systems = options.systems.split(',');

/** @type {Map<string, Record<string, {cpuMs: number[], wallMs: number[]}>>} By shape and system. */
const samples = new Map();
/** @type {Map<string, string>} The digest of each shape's first answer. */
const digests = new Map();

/**
 * Checks the answer of one execution, which also warms the caches, and then measures further ones.
 * @param {Awaited<ReturnType<typeof makeCpuMeter>>} meter
 * @param {string} name
 * @param {() => Promise<unknown>} runQuery
 */
async function measureShape(meter, name, runQuery) {
  const digest = createHash('sha256')
    .update(JSON.stringify(await runQuery()))
    .digest('hex');
  assert.equal(digest, digests.get(name) ?? digest, `the answers of "${name}" differ`);
  digests.set(name, digest);
  let count = 0;
  let wallMs = 0;
  const cpuMs = await meter.measureShortJob(async () => {
    const startMs = performance.now();
    for (; wallMs < 1000 * Number(options.seconds); wallMs = performance.now() - startMs) {
      await runQuery();
      count++;
    }
  });
  return { cpuMs: cpuMs / count, wallMs: wallMs / count };
}

/** @param {string} system */
async function measureSystem(system) {
  const cluster = await startMeasuredCluster(
    { ...options, system, shards: '2', routers: '1' },
    { cache_bytes: String(2 ** 29) },
  );
  try {
    const database = await importCollections(await cluster.connect({ w: 'majority' }), size);
    const meter = await makeCpuMeter(await cluster.getPids());
    for (const [name, runQuery] of Object.entries(listShapes(database, size))) {
      if (!new RegExp(options.only).test(name)) continue;
      const { cpuMs, wallMs } = await measureShape(meter, name, runQuery);
      assert.ok(cpuMs > 0, `"${name}" took cpuMs=${cpuMs} on ${system}`);
      if (!options.summary)
        console.error(`${system} | ${name} | ${cpuMs.toFixed(2)} | ${wallMs.toFixed(2)}`);
      const row = samples.get(name) ?? {};
      samples.set(name, row);
      row[system] ??= { cpuMs: [], wallMs: [] };
      row[system].cpuMs.push(cpuMs);
      row[system].wallMs.push(wallMs);
    }
  } finally {
    await cluster.destroy();
  }
}

for (let round = 0; round < Number(options.rounds); round++) {
  for (const system of systems) await measureSystem(system);
}

const ratios = [...samples.values()].map(
  ({ waybill, mongodb }) => getMedian(waybill?.cpuMs ?? []) / getMedian(mongodb?.cpuMs ?? []),
);
const rows = [...samples].map(([name, row], index) => [
  name,
  ...systems.flatMap((system) => [formatRange(row[system].cpuMs), formatRange(row[system].wallMs)]),
  ratios[index].toFixed(2),
]);
const columns = systems.flatMap((system) => [`${system} CPU ms`, `${system} wall ms`]);
const shownRows = options.summary
  ? rows.toSorted((left, right) => Number(right.at(-1)) - Number(left.at(-1))).slice(0, 16)
  : rows;
console.log(formatMarkdownTable(['Shape', ...columns, 'CPU ratio'], shownRows));
console.log(
  `CPU ratio: median ${getMedian(ratios).toFixed(2)}, most ${Math.max(...ratios).toFixed(2)}`,
);
