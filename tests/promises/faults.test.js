// Records and checks histories on a local cluster while its processes and disks fail.
// PROMISE_ROUNDS=10 repeats the faults. A failed test keeps its history and prints the path.
import assert from 'node:assert/strict';
import { randomInt } from 'node:crypto';
import { cp, mkdtemp, readdir, readFile, rename, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { startCluster } from '../harness/cluster.js';
import { FakeClock } from '../harness/fake_clock.js';
import { makeFreezable } from '../harness/frozen_clocks.js';
import { LogRetention } from '../harness/log_retention.js';
import { startProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { listRanges, moveRange } from '../harness/sharding.js';
import { canMount, DiskFiller, mountSmallDisks } from '../harness/small_disks.js';
import { invertByte, invertByteAt } from '../harness/table_files.js';
import { findArchiveEndCommand } from './archive.js';
import { checkHistory, summarizeHistory } from './checkers.js';
import { databaseName, historyLostCode, readHistory } from './history.js';
import { Recorder } from './recorder.js';
import { pickRandom } from './session.js';

const roundCount = Number(process.env.PROMISE_ROUNDS ?? 1);
const shardNames = ['shard0', 'shard1', 'shard2'];
const maxFollowerLagMs = 500;
const outOfDiskSpaceCode = 14031;
/** Longer than the election timeout and the follower lag bound. */
const outageMs = 1000;

/** The faults of the running test, by kind. */
let faultCounts = {};

function countFault(kind) {
  faultCounts[kind] = (faultCounts[kind] ?? 0) + 1;
}

function describeNodes(nodes) {
  return nodes.length > 1
    ? 'a replica set'
    : `a ${nodes[0].role === 'router' ? 'router' : nodes[0].state}`;
}

function shuffle(values) {
  const remaining = [...values];
  return values.map(() => remaining.splice(randomInt(remaining.length), 1)[0]);
}

/** Counts the elections, rebuilds and errors in the nodes' logs. */
async function countLogEvents(cluster) {
  const counts = {};
  const directory = path.join(cluster.directory, 'logs');
  for (const name of await readdir(directory)) {
    const text = await readFile(path.join(directory, name), 'utf8');
    for (const [, level, event] of text.matchAll(/"level":"(\w+)".*?"event":"(\w+)"/g)) {
      if (level !== 'error' && !['election_won', 'rebuild_finished'].includes(event)) continue;
      counts[event] = (counts[event] ?? 0) + 1;
    }
  }
  return counts;
}

function assertNoViolations(violations) {
  assert.deepEqual(violations.slice(0, 5), []);
}

/** Runs `injectFaults` under the workload, then checks the history. */
async function checkUnderFaults(context, injectFaults, options = {}) {
  const { assertViolations = assertNoViolations, extraSettings, smallDiskShard } = options;
  const { allowedLagMs = maxFollowerLagMs, logWindowBytes = 8 * 2 ** 20 } = options;
  const settings = {
    log_window_bytes: logWindowBytes,
    cache_bytes: '16MiB',
    migration_chunk_bytes: '16KiB',
    max_follower_lag_ms: maxFollowerLagMs,
    ...extraSettings,
  };
  const cluster = await startCluster({ shards: shardNames.length, routers: 3, settings });
  let unmountDisks;
  context.after(async () => {
    await unmountDisks?.();
    await cluster.destroy();
  });
  if (smallDiskShard) {
    unmountDisks = await mountSmallDisks(cluster, await cluster.getMembers(smallDiskShard), 1024);
  }
  const directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-history-'));
  const historyFile = path.join(directory, 'history.jsonl');
  context.diagnostic(`history: ${historyFile}`);
  faultCounts = {};
  const logs = new LogRetention(cluster.directory, logWindowBytes);
  const recorder = new Recorder(cluster.uri, historyFile, ['--directory', cluster.directory], logs);
  try {
    await recorder.createCollections();
    const start = performance.now();
    await injectFaults(cluster, recorder);
    await cluster.waitUntilHealthy();
    faultCounts.seconds = Math.round((performance.now() - start) / 1000);
    await recorder.recordFinalState();
  } finally {
    await recorder.close();
  }
  const history = await readHistory(historyFile);
  const summary = summarizeHistory(history);
  context.diagnostic(
    JSON.stringify({ ...summary, faults: faultCounts, logs: await countLogEvents(cluster) }),
  );
  // The checkers cannot know that a disk was full, so they report its error code.
  const isExpected = ({ message }) =>
    smallDiskShard && message.startsWith(`undocumented error ${outOfDiskSpaceCode}:`);
  const violations = checkHistory(history, allowedLagMs).filter((one) => !isExpected(one));
  const violatedPromises = new Set(violations.map(({ promise }) => promise));
  context.diagnostic(`violated promises: ${[...violatedPromises].join(', ')}`);
  assertViolations(violations, summary);
  // The config service writes far less than a log window, so its archive has no gap.
  assert.ok(!history.operations.some(({ command }) => command === findArchiveEndCommand));
  await rm(directory, { recursive: true });
}

/** Waits until each of `commands` has completed once more. */
async function waitForCommands(recorder, ...commands) {
  const getCount = (command) => recorder.completedCounts.get(command) ?? 0;
  const counts = commands.map(getCount);
  await waitUntil(`${commands} have completed`, () =>
    commands.every((command, index) => getCount(command) > counts[index]),
  );
}

async function restartNodes(cluster, nodes, runWhileDown = () => sleep(outageMs)) {
  countFault(`kill of ${describeNodes(nodes)}`);
  await cluster.killNodes(...nodes);
  await runWhileDown();
  await Promise.all(nodes.map((node) => cluster.startNode(node)));
}

async function pauseNodes(cluster, nodes, runWhilePaused = () => sleep(outageMs)) {
  countFault(`pause of ${describeNodes(nodes)}`);
  nodes.forEach((node) => cluster.pauseNode(node));
  await runWhilePaused().finally(() => nodes.forEach((node) => cluster.resumeNode(node)));
}

async function findFollower(cluster, replicaSet) {
  return waitUntil(`${replicaSet} has a follower`, async () =>
    (await cluster.getMembers(replicaSet)).find((node) => node.state === 'follower'),
  );
}

/** Inverts a byte near the start of one of the stopped member's last three log segments. */
async function corruptLog(member) {
  const directory = path.join(member.data_directory, 'replication/log');
  const names = (await readdir(directory)).filter((name) => name.endsWith('.segment')).sort();
  const file = path.join(directory, pickRandom(names.slice(-3)));
  // The records of a batch precede its padding, and a recycled segment ends with old records.
  const offsets = [...(await readFile(file)).subarray(0, 16_384).entries()]
    .filter(([, byte]) => byte !== 0)
    .map(([offset]) => offset);
  await invertByteAt(file, pickRandom(offsets) ?? 0);
}

/**
 * Damages the primary's disk while it and one follower hold writes that the other follower lacks,
 * then leaves only the damaged member and that other follower running for a while.
 * @param {'empty disk' | 'old disk' | 'corrupt log'} damage
 */
async function damageDisk(cluster, replicaSet, damage) {
  const victim = await cluster.waitForPrimary(replicaSet);
  countFault(damage);
  const isRestoredFromCopy = damage === 'old disk';
  const copy = `${victim.data_directory}.old`;
  if (isRestoredFromCopy) {
    await cluster.killNodes(victim);
    await cp(victim.data_directory, copy, { recursive: true });
    await cluster.startNode(victim);
    await cluster.waitUntilHealthy();
  }
  const members = await cluster.getMembers(replicaSet);
  const [lagging, current] = members.filter(({ name }) => name !== victim.name);
  await cluster.killNodes(lagging);
  await sleep(outageMs);
  await cluster.killNodes(current, ...members.filter(({ name }) => name === victim.name));
  if (damage === 'corrupt log') await corruptLog(victim);
  else await rm(victim.data_directory, { recursive: true });
  if (isRestoredFromCopy) await rename(copy, victim.data_directory);
  await Promise.all([cluster.startNode(victim), cluster.startNode(lagging)]);
  await sleep(outageMs);
  await cluster.startNode(current);
}

/**
 * Moves a member to a host with no disk and no marker. It returns to its former disk and marker when
 * it and one other member hold writes that the third lacks, and runs with only the third for a while.
 */
async function moveMemberAndBack(cluster, replicaSet) {
  const moved = await cluster.waitForPrimary(replicaSet);
  countFault('move to another host and back');
  const hostPaths = [moved.data_directory, await cluster.getMarkerPath(moved)];
  await restartNodes(cluster, [moved], () =>
    Promise.all(hostPaths.map((hostPath) => rename(hostPath, `${hostPath}.former`))),
  );
  await cluster.waitUntilHealthy();
  const members = await cluster.getMembers(replicaSet);
  const [lagging, current] = members.filter(({ name }) => name !== moved.name);
  await cluster.killNodes(lagging);
  await sleep(outageMs);
  await cluster.killNodes(...members.filter(({ name }) => name !== lagging.name));
  for (const hostPath of hostPaths) {
    await rm(hostPath, { recursive: true });
    await rename(`${hostPath}.former`, hostPath);
  }
  await Promise.all([cluster.startNode(moved), cluster.startNode(lagging)]);
  await sleep(outageMs);
  await cluster.startNode(current);
}

/** Inverts a byte in a table file of the primary. */
async function corruptTable(cluster, replicaSet) {
  const victim = await cluster.waitForPrimary(replicaSet);
  countFault('corrupt table file');
  // A running member would serve the intact block from its cache.
  await restartNodes(cluster, [victim], () => invertByte(victim, Math.random()));
}

/** Makes every member read all its blocks, until none finds damage. No other fault may run. */
async function waitUntilRepaired(cluster) {
  await waitUntil('compare-members succeeds', async () => {
    await cluster.waitUntilHealthy();
    const argumentList = ['compare-members', '--directory', cluster.directory];
    return (await startProcess(waybillBinary, argumentList).result).exitCode === 0;
  });
}

/** Lets the wall clock of one member jump both ways while the primary changes. */
async function jumpWallClock(cluster, replicaSet) {
  const member = await cluster.waitForPrimary(replicaSet);
  const clock = new FakeClock(cluster, member.name);
  await clock.restartNodes(member);
  for (const offsetDays of [400, -400, 1]) {
    countFault('wall clock jump');
    clock.setOffset(offsetDays * 24 * 3600);
    await pauseNodes(cluster, [await cluster.waitForPrimary(replicaSet)]);
    await cluster.waitUntilHealthy();
  }
  clock.setOffset(0);
}

const replicaSetFaults = [
  async (cluster, name) => restartNodes(cluster, [await cluster.waitForPrimary(name)]),
  async (cluster, name) => pauseNodes(cluster, [await cluster.waitForPrimary(name)]),
  async (cluster, name) => pauseNodes(cluster, [await findFollower(cluster, name)]),
  async (cluster, name) => restartNodes(cluster, await cluster.getMembers(name)),
  (cluster, name) => damageDisk(cluster, name, 'empty disk'),
  (cluster, name) => damageDisk(cluster, name, 'old disk'),
];

test('the promises hold while nodes are killed, paused, wiped and restored', (context) =>
  checkUnderFaults(context, async (cluster, recorder) => {
    recorder.startWorkload(16);
    recorder.startAdministration();
    for (let round = 0; round < roundCount; round++) {
      for (const injectFault of replicaSetFaults) {
        for (const replicaSet of [pickRandom(shardNames), 'config']) {
          // Each fault starts while a drop or a move is in flight.
          await recorder.waitUntilSent(pickRandom(['drop', 'moveRange']));
          await injectFault(cluster, replicaSet);
          await cluster.waitUntilHealthy();
        }
        const router = await cluster.getRouter(pickRandom([0, 1, 2]));
        await pickRandom([pauseNodes, restartNodes])(cluster, [router]);
      }
      await waitForCommands(recorder, 'moveRange', 'drop', 'shardCollection');
    }
  }));

test('streams and the archive are complete while hosts, table files and clocks fail', (context) =>
  checkUnderFaults(
    context,
    async (cluster, recorder) => {
      recorder.startWorkload(16);
      recorder.startAdministration();
      await waitForCommands(recorder, 'backup');
      for (let round = 0; round < roundCount; round++) {
        // Every replica set has another fault at once. The config service may have no table file.
        const faults = [
          corruptTable,
          ...shuffle([moveMemberAndBack, jumpWallClock, pickRandom(replicaSetFaults)]),
        ];
        const replicaSets = [...shuffle(shardNames), 'config'];
        await recorder.waitUntilSent(pickRandom(['drop', 'moveRange']));
        await Promise.all(
          faults.map((injectFault, index) => injectFault(cluster, replicaSets[index])),
        );
        await waitUntilRepaired(cluster);
        await restartNodes(cluster, [await cluster.getRouter(pickRandom([0, 1, 2]))]);
      }
    },
    {
      // With the other tests' short logs, a stream may lose its history and an archive have a gap.
      logWindowBytes: 256 * 2 ** 20,
      assertViolations: (violations, summary) => {
        assertNoViolations(violations);
        assert.equal(summary.errors[historyLostCode], undefined);
        assert.deepEqual(Object.keys(summary['roll forward']), ['completed']);
        assert.deepEqual(Object.keys(summary.changes).sort(), [
          'delete',
          'drop',
          'insert',
          'update',
        ]);
      },
    },
  ));

test('the promises hold while primaries are paused with their clocks', (context) =>
  checkUnderFaults(context, async (cluster, recorder) => {
    recorder.startWorkload(16);
    recorder.startAdministration();
    for (let round = 0; round < roundCount; round++) {
      for (const replicaSet of [pickRandom(shardNames), 'config']) {
        const member = await findFollower(cluster, replicaSet);
        const freezeMember = await makeFreezable(cluster, member);
        await cluster.makePrimary(member);
        await recorder.waitUntilSent(pickRandom(['drop', 'moveRange']));
        countFault('frozen clocks');
        const resumeMember = freezeMember();
        await sleep(outageMs);
        await resumeMember();
        await cluster.waitUntilHealthy();
      }
    }
  }));

test('a follower that was paused with its clocks keeps the wider lag bound', (context) => {
  // See "Monotonic clocks" in docs/guarantees.md.
  const allowedLagMs = Math.ceil(maxFollowerLagMs / 1000) * 1000 + 2000;
  return checkUnderFaults(
    context,
    async (cluster, recorder) => {
      recorder.startWorkload(16);
      recorder.startAdministration();
      for (let round = 0; round < roundCount; round++) {
        const member = await findFollower(cluster, pickRandom(shardNames));
        const freezeMember = await makeFreezable(cluster, member);
        countFault('frozen clocks of a follower');
        const resumeMember = freezeMember();
        await sleep(2 * allowedLagMs);
        await resumeMember();
        await cluster.waitUntilHealthy();
      }
    },
    { allowedLagMs },
  );
});

test('the promises hold after the log of a primary is corrupted', (context) =>
  checkUnderFaults(context, async (cluster, recorder) => {
    recorder.startWorkload(16);
    recorder.startAdministration();
    for (let round = 0; round < roundCount; round++) {
      for (const replicaSet of [pickRandom(shardNames), 'config']) {
        await recorder.waitUntilSent(pickRandom(['drop', 'moveRange']));
        await damageDisk(cluster, replicaSet, 'corrupt log');
        await cluster.waitUntilHealthy();
      }
    }
  }));

test('the promises hold while the disks of a shard are full', { skip: !canMount }, (context) =>
  checkUnderFaults(
    context,
    async (cluster, recorder) => {
      recorder.startWorkload(16);
      recorder.startAdministration();
      for (let round = 0; round < roundCount; round++) {
        await recorder.waitUntilSent(pickRandom(['drop', 'moveRange']));
        countFault('full disks');
        const filler = new DiskFiller(await cluster.getMembers('shard0'));
        try {
          await sleep(3 * outageMs);
          await restartNodes(cluster, [await cluster.waitForPrimary('shard0')]);
          await sleep(outageMs);
        } finally {
          filler.removeFiles();
        }
        await cluster.waitUntilHealthy();
        await waitUntil('the disks have room', async () => {
          const members = await cluster.getMembers('shard0');
          return (await cluster.sumMetric(members, 'waybill_storage_disk_full')) === 0;
        });
        await waitForCommands(recorder, 'moveRange', 'drop', 'shardCollection');
      }
    },
    {
      smallDiskShard: 'shard0',
      assertViolations: (violations, summary) => {
        assertNoViolations(violations);
        assert.ok(summary.errors[outOfDiskSpaceCode] > 0);
      },
    },
  ),
);

test('the promises hold while shards and members are replaced', (context) =>
  checkUnderFaults(context, async (cluster, recorder) => {
    const admin = (await cluster.connect()).db('admin');
    recorder.startWorkload(16);
    recorder.startAdministration();
    await cluster.runCommand('add-shard');
    for (const replicaSet of ['shard1', 'config']) {
      await cluster.runCommand('step-down', replicaSet);
      await cluster.runCommand('replace-member', (await cluster.waitForPrimary(replicaSet)).name);
    }
    await admin.command({ removeShard: 'shard0' });
    await restartNodes(cluster, [await cluster.waitForPrimary('shard0')]);
    await waitUntil('shard0 is removed', async () => {
      await admin.command({ balancerStart: 1 });
      return (await admin.command({ removeShard: 'shard0' })).state === 'completed';
    });
    recorder.logs.addStoppedShard('shard0');
    await restartNodes(cluster, await cluster.getMembers('shard0'), () =>
      recorder.writeToEveryShard(),
    );
  }));

test('an index is complete after elections during its build', (context) =>
  checkUnderFaults(context, async (cluster, recorder) => {
    await recorder.startIndexBuilds();
    const [{ shard }] = await listRanges(await cluster.connect(), `${databaseName}.indexed`);
    for (let round = 0; round < roundCount; round++) {
      for (const injectFault of [restartNodes, pauseNodes]) {
        // An undisturbed build gives the duration, so that the fault follows a logged position.
        await waitForCommands(recorder, 'long index build');
        const primary = await cluster.waitForPrimary(shard);
        await recorder.waitUntilSent('long index build');
        await sleep(recorder.indexBuilds.buildDurationMs * (0.5 + 0.3 * Math.random()));
        await injectFault(cluster, [primary]);
        await cluster.waitUntilHealthy();
      }
    }
    await waitForCommands(recorder, 'index count');
  }));

test('writes that are refused for a stalled shard are not applied', (context) =>
  checkUnderFaults(
    context,
    async (cluster, recorder) => {
      recorder.startWorkload(32);
      recorder.startAdministration();
      for (let round = 0; round < roundCount; round++) {
        for (const injectFault of [pauseNodes, restartNodes]) {
          const members = await cluster.getMembers(pickRandom(shardNames));
          const minCount = recorder.overloadedWriteCount + 200;
          await injectFault(cluster, members, () =>
            waitUntil('200 writes are refused', () => recorder.overloadedWriteCount >= minCount),
          );
          await cluster.waitUntilHealthy();
          await waitForCommands(recorder, 'count', 'moveRange');
        }
      }
    },
    { extraSettings: { shard_stall_timeout_ms: 300, max_stalled_command_count: 2 } },
  ));

test('routers serve through shard failovers while the config service is down', (context) =>
  checkUnderFaults(context, async (cluster, recorder) => {
    // Gives each router the map of each collection.
    await recorder.scanCollections();
    // Makes the maps of the other routers stale.
    const client = await cluster.connect({ router: 0 });
    const namespace = `${databaseName}.permanent`;
    for (const range of await listRanges(client, namespace)) {
      const toShard = pickRandom(shardNames.filter((name) => name !== range.shard));
      await moveRange(client, namespace, range, toShard);
    }
    await restartNodes(cluster, await cluster.getMembers('config'), async () => {
      recorder.startWorkload(16);
      for (const name of shardNames) await cluster.killNodes(await cluster.waitForPrimary(name));
      await recorder.writeToEveryShard();
      await recorder.scanCollections();
      await waitForCommands(recorder, 'insert', 'upsert', 'updateOne by _id', 'find by key');
    });
    await cluster.start();
  }));

test('the check reports the writes that are lost with two disks of one shard', (context) =>
  checkUnderFaults(
    context,
    async (cluster, recorder) => {
      await cluster.waitUntilHealthy();
      const [lagging, ...victims] = await cluster.getMembers('shard0');
      await cluster.killNodes(lagging);
      await recorder.writeToEveryShard();
      await cluster.killNodes(...victims);
      await cluster.removeMarkers(...victims);
      for (const victim of victims) await rm(victim.data_directory, { recursive: true });
      await assert.rejects(cluster.start(), /accept-loss shard0/);
      await cluster.runCommand('accept-loss', 'shard0', '--yes');
      await cluster.start();
    },
    {
      assertViolations: (violations) =>
        assert.ok(violations.some(({ promise }) => promise === 'saved_means_majority')),
    },
  ));
