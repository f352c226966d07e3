#!/usr/bin/env node
// Compares replication settings on one shard under the main job, open loop, in alternating rounds.
//
// The default rate is one shard's share of the full peak. Each argument is one variant: NAME=VALUE
// settings joined by commas, or "default".
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { FigureTable, getReport, parseSettings } from './measurement.js';

const defaultVariants = [
  'default',
  'group_commit_interval_ms=0,deferred_follower_interval_ms=0',
  'deferred_follower_interval_ms=0',
  'group_commit_interval_ms=3',
  'use_direct_io=false',
  'use_direct_io=false,prewrite_log_segments=false',
  'prewrite_log_segments=false',
];
const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    rate: { type: 'string', default: '12500' },
    duration: { type: 'string', default: '5' },
    rounds: { type: 'string', default: '3' },
  },
});

/** @param {string} variant */
async function measureVariant(variant) {
  const settings = variant === 'default' ? {} : parseSettings(variant.split(','));
  const cluster = await startCluster({ shards: 1, routers: 1, settings });
  try {
    const data = { uri: cluster.uri, documents: 20_000, 'stop-balancer': true, threads: 2 };
    await getReport(startBench({ ...data, duration: 0 }));
    const members = await cluster.getMembers('shard0');
    const countSyncs = () => cluster.sumMetric(members, 'waybill_log_sync_seconds_count');
    const countEntries = () => cluster.sumMetric(members, 'waybill_log_entries_total');
    const [initialSyncs, initialEntries] = [await countSyncs(), await countEntries()];
    const report = await getReport(
      startBench({
        ...data,
        ...{
          'skip-load': true,
          connections: 256,
          rate: options.rate,
          warmup: 1,
          duration: options.duration,
        },
        'server-pids': members.map((member) => String(member.pid)),
      }),
    );
    const writeCount = ((await countEntries()) - initialEntries) / members.length;
    return {
      'Member CPU µs/operation': report.server_cpu_us_per_operation,
      'Syncs/write': ((await countSyncs()) - initialSyncs) / writeCount,
      'Write p50 ms': report.latencies.all_writes.p50_us / 1000,
      'Write p99 ms': report.latencies.all_writes.p99_us / 1000,
      'Read p99 ms': report.latencies.all_reads.p99_us / 1000,
    };
  } finally {
    await cluster.destroy();
  }
}

const table = new FigureTable();
for (let round = 0; round < Number(options.rounds); round++) {
  for (const variant of positionals.length > 0 ? positionals : defaultVariants) {
    table.addFigures(variant, await measureVariant(variant));
  }
}
console.log(table.formatMarkdown());
