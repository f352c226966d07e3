// Backups of released formats, which every later release must restore. Each is taken from the data
// fixture of the same name, after the additions below.
// To add one: WAYBILL_BINARY=RELEASE node tests/operations/backup_fixture.js NAME
import { rm } from 'node:fs/promises';
import path from 'node:path';
import { runProcess, waybillBinary } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';
import { fees, makeFixtureCluster, unpackDataFixture } from './data_fixture.js';

export const backupFixtureDirectory = path.join(import.meta.dirname, 'backup_fixtures');

export const user = { username: 'clerk', password: 'secret' };

/** The collections of the database `extras`. Those without `shardKey` are unsharded. */
export const extraCollections = {
  empty: { documents: [], indexes: [] },
  depots: {
    documents: [{ _id: 1, code: 'a', map: 'x'.repeat(3_000_000) }, { _id: 2 }, { _id: 3 }],
    indexes: [
      { key: { code: 1 }, name: 'by_code', unique: true, sparse: true },
      { key: { city: -1 }, name: 'by_city', partialFilterExpression: { code: 'a' } },
    ],
  },
  tokens: {
    documents: [{ _id: 1, time: new Date('2999-01-01') }],
    indexes: [{ key: { time: 1 }, name: 'by_time', expireAfterSeconds: 60 }],
  },
  // Each index has 15 MB of entries. Their sum exceeds what a client may now write.
  manifests: {
    documents: [
      {
        _id: 'x'.repeat(15_000),
        parcels: Array.from({ length: 1000 }, (_, index) => index),
        depot: 1,
      },
    ],
    indexes: [
      { key: { parcels: 1 }, name: 'by_parcel' },
      { key: { parcels: 1, depot: 1 }, name: 'by_parcel_and_depot' },
    ],
  },
  // The bound is a rounded decimal, and both shards hold the same _id.
  tariffs: {
    shardKey: { fee: 1 },
    middles: [{ fee: fees[2].fee }],
    documents: fees.map(({ fee }, index) => ({ _id: index % 4, fee })),
    indexes: [],
  },
};

/**
 * Only the first release lets a client write `extras.manifests`.
 * @param {string} directory
 */
async function restoreManifests(directory) {
  const archive = path.join(backupFixtureDirectory, 'format_1.tar.xz');
  await runProcess('tar', ['-xf', archive, '-C', directory]);
  const input = path.join(directory, 'backup');
  const options = ['--input', input, '--directory', directory, '--collection', 'extras.manifests'];
  await runProcess(waybillBinary, ['restore', ...options]);
  await rm(input, { recursive: true });
}

/** @param {string} fixtureName */
async function writeFixture(fixtureName) {
  const cluster = await makeFixtureCluster();
  try {
    await unpackDataFixture(`${fixtureName}.tar.xz`, cluster);
    await cluster.start();
    const client = await cluster.connect();
    const database = client.db('extras');
    for (const [name, content] of Object.entries(/** @type {any} */ (extraCollections))) {
      if (name === 'manifests' && fixtureName !== 'format_1') {
        await restoreManifests(cluster.directory);
        continue;
      }
      const { shardKey, middles, documents, indexes } = content;
      const collection = shardKey
        ? await createShardedCollection(client, `extras.${name}`, shardKey, middles)
        : await database.createCollection(name);
      for (const document of documents) await collection.insertOne(document);
      for (const index of indexes) await collection.createIndexes([index]);
    }
    await client
      .db('admin')
      .command({ createUser: user.username, pwd: user.password, roles: ['readAnyDatabase'] });
    const output = path.join(cluster.directory, 'backup');
    await runProcess(waybillBinary, [
      'backup',
      '--directory',
      cluster.directory,
      '--output',
      output,
    ]);
    const archive = path.join(backupFixtureDirectory, `${fixtureName}.tar.xz`);
    await runProcess('tar', ['-cJf', archive, '-C', cluster.directory, 'backup']);
  } finally {
    await cluster.destroy();
  }
}

if (process.argv[1] === import.meta.filename) await writeFixture(process.argv[2]);
