#!/usr/bin/env node
// Measures the speed of a backup, of its roll-forward and of its restore.
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { runProcess, startProcess, waybillBinary } from '../tests/harness/process.js';
import { FigureTable, getReport } from './measurement.js';

const { values: options } = parseArgs({
  options: {
    binaries: { type: 'string', default: waybillBinary },
    shards: { type: 'string', default: '3' },
    documents: { type: 'string', default: '1000000' },
    'update-seconds': { type: 'string', default: '15' },
    rounds: { type: 'string', default: '3' },
  },
});

/**
 * @param {string} binary
 * @param {string[]} argumentList
 */
async function timeCommand(binary, argumentList) {
  const startMs = performance.now();
  await runProcess(binary, argumentList);
  return (performance.now() - startMs) / 1000;
}

/**
 * Each time is that of the whole command, with its verification.
 * @param {string} binary
 * @param {string} directory
 */
async function measureCommands(binary, directory) {
  const shards = Number(options.shards);
  const [backup, archive, rolled] = ['backup', 'archive', 'rolled'].map((name) =>
    path.join(directory, name),
  );
  const settings = { cache_bytes: '1GiB', log_window_bytes: '1GiB' };
  const cluster = await startCluster({ binary, shards, settings });
  const target = ['--directory', cluster.directory];
  const load = { uri: cluster.uri, documents: options.documents, 'skip-verification': true };
  let archiver;
  try {
    await getReport(
      startBench({ ...load, ranges: 16 * shards, 'stop-balancer': true, duration: 0 }),
    );
    archiver = startProcess(binary, ['archive', ...target, '--output', archive]);
    await sleep(5000);
    const backupSeconds = await timeCommand(binary, ['backup', ...target, '--output', backup]);
    const { totals } = await getReport(
      startBench({
        ...{ ...load, 'skip-load': true, mix: 'update=100', connections: 256 },
        ...{ warmup: 0, duration: options['update-seconds'] },
      }),
    );
    await sleep(3000);
    const rollSeconds = await timeCommand(binary, [
      ...['roll-forward', '--input', backup, '--archive', archive, '--output', rolled],
    ]);
    archiver.child.kill('SIGKILL');
    await (await cluster.connect()).db('ravelo').dropDatabase();
    const restoreSeconds = await timeCommand(binary, ['restore', '--input', backup, ...target]);
    const shardMebibytes = (Number(options.documents) * 2048) / 2 ** 20 / shards;
    return {
      'Backup, MiB/s per shard': shardMebibytes / backupSeconds,
      'Files, MiB': parseInt(await runProcess('du', ['-sm', backup])),
      'Roll-forward, s': rollSeconds,
      'Changes/s per shard': totals.operations / rollSeconds / shards,
      'Restore, MiB/s per shard': shardMebibytes / restoreSeconds,
    };
  } finally {
    archiver?.child.kill('SIGKILL');
    await cluster.destroy();
  }
}

const table = new FigureTable();
for (let round = 0; round < Number(options.rounds); round++) {
  for (const binary of options.binaries.split(',')) {
    const directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-backup-'));
    try {
      table.addFigures(binary, await measureCommands(binary, directory));
    } finally {
      await rm(directory, { recursive: true, force: true });
    }
  }
}
console.log(table.formatMarkdown());
