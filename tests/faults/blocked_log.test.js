// A node whose standard error nobody reads must keep serving.
import assert from 'node:assert/strict';
import { closeSync, constants, openSync, rmSync, writeSync } from 'node:fs';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess } from '../harness/process.js';
import { sendRawMessage } from '../harness/wire.js';

test('a router serves while its log is a full pipe', async (context) => {
  const cluster = await startCluster({ shards: 1, routers: 1 });
  const router = await cluster.getRouter(0);
  const logPath = path.join(cluster.directory, 'logs', `${router.name}.log`);
  await cluster.runCommand('stop');
  rmSync(logPath);
  await runProcess('mkfifo', [logPath]);
  const pipe = openSync(logPath, constants.O_RDWR | constants.O_NONBLOCK);
  context.after(async () => {
    closeSync(pipe);
    await cluster.destroy();
  });
  await cluster.start();
  const client = await cluster.connect({ socketTimeoutMS: 20_000, retryWrites: false });
  assert.throws(
    () => {
      for (;;) writeSync(pipe, '\n');
    },
    { code: 'EAGAIN' },
  );

  // The router logs each connection that it closes.
  await sendRawMessage(router.port, Buffer.alloc(16));
  const scans = client.db('ravelo').collection('scans');
  await scans.insertOne({ _id: 1 });
  assert.deepEqual(await scans.findOne(), { _id: 1 });
});
