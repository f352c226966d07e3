// Sends each option of the common commands with values of every type to Waybill and to a mongos.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { Decimal128, Double, Long, UUID } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { MongodbCluster } from '../harness/mongodb_cluster.js';
import { formatValue } from './comparison.js';
import { Connection } from './connection.js';

const unsupportedCodes = ['int:115', 'int:238'];
/** The codes with which either server refuses a malformed option. */
const refusalCodes = [2, 9, 14, 72, 15974, 15975, 31170, 40414, 40415, 40649, 50768, 51024].map(
  (code) => `int:${code}`,
);
const values = [
  ...[true, false, 0, 1, -1, 2, 60, Long.ONE, new Double(1), 1.5, NaN],
  ...['0.6', '1.5', '2.7'].map(Decimal128.fromString),
  ...['', 'text', null, {}, { a: 1 }, [], ['majority'], new Date(0)],
];

const find = { find: 'parcels', sort: { _id: 1 } };
const count = { count: 'parcels' };
const distinct = { distinct: 'parcels', key: 'kg' };
const aggregate = { aggregate: 'parcels', pipeline: [{ $sort: { _id: 1 } }], cursor: {} };
const insert = { insert: 'parcels', documents: [{ _id: 1 }] };
const update = { update: 'parcels', updates: [{ q: { _id: 1 }, u: { $set: { kg: 3 } } }] };
const remove = { delete: 'parcels', deletes: [{ q: { _id: 9 }, limit: 1 }] };
const findAndModify = { findAndModify: 'parcels', query: { _id: 1 }, update: { $set: { kg: 3 } } };
const createIndexes = { createIndexes: 'parcels', indexes: [{ key: { kg: 1 }, name: 'kg' }] };
const makeStage = (stage) => ({ ...aggregate, pipeline: [stage, { $count: 'count' }] });
const concerns = 'readConcern readConcern.level writeConcern.w';

const nonNumbers = values.filter((value) => !(typeof value === 'number' || value?._bsontype));

/** Returns the values that the field at `path` gets. */
function selectValues(path) {
  // A short timeout expires at random.
  if (/maxTimeMS|wtimeout/.test(path)) return [...nonNumbers, 0, -1, 60_000, 60_000.5];
  if (path === 'deletes.0.limit') return values.filter((value) => !nonNumbers.includes(value));
  return values;
}

/** Each is a command, and the paths of the fields that are set to each of `values` in turn. */
const cases = [
  [find, 'filter projection skip limit batchSize singleBatch noCursorTimeout allowDiskUse let'],
  [find, 'oplogReplay tailable returnKey showRecordId allowPartialResults maxTimeMS collation'],
  [find, `sort._id hint hint.$natural readConcern.afterClusterTime ${concerns}`],
  [{ ...find, lsid: { id: new UUID() } }, 'lsid.id lsid.extra txnNumber'],
  [{ find: 'parcels', limit: 1 }, 'sort.$natural'],
  [count, `query skip limit hint maxTimeMS ${concerns}`],
  [distinct, `key query maxTimeMS ${concerns}`],
  [
    aggregate,
    `cursor cursor.batchSize allowDiskUse bypassDocumentValidation maxTimeMS ${concerns}`,
  ],
  [makeStage({ $sample: {} }), 'pipeline.0.$sample.size'],
  [makeStage({ $collStats: {} }), 'pipeline.0.$collStats.count'],
  [makeStage({ $collStats: {} }), 'pipeline.0.$collStats.latencyStats'],
  [makeStage({ $collStats: {} }), 'pipeline.0.$collStats.latencyStats.histograms'],
  [
    { ...aggregate, pipeline: [{ $changeStream: {} }], cursor: { batchSize: 0 } },
    ['fullDocument', 'fullDocumentBeforeChange', 'allChangesForCluster', 'resumeAfter._data']
      .map((name) => `pipeline.0.$changeStream.${name}`)
      .join(' '),
  ],
  [insert, `ordered bypassDocumentValidation maxTimeMS writeConcern ${concerns}`],
  [insert, 'writeConcern.j writeConcern.fsync writeConcern.wtimeout writeConcern.provenance'],
  [update, 'ordered let updates.0.multi updates.0.upsert updates.0.hint updates.0.arrayFilters'],
  [remove, 'ordered deletes.0.limit deletes.0.collation'],
  [findAndModify, `new upsert remove sort fields bypassDocumentValidation ${concerns}`],
  [createIndexes, `ignoreUnknownIndexOptions indexes.0.2dsphereIndexVersion ${concerns}`],
  [{ create: 'parcels' }, `collation capped validationLevel validationAction readConcern.level`],
  [{ collMod: 'parcels' }, `index validator validationLevel validationAction ${concerns}`],
  [{ drop: 'absent' }, concerns],
  [{ listCollections: 1 }, `nameOnly authorizedCollections filter ${concerns}`],
  [{ listIndexes: 'parcels' }, `cursor.batchSize ${concerns}`],
  [{ dbStats: 1 }, `scale ${concerns}`],
  [{ ping: 1 }, concerns],
  [{ dropDatabase: 1, $db: 'absent' }, 'dropDatabase'],
  [{ listDatabases: 1, $db: 'admin' }, 'nameOnly authorizedDatabases'],
  [{ renameCollection: 'options.a', to: 'options.b', $db: 'admin' }, 'dropTarget stayTemp'],
];

/** @type {import('../harness/cluster.js').TemporaryCluster[]} */
let clusters = [];
before(async () => {
  const options = { shards: 1, routers: 1 };
  clusters = await Promise.all([startCluster(options), new MongodbCluster(options).create()]);
  for (const cluster of clusters) {
    const parcels = (await cluster.connect()).db('options').collection('parcels');
    await parcels.insertMany([3, 1, 2, 5].map((kg, index) => ({ _id: index + 1, kg })));
  }
});
after(() => Promise.all(clusters.map((cluster) => cluster.destroy())));

/** Returns a copy of `container` that has `value` at the path `names`. */
function setPath(container, [name, ...names], value) {
  const child = names.length > 0 ? setPath(container[name] ?? {}, names, value) : value;
  return Array.isArray(container) ? container.with(name, child) : { ...container, [name]: child };
}

/** Returns the error code of `command`, or else the counts in its reply. */
async function runCommand(cluster, { $db = 'options', ...command }) {
  const connection = new Connection(cluster.basePort, $db);
  const reply = await connection.runFirstBatch(command);
  await connection.close();
  const error = reply.get('writeErrors')?.[0] ?? reply;
  if (refusalCodes.includes(error.get('code'))) return 'refused';
  if (error.has('code')) return error.get('code');
  const batch = command.find || command.aggregate ? reply.get('cursor').get('firstBatch') : [];
  return `ok n=${reply.get('n')} ${formatValue(batch)}`;
}

for (const [command, paths] of cases) {
  test(`${Object.keys(command)[0]}: ${paths}`, async () => {
    const differences = [];
    for (const path of paths.split(' ')) {
      for (const value of selectValues(path)) {
        const request = setPath(command, path.split('.'), value);
        const [actual, expected] = await Promise.all(
          clusters.map((cluster) => runCommand(cluster, request)),
        );
        if (actual === expected || unsupportedCodes.includes(actual)) continue;
        // Waybill reads a null option as absent.
        if (value === null && !path.startsWith('readConcern')) continue;
        // MongoDB reports no write error under w: 0.
        if (path === 'writeConcern.w' && value === 0 && actual === 'int:11000') continue;
        differences.push({ path, value, actual, expected });
      }
    }
    assert.deepEqual(differences, []);
  });
}
