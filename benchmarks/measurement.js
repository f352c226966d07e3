// Shared by the benchmarks that measure one cluster under checked load.
import { readFileSync, readdirSync } from 'node:fs';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { MongodbCluster } from '../tests/harness/mongodb_cluster.js';
import { formatMarkdownTable, formatRange } from './results.js';

/** The parseArgs options that describe a cluster and its load generator. */
export const clusterFlags = /** @type {const} */ ({
  system: { type: 'string', default: 'waybill' },
  shards: { type: 'string', default: '3' },
  routers: { type: 'string', default: '2' },
  documents: { type: 'string', default: '500000' },
  'server-cpus': { type: 'string' },
  'generator-cpus': { type: 'string' },
  'generator-threads': { type: 'string', default: '4' },
  set: { type: 'string', multiple: true },
});

/**
 * @typedef {ReturnType<typeof import('node:util').parseArgs<{options: typeof clusterFlags}>>['values']} ClusterFlagValues
 * @typedef {Parameters<typeof startBench>[0]} BenchFlags
 */

/**
 * @param {Pick<ClusterFlagValues, 'system' | 'shards' | 'routers' | 'server-cpus' | 'set'>} options
 * @param {Record<string, string>} [settings] Waybill's settings, which --set overrides. MongoDB takes
 *   only cache_bytes, as a number of bytes.
 * @param {{binary?: string, isSecure?: boolean}} [waybillOptions] See ClusterOptions.
 */
export function startMeasuredCluster(options, settings = {}, waybillOptions = {}) {
  const layout = {
    shards: Number(options.shards),
    routers: Number(options.routers),
    cpus: options['server-cpus'],
  };
  if (options.system === 'mongodb') {
    const cacheGibibytes = Number(settings.cache_bytes ?? 3 * 2 ** 30) / 2 ** 30;
    return new MongodbCluster({ ...layout, members: 3, cacheGibibytes }).create();
  }
  if (options.system !== 'waybill') {
    throw new Error(`--system is "${options.system}"; expected waybill or mongodb`);
  }
  return startCluster({
    ...layout,
    ...waybillOptions,
    settings: { ...settings, ...parseSettings(options.set ?? []) },
  });
}

/**
 * Starts `waybill bench` on `cluster` with the balancer stopped.
 * @param {{uri: string}} cluster
 * @param {ClusterFlagValues} options
 * @param {BenchFlags} flags
 */
export function startLoad(cluster, options, flags) {
  const { documents, 'generator-threads': threads, 'generator-cpus': cpus } = options;
  const commonFlags = { uri: cluster.uri, documents, threads, 'stop-balancer': true };
  return startBench({ ...commonFlags, ...flags }, { cpus });
}

/**
 * Loads the documents, and returns the operations per second of a closed loop.
 * @param {{uri: string}} cluster
 * @param {ClusterFlagValues} options
 * @param {BenchFlags} [flags]
 * @returns {Promise<number>}
 */
export async function measurePeak(cluster, options, flags) {
  const bench = startLoad(cluster, options, { connections: 256, warmup: 2, duration: 5, ...flags });
  return (await getReport(bench)).operations_per_second;
}

/**
 * Returns the report of a `waybill bench` run. Throws unless every check held.
 * @param {ReturnType<typeof import('../tests/harness/bench.js').startBench>} bench
 */
export async function getReport(bench) {
  const { exitCode, stderr, report } = await bench.result;
  if (exitCode !== 0) throw new Error(`waybill bench exited with code ${exitCode}\n${stderr}`);
  return report;
}

/** Returns the CPU time that the hypervisor has withheld from the whole machine since its boot. */
export function readStolenCpuMs() {
  const msPerClockTick = 10;
  return msPerClockTick * Number(readFileSync('/proc/stat', 'utf8').split(/\s+/)[8]);
}

/**
 * Converts "NAME=VALUE" strings to the settings of startCluster.
 * @param {string[]} assignments
 * @returns {Record<string, string>}
 */
export function parseSettings(assignments) {
  return Object.fromEntries(assignments.map((assignment) => assignment.split('=')));
}

/**
 * Returns the user and kernel time of `pids` together.
 * @param {number[]} pids
 */
export function readCpuMs(pids) {
  const msPerClockTick = 10;
  const ticks = pids.map((pid) => {
    const fields = readFileSync(`/proc/${pid}/stat`, 'utf8').split(') ')[1].split(' ');
    return Number(fields[11]) + Number(fields[12]);
  });
  return ticks.reduce((sum, count) => sum + count) * msPerClockTick;
}

/**
 * Returns the name, the wake-ups, the context switches and the CPU time of each thread of `pids`. The
 * time is precise to a microsecond.
 * @param {number[]} pids
 */
export function readThreads(pids) {
  const paths = pids.flatMap((pid) =>
    readdirSync(`/proc/${pid}/task`).map((thread) => `/proc/${pid}/task/${thread}`),
  );
  return paths.flatMap((threadPath) => {
    try {
      const [cpuNs, , switchCount] = readFileSync(`${threadPath}/schedstat`, 'utf8')
        .split(' ')
        .map(Number);
      const status = readFileSync(`${threadPath}/status`, 'utf8');
      const name = /^Name:\t(.*)/.exec(status)?.[1] ?? '';
      const wakeUpCount = Number(/^voluntary_ctxt_switches:\s+(\d+)/m.exec(status)?.[1]);
      return [{ path: threadPath, name, cpuMs: cpuNs / 1e6, wakeUpCount, switchCount }];
    } catch {
      // The thread has ended.
      return [];
    }
  });
}

/**
 * Returns the CPU time of the RocksDB compaction threads of `pids`.
 * @param {number[]} pids
 */
export function readCompactionCpuMs(pids) {
  const threads = readThreads(pids).filter(({ name }) => name.startsWith('rocksdb:low'));
  return threads.reduce((sum, { cpuMs }) => sum + cpuMs, 0);
}

/**
 * Returns the resident memory of a process: all of it (VmRSS), its peak (VmHWM), or without mapped
 * files (RssAnon).
 * @param {number} pid
 * @param {'VmRSS' | 'VmHWM' | 'RssAnon'} field A field of /proc/PID/status.
 */
export function readResidentBytes(pid, field) {
  const status = readFileSync(`/proc/${pid}/status`, 'utf8');
  return 1024 * Number(new RegExp(`^${field}:\\s+(\\d+)`, 'm').exec(status)?.[1]);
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
    const columns = [...new Set(Object.values(this.#rows).flatMap(Object.keys))];
    const rows = Object.entries(this.#rows).map(([name, row]) => [
      name,
      ...columns.map((column) => formatRange(row[column] ?? [])),
    ]);
    return formatMarkdownTable(['Median (range)', ...columns], rows);
  }
}
