import assert from 'node:assert/strict';
import { readdir } from 'node:fs/promises';
import path from 'node:path';
import { test } from 'node:test';
import { listRanges } from '../harness/sharding.js';
import {
  assertFixtureContent,
  fixtureDirectory,
  makeFixtureCluster,
  runRetryableWrite,
  unpackDataFixture,
} from './data_fixture.js';

for (const archive of await readdir(fixtureDirectory)) {
  test(`opens the data of ${archive}`, async (context) => {
    const cluster = await makeFixtureCluster();
    context.after(() => cluster.destroy());
    await unpackDataFixture(archive, cluster);
    await cluster.start();
    const client = await cluster.connect();

    assert.equal((await runRetryableWrite(client)).nModified, 1);
    const ranges = await listRanges(client, 'tracking.shipments');
    assert.deepEqual(
      ranges.map(({ shard }) => shard),
      ['shard0', 'shard1', 'shard0'],
    );
    await assertFixtureContent(client);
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
