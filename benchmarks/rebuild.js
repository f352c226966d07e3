#!/usr/bin/env node
// Pushes a follower off a short log under checked load, kills it several times while it rebuilds,
// and checks that it ends identical to the other members. Then times undisturbed rebuilds.
// Exits with an error if any check fails.
import assert from 'node:assert/strict';
import { rm } from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startBench } from '../tests/harness/bench.js';
import { startCluster } from '../tests/harness/cluster.js';
import { runProcess, waitUntil, waybillBinary } from '../tests/harness/process.js';
import { FigureTable, getReport, parseSettings } from './measurement.js';

const options = parseArgs({
  options: {
    documents: { type: 'string', default: '500000' },
    rate: { type: 'string', default: '12500' },
    'log-window-mib': { type: 'string', default: '8' },
    // Slow enough that the copy outlasts the log window.
    'throttled-mib-per-second': { type: 'string', default: '50' },
    kills: { type: 'string', default: '3' },
    'timed-rounds': { type: 'string', default: '3' },
    set: { type: 'string', multiple: true, default: [] },
  },
}).values;
const mebibyte = 2 ** 20;
const timeoutMs = 600_000;
const cluster = await startCluster({
  shards: 1,
  routers: 1,
  settings: {
    log_window_bytes: Number(options['log-window-mib']) * mebibyte,
    maintenance_bytes_per_second: Number(options['throttled-mib-per-second']) * mebibyte,
    ...parseSettings(options.set),
  },
});

/** @typedef {import('../tests/harness/cluster.js').NodeStatus & Record<string, any>} MemberStatus */

/**
 * Returns the member's status once it satisfies `predicate`.
 * @param {string} name
 * @param {string} description
 * @param {(member: MemberStatus) => boolean} predicate
 * @returns {Promise<MemberStatus>}
 */
function waitForMember(name, description, predicate) {
  const findMember = async () =>
    (await cluster.getNodes()).find((node) => node.name === name && predicate(node));
  return waitUntil(`${name} ${description}`, findMember, timeoutMs);
}

async function findFollower() {
  await cluster.waitUntilHealthy();
  return (await cluster.getMembers('shard0')).filter((member) => member.state === 'follower')[0];
}

/**
 * Waits until the member has rebuilt and caught up. Returns the size of the checkpoint.
 * @param {MemberStatus} member
 */
async function waitForRebuild(member) {
  let totalBytes = 0;
  await waitForMember(member.name, 'has rebuilt', (status) => {
    totalBytes = status.rebuild_total_bytes ?? totalBytes;
    return totalBytes > 0 && status.state === 'follower';
  });
  assert.equal(await cluster.sumMetric([member], 'waybill_snapshot_rebuilds_total'), 1);
  return totalBytes;
}

/** Returns how many seconds of writes the primary's log holds. */
async function measureLogWindow() {
  const primary = await cluster.waitForPrimary('shard0');
  const countBytes = () => cluster.sumMetric([primary], 'waybill_log_written_bytes_total');
  const initialBytes = await countBytes();
  await sleep(2000);
  return (2 * Number(options['log-window-mib']) * mebibyte) / ((await countBytes()) - initialBytes);
}

async function runInterruptedRebuild() {
  let follower = await findFollower();
  await cluster.killNodes(follower);
  const windowSeconds = await measureLogWindow();
  await sleep(1500 * windowSeconds);
  const startTime = performance.now();
  const killCount = Number(options.kills);
  for (let kill = 1; kill <= killCount; kill++) {
    await cluster.startNode(follower);
    const share = kill / (killCount + 2);
    follower = await waitForMember(
      follower.name,
      `has copied ${share} of a checkpoint`,
      (status) => status.rebuild_copied_bytes > share * status.rebuild_total_bytes,
    );
    await cluster.killNodes(follower);
  }
  await cluster.startNode(follower);
  const totalBytes = await waitForRebuild(follower);
  const transferredBytes = await cluster.sumMetric(
    [follower],
    'waybill_rebuild_transferred_bytes_total',
  );
  console.log(
    `With a log window of ${windowSeconds.toFixed(1)} s and ${killCount} kills, ${follower.name} rebuilt ` +
      `in ${((performance.now() - startTime) / 1000).toFixed(1)} s. Its last attempt transferred ` +
      `${Math.round(transferredBytes / 1e6)} of ${Math.round(totalBytes / 1e6)} MB.`,
  );
}

async function timeRebuilds() {
  await cluster.runCommand('restart', '--set', 'maintenance_bytes_per_second=0');
  const table = new FigureTable();
  for (let round = 0; round < Number(options['timed-rounds']); round++) {
    const follower = await findFollower();
    await cluster.killNodes(follower);
    await rm(follower.data_directory, { recursive: true });
    await cluster.startNode(follower);
    const startTime = performance.now();
    const totalBytes = await waitForRebuild(follower);
    const elapsedMs = performance.now() - startTime;
    table.addFigures('Empty disk to follower, unthrottled', {
      'Checkpoint, MB': totalBytes / 1e6,
      Seconds: elapsedMs / 1000,
      'MB/s': totalBytes / 1000 / elapsedMs,
    });
  }
  console.log(table.formatMarkdown());
}

async function compareMembers() {
  console.log(
    await runProcess(waybillBinary, ['compare-members', '--directory', cluster.directory]),
  );
}

try {
  const bench = startBench({
    uri: cluster.uri,
    documents: options.documents,
    rate: options.rate,
    connections: 256,
    duration: 3600,
  });
  try {
    await bench.waitUntilRunning();
    await runInterruptedRebuild();
    await compareMembers();
    if (Number(options['timed-rounds']) > 0) await timeRebuilds();
  } finally {
    bench.stop();
  }
  const { totals } = await getReport(bench);
  console.log(`Every answer was correct; ${totals.errors} requests failed.`);
} finally {
  await cluster.destroy();
}
