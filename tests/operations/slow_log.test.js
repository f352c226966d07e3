import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';

let cluster;
let database;

before(async () => {
  const settings = { slow_operation_threshold_ms: 0 };
  cluster = await startCluster({ shards: 1, routers: 1, settings });
  database = (await cluster.connect()).db('test');
});
after(() => cluster.destroy());

async function findRecord(name, command) {
  const logPath = path.join(cluster.directory, 'logs', `${(await cluster.getRouter(0)).name}.log`);
  const log = await readFile(logPath, 'utf8');
  assert.doesNotMatch(log, /secret/);
  const line = log.split('\n').find((text) => text.includes(`${command} namespace=test.${name}`));
  return line && JSON.parse(line).message;
}

/** Repeats `run` on a new collection until the throttled log has a record of `command`. */
async function getRecord(name, command, run) {
  const collection = database.collection(name);
  await collection.createIndex({ hub: 1 });
  await collection.insertMany(Array.from({ length: 200 }, (_, _id) => ({ _id, hub: _id % 10 })));
  return waitUntil(`the log has a record of ${command}`, async () => {
    await run(collection);
    return findRecord(name, command);
  });
}

test('a scan is logged with its shape, work and shard, and no values', async () => {
  const record = await getRecord('scanned', 'find', (collection) =>
    collection.find({ name: { $in: ['secret'] } }, { sort: { at: -1 } }).toArray(),
  );
  assert.match(record, / plan=COLLSCAN keys_examined=200 documents_examined=200 shard_count=1 /);
  assert.match(
    record,
    / slowest_shard=shard0 .* shard_ms=\d+ retry_ms=\d+ config_ms=\d+ router_ms=/,
  );
  assert.ok(record.endsWith('shape={filter: {name: {$in: [?]}}, sort: {at: -1}}'), record);
});

test('a getMore is logged with the shape of its query', async () => {
  const record = await getRecord('batched', 'getMore', (collection) =>
    collection.find({ _id: { $gte: 0 }, name: { $ne: 'secret' } }).toArray(),
  );
  assert.match(record, / plan=KEYS .* shape=\{filter: \{_id: \{\$gte: \?\}, name: /);
});

test('a write is logged with its index', async () => {
  const record = await getRecord('updated', 'update', (collection) =>
    collection.updateMany({ hub: 3 }, { $set: { note: 'secret' } }),
  );
  const [, ...counts] = record.match(
    / plan=IXSCAN\(hub_1\) keys_examined=(\d+) documents_examined=(\d+) .* call_count=(\d+) /,
  );
  // A busy shard ends a call early, and the next one examines the index entries again.
  const callCount = counts.pop();
  for (const count of counts) assert.ok(count >= 20 && count <= 20 * callCount, record);
  assert.ok(record.endsWith('shape={q: {hub: ?}, u: {$set: {note: ?}}}'), record);
});

test('a killed command is logged with its shard, although faster ones fill the log', async () => {
  const collection = database.collection('killed');
  await collection.insertMany(
    Array.from({ length: 50_000 }, (_, _id) => ({ _id, text: `${'a'.repeat(14)}!b` })),
  );
  const admin = database.client.db('admin');
  const update = collection
    .updateOne({ text: /^(a|a?)+b/ }, { $set: { note: 'secret' } })
    .catch((error) => error);
  const { opid } = await waitUntil('the update has run for 2 s', async () => {
    const filter = { op: 'update', secs_running: { $gte: 2 } };
    return (await admin.command({ currentOp: 1, ...filter })).inprog[0];
  });
  await Promise.all(Array.from({ length: 50 }, () => admin.command({ ping: 1 })));
  await admin.command({ killOp: 1, op: opid });
  assert.equal((await update).code, 11601);
  const record = await waitUntil('the log has the update', () => findRecord('killed', 'update'));
  assert.match(record, / result=Interrupted .* plan=COLLSCAN .* slowest_shard=shard0 /);
  const [, shardMs, routerMs] = record.match(/ shard_ms=(\d+) .* router_ms=(\d+) /);
  assert.ok(Number(shardMs) > Number(routerMs), record);
});
