// The procedure of docs/security.md that replaces a cluster's credentials without downtime.
import assert from 'node:assert/strict';
import { appendFile, copyFile, readFile } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { MongoClient } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';

test('three rolling restarts replace the credentials with no client error', async (context) => {
  const cluster = await startCluster({ shards: 1, routers: 2, isSecure: true });
  context.after(() => cluster.destroy());
  const oldRootUri = cluster.uri;
  const root = await cluster.connect();
  await root.db('test').command({ createUser: 'app', pwd: 'secret', roles: ['readWrite'] });
  await root.close();

  const newDirectory = path.join(cluster.directory, 'new-credentials');
  await runProcess(waybillBinary, ['generate-credentials', '--directory', newDirectory]);
  const readNewFile = (name) => readFile(path.join(newDirectory, name), 'utf8');
  const installFile = (name) =>
    copyFile(path.join(newDirectory, name), cluster.getCredentialsPath(name));
  await appendFile(cluster.getCredentialsPath('authority.pem'), await readNewFile('authority.pem'));

  const client = new MongoClient(oldRootUri.replace(/root:\w+/, 'app:secret'), {
    authSource: 'test',
  });
  context.after(() => client.close());
  const counters = client.db('test').collection('counters');
  let isRotating = true;
  const runWriter = async () => {
    for (let count = 1; isRotating; count++) {
      await counters.updateOne({ _id: 1 }, { $inc: { count: 1 } }, { upsert: true });
      assert.deepEqual(await counters.findOne({ _id: 1 }), { _id: 1, count });
    }
  };
  const rotateCredentials = async () => {
    await cluster.runCommand('restart');
    for (const name of ['node.pem', 'node-key.pem', 'root-user', 'monitoring-token']) {
      await installFile(name);
    }
    await cluster.runCommand('restart');
    await installFile('authority.pem');
    await cluster.runCommand('restart');
  };
  const results = await Promise.allSettled([
    runWriter(),
    rotateCredentials().finally(() => (isRotating = false)),
  ]);
  assert.deepEqual(
    results.filter(({ status }) => status === 'rejected'),
    [],
  );

  await assert.rejects(MongoClient.connect(oldRootUri), { code: 18 });
  await installFile('root-password');
  await (await cluster.connect({ router: 0 })).db('admin').command({ listShards: 1 });
});
