// Hung, slow and failing disks.
import { readTargetMs, writeTargetMs } from '../trial.js';

/**
 * @param {string} name
 * @param {string} description
 * @param {import('../process_faults.js').FaultName} fault
 * @param {number} faultSeconds
 * @returns {import('../trial.js').BenchmarkCase}
 */
function makePrimaryDiskCase(name, description, fault, faultSeconds) {
  return {
    name,
    description,
    needsProcessFaults: true,
    // The data exceeds the cache, so that the store reads, writes back and syncs during the fault.
    cluster: { settings: { cache_bytes: '32MiB', max_replay_bytes: '16MiB' } },
    async run(trial) {
      await trial.startMainJob({ connections: 12_000 });
      const { primary } = await trial.getMembers();
      await trial.waitUntilSecond(1);
      await trial.processFaults.setFault([primary], fault);
      await trial.waitUntilSecond(1 + faultSeconds);
      await trial.finishMainJob(() => trial.processFaults.setFault([primary], 'none'));
      const figures = trial.getMainFigures({ maxStallMs: 500, allowsElection: true });
      return [...figures, await trial.processFaults.getHitFigure([primary])];
    },
  };
}

/** @type {import('../trial.js').BenchmarkCase[]} */
export const diskCases = [
  makePrimaryDiskCase('hung-store', "The primary's store syncs hang", 'hung_store_syncs', 15),
  makePrimaryDiskCase('hung-disk', "The primary's whole disk hangs", 'hung_disk', 5),
  makePrimaryDiskCase('slow-disk', "The primary's disk does 20 writes/s", 'slow_disk', 8),
  makePrimaryDiskCase('read-errors', "The primary's reads give EIO", 'read_errors', 5),
  {
    name: 'shard-without-writes',
    description: "One shard answers reads but no writes; the other's latency from 500 ms on",
    needsProcessFaults: true,
    async run(trial) {
      // A driver has 100 connections to each router, and holds none while it backs off.
      await trial.startMainJob({ connections: 200, threads: 2, 'overload-retries': 0 });
      const members = await trial.cluster.getMembers('shard0');
      await trial.waitUntilSecond(-0.5);
      await trial.processFaults.setFault(members, 'hung_disk');
      await trial.waitUntilSecond(6);
      await trial.finishMainJob(() => trial.processFaults.setFault(members, 'none'));
      const { unsent_operations: unsentCount, operations } = trial.report.totals;
      return [
        {
          name: 'read_p99_ms',
          value: trial.getLatencyMs('reads_on_shard1', 'p99'),
          max: readTargetMs,
        },
        {
          name: 'write_p99_ms',
          value: trial.getLatencyMs('writes_on_shard1', 'p99'),
          max: writeTargetMs,
        },
        // Requests that never got a connection have no latency.
        { name: 'unsent_percent', value: (100 * unsentCount) / (unsentCount + operations), max: 1 },
        await trial.processFaults.getHitFigure(members),
      ];
    },
  },
];
