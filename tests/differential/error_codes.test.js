// Malformed and unusual commands that must have the same error code, or the same result, as on a
// mongos. options.test.js only compares whether a command is refused.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Decimal128 } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { MongodbCluster } from '../harness/mongodb_cluster.js';
import { formatValue } from './comparison.js';
import { Connection } from './connection.js';

let clusters;

before(async () => {
  const options = { shards: 1, routers: 1, settings: { cache_bytes: '64MiB' } };
  clusters = await Promise.all([startCluster(options), new MongodbCluster(options).create()]);
  for (const cluster of clusters) {
    const parcels = (await cluster.connect()).db('codes').collection('parcels');
    await parcels.insertOne({ _id: 1, place: [1, 1] });
    await parcels.createIndexes([
      { key: { place: '2d' } },
      { key: { time: 1 }, expireAfterSeconds: 9 },
    ]);
  }
});
after(() => Promise.all(clusters.map((cluster) => cluster.destroy())));

const makeAggregate = (stage) => ({ aggregate: 'parcels', pipeline: [stage], cursor: {} });
const makeProjection = (result) => makeAggregate({ $project: { result } });
const makeIndexChange = (index) => ({ collMod: 'parcels', index });
const makeNearFind = (limits) => ({
  find: 'parcels',
  filter: { place: { $near: [0, 0], ...limits } },
});
const makeGeoNear = (options) =>
  makeAggregate({ $geoNear: { near: [0, 0], distanceField: 'distance', ...options } });

const commands = [
  ...[{ name: 1 }, { keyPattern: 'time' }, {}].map((selector) =>
    makeIndexChange({ ...selector, hidden: true }),
  ),
  ...['9', -1, 2 ** 31, Decimal128.fromString('50.7')].map((expireAfterSeconds) =>
    makeIndexChange({ name: 'time_1', expireAfterSeconds }),
  ),
  ...[1, null].map((dataSize) => ({ dataSize })),
  { listIndexes: 'parcels', includeIndexBuildInfo: 'yes' },
  { connectionStatus: 1, showPrivileges: 'yes' },
  { insert: 'parcels', documents: [{ _id: 2 }], writeConcern: { wtimeout: 2 ** 31 } },
  { createIndexes: 'parcels', indexes: [{ key: { kg: 1 }, name: 'kg', v: 'two' }] },
  ...['strength', 'backwards'].map((name) => ({
    find: 'parcels',
    collation: { locale: 'en', [name]: null },
  })),
  { find: 'parcels', filter: { place: { $eq: 1, $near: [0, 0] } } },
  ...[1, 'fastest'].map((mode) => ({ find: 'parcels', $readPreference: { mode } })),
  ...[
    1,
    { into: { coll: 1 } },
    { into: { coll: null } },
    { into: { coll: 'copy', other: 1 } },
    { into: { db: null, coll: 'copy' }, whenNotMatched: null },
    { into: 'copy', whenMatched: 1 },
  ].map(($merge) => makeAggregate({ $merge })),
  ...[1, [1]].map(($rand) => makeProjection({ $rand })),
  ...[NaN, 1e300, 1.5, 0, Decimal128.fromString('NaN')].map((n) =>
    makeProjection({ $firstN: { input: [1], n } }),
  ),
  makeProjection({ $setField: { field: 'a\0', input: {}, value: 1 } }),
  ...['0x1', '0X1P4', '-0x1.8p1', '+0x', '+0x-1', '+0xinf'].map(($toDouble) =>
    makeProjection({ $toDouble }),
  ),
  ...['\u00a02024-06-15\0', ' 2024-06-15\u00a0 ', '\0'].map(($toDate) =>
    makeProjection({ $toDate }),
  ),
  makeAggregate({ $unset: 'a\0' }),
  makeAggregate({ $collStats: { count: { other: 1 } } }),
  ...['$maxDistance', '$minDistance', '$eq'].flatMap((name) =>
    ['far', -1].map((limit) => makeNearFind({ [name]: limit })),
  ),
  ...[{ near: 1 }, { distanceField: 1 }, { includeLocs: 1 }].map(makeGeoNear),
];

async function runCommand(cluster, command) {
  const connection = new Connection(cluster.basePort, 'codes');
  const reply = await connection.runFirstBatch(command);
  await connection.close();
  const result = reply.get('cursor')?.get('firstBatch') ?? reply.get('expireAfterSeconds_new');
  return reply.get('code') ?? formatValue(result ?? [], { mergesNumbers: true });
}

test('malformed commands have the codes of a mongos', async () => {
  const differences = [];
  for (const command of commands) {
    const [actual, expected] = await Promise.all(
      clusters.map((cluster) => runCommand(cluster, command)),
    );
    if (actual !== expected)
      differences.push({ command: JSON.stringify(command), actual, expected });
  }
  assert.deepEqual(differences, []);
});
