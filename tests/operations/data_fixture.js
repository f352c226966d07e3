// Cluster directories of released formats, which every later release must open.
// To add one after a format change: node tests/operations/data_fixture.js NAME
import assert from 'node:assert/strict';
import { rm } from 'node:fs/promises';
import path from 'node:path';
import { Decimal128, Long, UUID } from 'mongodb';
import { Cluster } from '../harness/cluster.js';
import { reserveConstantPorts } from '../harness/ports.js';
import { runProcess } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';

export const fixtureDirectory = path.join(import.meta.dirname, 'fixtures');

const shipments = Array.from({ length: 60 }, (_, index) => ({
  _id: index,
  depot: `depot-${index % 5}`,
  scans: 0,
}));

/** Doubles rounded to 34 digits, whose keys were those of the doubles in format 1. */
export const fees = [0.1, 0.3, 0.7, 1.1, 52.1, 99.9].map((double) => {
  const fee = Decimal128.fromString(double.toPrecision(34));
  return { _id: fee, fee, parts: [{ fee }] };
});
/** The shard key of each collection that holds `fees`. */
const feeShardKeys = { ranged_fees: { _id: 1 }, hashed_fees: { _id: 'hashed' } };

/** The fixture holds the effect and the retry record of this write, so repeating it does nothing. */
export const retryableWrite = {
  update: 'shipments',
  updates: [{ q: { _id: 59 }, u: { $inc: { scans: 1 } } }],
  txnNumber: Long.fromNumber(1),
};

/**
 * Runs retryableWrite in a session with a constant identifier.
 * @param {import('mongodb').MongoClient} client
 */
export function runRetryableWrite(client) {
  return client.withSession((session) => {
    Object.assign(session.id ?? {}, { id: new UUID('00000000-0000-4000-8000-000000000001') });
    return client.db('tracking').command(retryableWrite, { session });
  });
}

/** Members' addresses are part of the data, so the ports are constant. */
export async function makeFixtureCluster() {
  const cluster = new Cluster({ shards: 2, routers: 1, settings: { cache_bytes: '16MiB' } });
  await cluster.allocateResources(await reserveConstantPorts(14_900));
  return cluster;
}

/**
 * @param {string} archive A file of fixtureDirectory.
 * @param {Cluster} cluster From makeFixtureCluster, and not started.
 */
export function unpackDataFixture(archive, cluster) {
  return runProcess('tar', ['-xf', path.join(fixtureDirectory, archive), '-C', cluster.directory]);
}

/**
 * Checks the documents and indexes of the database `tracking`, and deletes `fees`.
 * @param {import('mongodb').MongoClient} client
 */
export async function assertFixtureContent(client) {
  const collection = client.db('tracking').collection('shipments');
  const expected = shipments.map((shipment) => ({
    ...shipment,
    scans: shipment._id === 59 ? 1 : 0,
  }));
  assert.deepEqual(await collection.find().sort({ _id: 1 }).toArray(), expected);
  assert.equal(await collection.countDocuments({ depot: 'depot-3' }, { hint: { depot: 1 } }), 12);
  for (const name of Object.keys(feeShardKeys)) {
    /** @type {import('mongodb').Collection<any>} */
    const feeCollection = client.db('tracking').collection(name);
    for (const expectedFee of fees) {
      for (const [field, value] of Object.entries(expectedFee)) {
        const filter = { [field]: Array.isArray(value) ? value[0] : value };
        assert.deepEqual(await feeCollection.find(filter).toArray(), [expectedFee]);
      }
      assert.equal(await feeCollection.countDocuments({ fee: Number(expectedFee.fee) }), 0);
      assert.equal((await feeCollection.deleteOne({ _id: expectedFee._id })).deletedCount, 1);
    }
    assert.deepEqual(
      await feeCollection
        .find({ fee: { $gt: 0 } })
        .hint({ fee: 1 })
        .toArray(),
      [],
    );
    assert.deepEqual(await feeCollection.find().toArray(), []);
  }
}

/** @param {string} name */
async function writeFixture(name) {
  const cluster = await makeFixtureCluster();
  try {
    await cluster.start();
    const client = await cluster.connect();
    const collection = await createShardedCollection(client, 'tracking.shipments', { _id: 1 }, [
      { _id: 20 },
      { _id: 40 },
    ]);
    await collection.createIndex({ depot: 1 });
    await collection.insertMany(/** @type {any[]} */ (shipments.filter(({ _id }) => _id % 2)));
    for (const [name, key] of Object.entries(feeShardKeys)) {
      await client.db('admin').command({ shardCollection: `tracking.${name}`, key });
      const feeCollection = client.db('tracking').collection(name);
      await feeCollection.createIndexes([{ key: { fee: 1 } }, { key: { parts: -1 } }]);
      await feeCollection.insertMany(/** @type {any[]} */ (fees));
    }
    // The stop writes these documents to the store. After the kill, the others are only in the log.
    await cluster.runCommand('stop');
    await cluster.start();
    await collection.insertMany(/** @type {any[]} */ (shipments.filter(({ _id }) => !(_id % 2))));
    await runRetryableWrite(client);
    await cluster.killNodes(...(await cluster.getNodes()));
    for (const entry of ['logs', 'run']) {
      await rm(path.join(cluster.directory, entry), { recursive: true });
    }
    const archive = path.join(fixtureDirectory, `${name}.tar.xz`);
    await runProcess('tar', ['--exclude=LOG*', '-cJf', archive, '-C', cluster.directory, '.']);
  } finally {
    await cluster.destroy();
  }
}

if (process.argv[1] === import.meta.filename) await writeFixture(process.argv[2]);
