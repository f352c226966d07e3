// `waybill bench` accepts a correct server and rejects changes that it did not make.
import assert from 'node:assert/strict';
import { appendFile, readFile, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startBench } from '../harness/bench.js';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { waitUntil } from '../harness/process.js';

let cluster;
let shipments;
before(async () => {
  cluster = await startCompatibleCluster();
  shipments = (await cluster.connect()).db('ravelo').collection('shipments');
});
after(() => cluster?.destroy());

function startSmallBench(flags) {
  const defaults = { documents: 1000, ranges: 4, threads: 2, connections: 8, duration: 1 };
  return startBench({ uri: cluster.uri, 'stop-balancer': true, ...defaults, ...flags });
}

async function runCorrectBench(flags) {
  const { exitCode, stderr, report } = await startSmallBench(flags).result;
  assert.equal(exitCode, 0, stderr);
  assert.equal(report.totals.errors, 0, stderr);
  return report;
}

for (const flags of [
  {},
  { hashed: true, increasing: true },
  { 'shard-key': 'tracking_number', 'document-bytes': 200 },
  { increasing: true, 'document-bytes': 50_000, documents: 200, rate: 200 },
]) {
  test(`every operation is answered correctly during moves: ${JSON.stringify(flags)}`, async () => {
    const { totals } = await runCorrectBench({ mix: 'depot', 'move-interval-ms': 200, ...flags });
    assert.ok(totals.operations > 0 && totals.moves > 0, JSON.stringify(totals));
    assert.ok(totals.verified_shipments >= (flags.documents ?? 1000));
  });
}

test('look-ups by a global index are answered correctly during moves', async () => {
  const flags = { collection: 'referenced', mix: 'references', 'reference-index': 'global' };
  const { latencies } = await runCorrectBench({ ...flags, 'move-interval-ms': 200, rate: 1000 });
  assert.ok(latencies.reference_read.count > 0, JSON.stringify(latencies));
});

test('a collection that bench did not create is refused and left unchanged', async () => {
  const collection = (await cluster.connect()).db('ravelo').collection('production');
  // The marker of an earlier collection of that name must not count.
  await runCorrectBench({ collection: 'production', ranges: 0, 'setup-only': true });
  await collection.drop();
  await collection.insertOne({ _id: 'parcel' });
  for (const flags of [{}, { 'setup-only': true }, { 'skip-setup': true }, { 'skip-load': true }]) {
    const { result } = startSmallBench({ collection: 'production', ...flags });
    await assert.rejects(result, /code 2[^]*ravelo.production exists, and waybill bench did not/);
  }
  assert.deepEqual(await collection.find().toArray(), [{ _id: 'parcel' }]);
  const { result } = startSmallBench({ collection: 'missing', 'skip-setup': true });
  await assert.rejects(result, /ravelo.missing does not exist/);
});

test('two generators share a collection and their reports merge', async () => {
  await runCorrectBench({ 'setup-only': true });
  const getOutputPath = (index) => path.join(cluster.directory, `report${index}.json`);
  const reports = await Promise.all(
    [0, 1].map((index) =>
      runCorrectBench({
        'skip-setup': true,
        'generator-count': 2,
        'generator-index': index,
        output: getOutputPath(index),
      }),
    ),
  );
  const { totals } = await runCorrectBench({ merge: [0, 1].map(getOutputPath) });
  assert.equal(totals.operations, reports[0].totals.operations + reports[1].totals.operations);
  assert.equal((await shipments.find().toArray()).length, totals.verified_shipments);
});

for (const [description, changeShipment, expectedMessage] of [
  ['a changed field', (key) => shipments.updateOne(key, { $inc: { customer: 1 } }), /customer/],
  ['a deleted shipment', (key) => shipments.deleteOne(key), /not found|modified 0/],
  ['a doubled scan', (key) => shipments.updateOne(key, { $inc: { scan_count: 1 } }), /doubled/],
  ['a lost scan', (key) => shipments.updateOne(key, { $inc: { scan_count: -1 } }), /lost/],
]) {
  test(`the checks fail on ${description}`, async () => {
    const bench = startSmallBench({ duration: 600, 'hot-key-share': 0.5 });
    try {
      await bench.waitUntilRunning();
      const { _id } = await waitUntil('a shipment has scans', () =>
        shipments.findOne({ scan_count: { $gte: 10 } }),
      );
      await changeShipment({ _id });
    } finally {
      bench.stop();
    }
    const { exitCode, stderr, report } = await bench.result;
    assert.equal(exitCode, 1);
    assert.equal(report.correct, false);
    assert.match(stderr, expectedMessage);
  });
}

test('--history resumes without an import, and detects a write that was lost between runs', async () => {
  const history = path.join(cluster.directory, 'history');
  const resumeFlags = { history, 'skip-load': true };
  await runCorrectBench({ history, mix: 'depot' });
  const resumed = await startSmallBench({ ...resumeFlags, mix: 'depot' }).result;
  assert.equal(resumed.exitCode, 0, resumed.stderr);
  assert.doesNotMatch(resumed.stderr, /imported/);

  await assert.rejects(startSmallBench({ ...resumeFlags, seed: 2 }).result, /--seed 1 .* --seed 2/);
  await shipments.deleteOne({});
  const { exitCode, stderr } = await startSmallBench({ ...resumeFlags, duration: 0 }).result;
  assert.notEqual(exitCode, 0);
  assert.match(stderr, /not found after its insert was acknowledged/);
});

test('--history refuses a damaged file, and keeps a file of another kind', async () => {
  const history = path.join(cluster.directory, 'damaged_history');
  await runCorrectBench({ history, duration: 0 });
  await appendFile(history, 'x');
  await assert.rejects(startSmallBench({ history, 'skip-load': true }).result, /is damaged/);
  await writeFile(history, 'notes');
  await assert.rejects(startSmallBench({ history }).result, /is not a history/);
  assert.equal(await readFile(history, 'utf8'), 'notes');
});
