#!/usr/bin/env node
// Compares Waybill, earlier commits and MongoDB on the same CPUs with the same generator.
import { existsSync } from 'node:fs';
import { mkdir, mkdtemp, rm, writeFile } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { repositoryRoot, runProcess } from '../tests/harness/process.js';
import { drawLatencyPlot } from './latency_plot.js';
import { parseSettings, startMeasuredCluster } from './measurement.js';
import { formatRange, formatTable } from './results.js';
import { floorFlagNames, floorVariants, getVariants, singleRouterVariants } from './workloads.js';

const cpuCount = os.availableParallelism();
const serverCpuCount = Math.max(1, Math.min(12, Math.floor(cpuCount * 0.75)));
const flags = /** @type {const} */ ({
  systems: { type: 'string', default: 'waybill,a1fd0de,mongodb' },
  workloads: { type: 'string', default: 'main' },
  'load-shares': { type: 'string', default: '0.1,0.3,0.5,0.7,0.9' },
  rounds: { type: 'string', default: '3' },
  documents: { type: 'string', default: '500000' },
  ranges: { type: 'string', default: '240' },
  'move-interval-ms': { type: 'string', default: '5000' },
  connections: { type: 'string', default: '256' },
  'many-connections': { type: 'string', default: '10000' },
  warmup: { type: 'string', default: '5' },
  duration: { type: 'string', default: '20' },
  seed: { type: 'string', default: '1' },
  shards: { type: 'string', default: '3' },
  routers: { type: 'string', default: '2' },
  'cache-gib': { type: 'string', default: '3' },
  'server-cpus': { type: 'string', default: `0-${serverCpuCount - 1}` },
  'generator-cpus': {
    type: 'string',
    default: `${serverCpuCount % cpuCount}-${Math.min(cpuCount, serverCpuCount + 4) - 1}`,
  },
  'output-directory': { type: 'string', default: path.join(repositoryRoot, 'build/comparison') },
  'bench-flags': { type: 'string', default: '' },
  'skip-floor': { type: 'boolean', default: false },
  help: { type: 'boolean', default: false },
});
const options = parseArgs({ options: flags }).values;
const variants = getVariants(Number(options.documents), Number(options['many-connections']));
const cacheBytes = Number(options['cache-gib']) * 2 ** 30;
const extraFlags = parseSettings(options['bench-flags'].split(',').filter(Boolean));
const generatorCpus = options['generator-cpus'].split(',').flatMap((interval) => {
  const [first, last = first] = interval.split('-').map(Number);
  return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
});

function printUsage() {
  console.log(`Usage: benchmarks/compare.js [options]

--systems lists waybill (the working tree, optimized as for the package, or $WAYBILL_BINARY), secure
(the same with TLS and authentication), plain (the working tree without that optimization), mongodb,
git revisions, and absolute paths of binaries. A Waybill system may end in +SETTING=VALUE, repeated.
--workloads lists main, latency (main, then open loop at --load-shares of its throughput), wide (every
variant) and variants: ${Object.keys(variants).join(', ')}.
--bench-flags lists NAME=VALUE flags of \`waybill bench\` for every workload, such as document-bytes=3000.

Defaults:`);
  for (const [name, flag] of Object.entries(flags)) {
    console.log(`  --${name} ${flag.type === 'string' ? flag.default : ''}`);
  }
}

/**
 * @param {string} sourceDirectory
 * @param {string} target
 */
async function buildTarget(sourceDirectory, target) {
  console.error(`building ${target} in ${sourceDirectory}`);
  await runProcess('cmake', ['--preset', 'release'], { cwd: sourceDirectory });
  const buildDirectory = path.join(sourceDirectory, 'build/release');
  await runProcess('cmake', ['--build', buildDirectory, '--target', target]);
  return path.join(buildDirectory, target);
}

async function buildOptimized() {
  console.error('building the optimized binary');
  await runProcess(path.join(repositoryRoot, 'scripts/build_optimized.sh'), []);
  return path.join(repositoryRoot, 'build/optimized/waybill');
}

/** @type {Promise<string> | undefined} */
let optimizedBuild;

/**
 * Installs or builds a system. Returns its Waybill binary, or undefined for MongoDB.
 * @param {string} system
 */
async function prepareSystem(system) {
  if (system === 'waybill' || system === 'secure') {
    return process.env.WAYBILL_BINARY ?? (await (optimizedBuild ??= buildOptimized()));
  }
  if (system === 'plain') return buildTarget(repositoryRoot, 'waybill');
  if (path.isAbsolute(system)) return system;
  if (system === 'mongodb') {
    await runProcess(path.join(repositoryRoot, 'scripts/install_peers.sh'), ['mongodb']);
    return undefined;
  }
  const runGit = (/** @type {string[]} */ argumentList) =>
    runProcess('git', argumentList, { cwd: repositoryRoot });
  const commit = (await runGit(['rev-parse', '--verify', `${system}^{commit}`])).trim();
  const directory = path.join(repositoryRoot, 'build/revisions', commit);
  if (!existsSync(directory)) {
    await runGit(['clone', '--quiet', '--shared', '--no-checkout', '.', directory]);
  }
  await runGit(['-C', directory, 'checkout', '--quiet', commit]);
  return buildTarget(directory, 'waybill');
}

/**
 * @param {string} system
 * @param {string | undefined} binary
 */
function startSystem(system, binary) {
  const [name, ...assignments] = system.split('+');
  return startMeasuredCluster(
    { ...options, system: binary ? 'waybill' : 'mongodb', set: assignments },
    { cache_bytes: String(cacheBytes) },
    { binary, isSecure: name === 'secure' },
  );
}

/**
 * Runs the workloads on `cluster`, yields one result for each, and destroys the cluster.
 * @param {Awaited<ReturnType<typeof startMeasuredCluster>>} cluster
 * @param {string[]} workloads
 * @param {number} round
 */
async function* runWorkloads(cluster, workloads, round) {
  const { documents, ranges, connections, warmup, duration } = options;
  /**
   * @param {string} workload
   * @param {import('./workloads.js').Flags} [workloadFlags]
   * @returns {Promise<{workload: string, report?: any, failure?: string}>}
   */
  const runWorkload = async (workload, workloadFlags) => {
    const benchFlags = {
      uri: singleRouterVariants.includes(workload) ? cluster.getRouterUri(0) : cluster.uri,
      ...{ documents, ranges, connections, warmup, duration },
      seed: Number(options.seed) + round,
      threads: generatorCpus.length,
      'move-interval-ms': options['move-interval-ms'],
      'server-pids': (await cluster.getPids()).join(','),
      ...workloadFlags,
      ...extraFlags,
    };
    try {
      const bench = startBench(benchFlags, { cpus: options['generator-cpus'] });
      const { exitCode, stderr, report } = await bench.result;
      if (exitCode !== 0) console.error(stderr);
      return { workload, report };
    } catch (error) {
      return { workload, failure: String(error) };
    }
  };
  try {
    for (const workload of workloads) {
      const result = await runWorkload(
        workload === 'latency' ? 'main' : workload,
        variants[workload],
      );
      yield result;
      if (workload !== 'latency' || !result.report) continue;
      for (const share of options['load-shares'].split(',').map(Number)) {
        const rate = Math.ceil(share * result.report.operations_per_second);
        yield await runWorkload(`load_${share}`, { rate, 'skip-load': true });
      }
    }
  } finally {
    await cluster.destroy();
  }
}

/**
 * @param {string} program
 * @param {import('./workloads.js').Flags} programFlags
 */
async function runFloorProgram(program, programFlags) {
  const directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-floor-'));
  const allFlags = { ...programFlags, directory, 'client-cpus': generatorCpus.join(',') };
  const argumentList = Object.entries(allFlags).map(([name, value]) => `--${name}=${value}`);
  try {
    return JSON.parse(await runProcess(program, argumentList, { cpus: options['server-cpus'] }));
  } finally {
    await rm(directory, { recursive: true });
  }
}

/**
 * Returns the floor of a variant as the run of a system called "floor".
 * @param {string} program
 * @param {string} workload
 * @param {number} round
 */
async function measureWorkloadFloor(program, workload, round) {
  const { documents, connections, duration } = options;
  const benchFlags = { documents, connections, ...variants[workload], ...extraFlags };
  const figures = await runFloorProgram(program, {
    ...Object.fromEntries(
      Object.entries(benchFlags).filter(([name]) => floorFlagNames.includes(name)),
    ),
    ...{ workload, duration, 'cache-bytes': cacheBytes },
  });
  const report = { ...figures, correct: true, latencies: {}, totals: { errors: 0 } };
  return { round, system: 'floor', workload, report };
}

/**
 * Writes results.json, summary.md and latency.svg, and returns the summary.
 * @param {import('./results.js').Run[]} runs
 * @param {Record<string, number>[]} floors
 */
async function writeResults(runs, floors) {
  const floorLines = Object.keys(floors[0] ?? {}).map(
    (name) => `- floor ${name}: ${formatRange(floors.map((floor) => floor[name]))}\n`,
  );
  const summary = `${formatTable(runs)}\n${floorLines.join('')}`;
  const host = { cpu: os.cpus()[0].model, cpuCount, kernel: os.release() };
  const files = {
    'results.json': JSON.stringify({ host, options, floors, runs }),
    'summary.md': summary,
    'latency.svg': drawLatencyPlot(runs),
  };
  await mkdir(options['output-directory'], { recursive: true });
  for (const [name, content] of Object.entries(files)) {
    if (content) await writeFile(path.join(options['output-directory'], name), content);
  }
  return summary;
}

async function compareSystems() {
  const workloads = options.workloads
    .split(',')
    .flatMap((name) => (name === 'wide' ? Object.keys(variants) : [name]));
  for (const name of workloads) {
    if (!['main', 'latency', ...Object.keys(variants)].includes(name)) {
      throw new Error(`--workloads has the unknown name "${name}"; see --help`);
    }
  }
  if (!process.env.WAYBILL_BINARY) await buildTarget(repositoryRoot, 'waybill');
  const flooredWorkloads = options['skip-floor'] ? [] : workloads;
  const floorProgram =
    flooredWorkloads.some((name) => !(name in variants)) &&
    (await buildTarget(repositoryRoot, 'waybill_floor'));
  const flooredVariants = flooredWorkloads.filter((name) => floorVariants.includes(name));
  const workloadFloorProgram =
    flooredVariants.length > 0 ? await buildTarget(repositoryRoot, 'waybill_workload_floor') : '';
  /** @type {Map<string, string | undefined>} */
  const binaries = new Map();
  for (const system of options.systems.split(','))
    binaries.set(system, await prepareSystem(system.split('+')[0]));

  /** @type {import('./results.js').Run[]} */
  const runs = [];
  const floors = [];
  for (let round = 0; round < Number(options.rounds); round++) {
    const documents = Math.ceil(Number(options.documents) / Number(options.shards));
    if (floorProgram) floors.push(await runFloorProgram(floorProgram, { documents }));
    for (const workload of flooredVariants) {
      runs.push(await measureWorkloadFloor(workloadFloorProgram, workload, round));
    }
    for (const [system, binary] of binaries) {
      const cluster = await startSystem(system, binary);
      for await (const result of runWorkloads(cluster, workloads, round)) {
        const { workload, report, failure } = result;
        const outcome =
          failure ??
          `${report.operations_per_second} operations/s, ` +
            `${report.server_cpu_us_per_operation} µs each, correct: ${report.correct}`;
        console.error(`round ${round + 1} ${system} ${workload}: ${outcome}`);
        runs.push({ round, system, ...result });
        await writeResults(runs, floors);
      }
    }
  }
  console.log(await writeResults(runs, floors));
  process.exitCode = runs.every((run) => run.report?.correct) ? 0 : 1;
}

if (options.help) printUsage();
else await compareSystems();
