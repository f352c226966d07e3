// A driver with loadBalanced=true, behind a proxy that alternates between two routers.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import net from 'node:net';
import { after, before, test } from 'node:test';
import { MongoClient } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';

let cluster;
let proxy;
let client;
let parcels;
const sockets = [];

before(async () => {
  cluster = await startCluster({ shards: 1, routers: 2 });
  proxy = net.createServer((socket) => {
    const upstream = net.connect(cluster.basePort + (sockets.push(socket) % 2), '127.0.0.1');
    for (const [source, target] of [
      [socket, upstream],
      [upstream, socket],
    ]) {
      source
        .on('error', () => {})
        .on('close', () => target.destroy())
        .pipe(target);
    }
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  client = new MongoClient(`mongodb://127.0.0.1:${proxy.address().port}/?loadBalanced=true`);
  parcels = client.db('test').collection('parcels');
  await parcels.insertMany(Array.from({ length: 50 }, (_, _id) => ({ _id })));
});
after(async () => {
  await client?.close();
  proxy.close();
  await cluster.destroy();
});

test('concurrent cursors stay with their routers', async () => {
  const results = await Promise.all(
    Array.from({ length: 8 }, () => parcels.find({}, { batchSize: 5 }).toArray()),
  );
  assert.deepEqual(
    results.map((documents) => documents.length),
    Array(8).fill(50),
  );
  assert.ok(sockets.length > 1);
});

test('a cursor ends with its connection', async () => {
  const routers = [await cluster.getRouter(0), await cluster.getRouter(1)];
  const countCursors = () => cluster.sumMetric(routers, 'waybill_open_cursors');
  await parcels.find({}, { batchSize: 5 }).next();
  assert.equal(await countCursors(), 1);
  for (const socket of sockets) socket.destroy();
  await waitUntil('the cursor is closed', async () => (await countCursors()) === 0);
});
