import assert from 'node:assert/strict';
import { readdir } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { runProcess } from '../harness/process.js';
import { listRanges } from '../harness/sharding.js';
import {
  feeShardKeys,
  fees,
  fixtureDirectory,
  makeFixtureCluster,
  runRetryableWrite,
  shipments,
} from './data_fixture.js';

for (const archive of await readdir(fixtureDirectory)) {
  test(`opens the data of ${archive}`, async (context) => {
    const cluster = await makeFixtureCluster();
    context.after(() => cluster.destroy());
    await runProcess('tar', ['-xf', path.join(fixtureDirectory, archive), '-C', cluster.directory]);
    await cluster.start();
    const client = await cluster.connect();
    const collection = client.db('tracking').collection('shipments');

    assert.equal((await runRetryableWrite(client)).nModified, 1);
    const expected = shipments.map((shipment) => ({
      ...shipment,
      scans: shipment._id === 59 ? 1 : 0,
    }));
    assert.deepEqual(await collection.find().sort({ _id: 1 }).toArray(), expected);
    assert.equal(await collection.countDocuments({ depot: 'depot-3' }, { hint: { depot: 1 } }), 12);
    const ranges = await listRanges(client, collection.namespace);
    assert.deepEqual(
      ranges.map(({ shard }) => shard),
      ['shard0', 'shard1', 'shard0'],
    );
    for (const name of Object.keys(feeShardKeys)) {
      const feeCollection = client.db('tracking').collection(name);
      for (const expectedFee of fees) {
        for (const [path, value] of Object.entries(expectedFee)) {
          const filter = { [path]: path === 'parts' ? value[0] : value };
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
    // A member that had discarded its store as corrupt would have rebuilt it unnoticed.
    for (const member of (await cluster.getNodes()).filter(({ role }) => role !== 'router')) {
      assert.deepEqual(
        (await readdir(path.join(member.data_directory, 'store'))).filter(
          (name) => name !== 'ballast',
        ),
        ['engine-1'],
      );
    }
  });
}
