// Backups and restores that are killed, and continued by the same command.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { existsSync, readFileSync } from 'node:fs';
import { mkdtemp, readdir, rm, stat } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { after, before, describe, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, startProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';

const documentCount = 3000;

async function sumFileSizes(directory) {
  const names = existsSync(directory) ? await readdir(directory) : [];
  const files = names.filter((name) => name.includes('.bson'));
  const sizes = await Promise.all(files.map((name) => stat(path.join(directory, name))));
  return sizes.reduce((sum, { size }) => sum + size, 0);
}

async function killJob(job) {
  job.child.kill('SIGKILL');
  assert.equal((await job.result).exitCode, null, 'the job ended before its interruption');
}

describe('interrupted backups and restores', () => {
  let source, target, sourceClient, targetClient, workDirectory, expected;

  const findAll = (client, name) =>
    client.db('tracking').collection(name).find().sort({ _id: 1 }).toArray();
  const getBackupCommand = (name, cluster = source) => [
    ...['backup', '--directory', cluster.directory, '--resume'],
    ...['--output', path.join(workDirectory, name)],
  ];
  const getRestoreCommand = (cluster = target) => [
    ...['restore', '--directory', cluster.directory, '--input', path.join(workDirectory, 'first')],
    ...['--progress-file', path.join(workDirectory, 'restore_progress')],
  ];

  /** Kills a backup after it has copied a part, and has recorded that. */
  async function interruptBackup(name) {
    const directory = path.join(workDirectory, name);
    const job = startProcess(waybillBinary, getBackupCommand(name));
    await waitUntil('a part is copied', async () => (await sumFileSizes(directory)) > 2 ** 21);
    // Without a member of shard1 the copy cannot end.
    const pids = (await source.getMembers('shard1')).map(({ pid }) => pid);
    for (const pid of pids) process.kill(pid, 'SIGSTOP');
    try {
      const { mtimeMs } = await stat(path.join(directory, 'progress'));
      await waitUntil(
        'the progress is recorded',
        async () => (await stat(path.join(directory, 'progress'))).mtimeMs > mtimeMs,
      );
      const { stderr } = await startProcess(waybillBinary, getBackupCommand(name)).result;
      assert.match(stderr, new RegExp(`process ${job.child.pid} holds`));
      await killJob(job);
    } finally {
      job.child.kill('SIGKILL');
      for (const pid of pids) process.kill(pid, 'SIGCONT');
    }
  }

  before(async () => {
    workDirectory = await mkdtemp(path.join(os.tmpdir(), 'waybill-resume-'));
    const settings = { cache_bytes: '64MiB', maintenance_bytes_per_second: '8MiB' };
    [source, target] = await Promise.all([
      startCluster({ routers: 1, settings }),
      startCluster({ routers: 1, settings }),
    ]);
    [sourceClient, targetClient] = [await source.connect(), await target.connect()];
    const middles = Array.from({ length: 9 }, (_, index) => ({ _id: 300 * (index + 1) }));
    const shipments = await createShardedCollection(
      sourceClient,
      'tracking.shipments',
      { _id: 1 },
      middles,
    );
    expected = Array.from({ length: documentCount }, (_, _id) => ({
      _id,
      label: randomBytes(10_000).toString('hex'),
    }));
    await shipments.insertMany(expected);
    await sourceClient
      .db('tracking')
      .collection('depots')
      .insertMany([{ _id: 1 }, { _id: 2 }]);
  });

  after(async () => {
    await Promise.all([source?.destroy(), target?.destroy()]);
    await rm(workDirectory, { recursive: true, force: true });
  });

  test('a backup continues with its cut, is compressed, and sets the metric', async () => {
    const metric = 'waybill_last_backup_timestamp_seconds';
    const configMembers = await source.getMembers('config');
    await interruptBackup('first');
    assert.equal(await source.sumMetric(configMembers, metric), 0);
    await sourceClient
      .db('tracking')
      .collection('shipments')
      .updateMany({}, { $set: { late: 1 } });
    await assert.rejects(
      runProcess(waybillBinary, getBackupCommand('first', target)),
      /is of another cluster/,
    );
    await assert.rejects(
      runProcess(waybillBinary, getBackupCommand('first').toSpliced(3, 1)),
      /is not empty; 'waybill backup --resume'/,
    );
    const output = await runProcess(waybillBinary, getBackupCommand('first'));
    assert.match(output, /Continued the interrupted backup after [1-9]\d? MiB/);
    assert.match(output, new RegExp(`2 collections, ${documentCount + 2} documents`));
    assert.ok((await sumFileSizes(path.join(workDirectory, 'first'))) < 12_000 * documentCount);
    const ageSeconds = Date.now() / 1000 - (await source.sumMetric(configMembers, metric)) / 3;
    assert.ok(Math.abs(ageSeconds) < 600, `the last backup is ${ageSeconds} s old`);
  });

  test('a restore continues, and leaves a finished collection to its clients', async () => {
    const database = targetClient.db('tracking');
    const progressPath = path.join(workDirectory, 'restore_progress');
    const job = startProcess(waybillBinary, getRestoreCommand());
    await waitUntil('the load has begun', () => database.collection('shipments').findOne());
    await killJob(job);
    assert.ok(existsSync(progressPath));
    assert.equal((await database.collection('depots').deleteOne({ _id: 1 })).deletedCount, 1);
    const record = readFileSync(progressPath);
    await assert.rejects(runProcess(waybillBinary, getRestoreCommand(source)), /another cluster/);
    await assert.rejects(runProcess(waybillBinary, getRestoreCommand().slice(0, -2)), /exists/);
    assert.deepEqual(readFileSync(progressPath), record);

    await runProcess(waybillBinary, getRestoreCommand());
    assert.deepEqual(await findAll(targetClient, 'shipments'), expected);
    assert.deepEqual(await findAll(targetClient, 'depots'), [{ _id: 2 }]);
    assert.ok(!existsSync(progressPath));
  });

  test('a restore loads a finished collection again if it was dropped since', async () => {
    const database = targetClient.db('tracking');
    await database.dropDatabase();
    const job = startProcess(waybillBinary, getRestoreCommand());
    await waitUntil('the load has begun', () => database.collection('shipments').findOne());
    await killJob(job);
    await database.dropDatabase();
    await runProcess(waybillBinary, getRestoreCommand());
    assert.deepEqual(await findAll(targetClient, 'shipments'), expected);
    assert.deepEqual(await findAll(targetClient, 'depots'), [{ _id: 1 }, { _id: 2 }]);
  });

  test('a backup whose cut the members have lost is replaced', async () => {
    await interruptBackup('second');
    const members = await source.getMembers('shard0');
    await source.killNodes(...members);
    for (const member of members) await source.startNode(member);
    await sourceClient.db('tracking').collection('depots').insertOne({ _id: 3 });
    const output = await runProcess(waybillBinary, getBackupCommand('second'));
    assert.match(output, /no longer hold the cut/);
    assert.match(output, new RegExp(`2 collections, ${documentCount + 3} documents`));
  });
});
