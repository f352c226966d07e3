// mongoexport, mongoimport, mongodump and mongorestore round-trip data unchanged.
import assert from 'node:assert/strict';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { BSON } from 'mongodb';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { getPeerProgram, runProcess } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';

const shipments = Array.from({ length: 2500 }, (_, number) => ({
  _id: number,
  customer: new BSON.ObjectId(String(number % 50).padStart(24, '0')),
  booked_at: new Date(1_767_225_600_000 + number),
  price: BSON.Decimal128.fromString(`${number}.50`),
  weight: new BSON.Double(number),
  barcode: BSON.Long.fromBigInt(2n ** 60n + BigInt(number)),
  signature: new BSON.Binary(Buffer.from([0, 255, number % 256])),
  recipient: { name: 'Zoë "Z" 配送\n', floor: null },
  events: [{ at: new BSON.Timestamp({ t: number, i: 1 }) }, [], new BSON.MinKey(), true],
}));
const expectedBytes = shipments.map((shipment) => Buffer.from(BSON.serialize(shipment)));

let cluster;
let client;
before(async () => {
  cluster = await startCompatibleCluster();
  client = await cluster.connect();
  const source = await createShardedCollection(client, 'ravelo.source', { _id: 1 }, [
    { _id: 1000 },
  ]);
  await source.insertMany(shipments);
  await source.createIndex({ customer: 1, booked_at: -1 }, { sparse: true });
});
after(() => cluster?.destroy());

function runTool(name, ...argumentList) {
  return runProcess(getPeerProgram('clients', name), [`--uri=${cluster.uri}`, ...argumentList]);
}

async function assertUnchanged(collection) {
  const documents = await collection.find({}, { sort: { _id: 1 }, raw: true }).toArray();
  assert.deepEqual(
    documents.map((bytes) => Buffer.from(bytes)),
    expectedBytes,
  );
}

test('mongoexport and mongoimport', async () => {
  const file = path.join(cluster.directory, 'shipments.json');
  const target = await createShardedCollection(client, 'ravelo.imported', { _id: 'hashed' });
  await runTool('mongoexport', '-d=ravelo', '-c=source', '--jsonFormat=canonical', `--out=${file}`);
  for (const mode of ['insert', 'upsert']) {
    await runTool('mongoimport', '-d=ravelo', '-c=imported', `--mode=${mode}`, `--file=${file}`);
    await assertUnchanged(target);
  }
});

test('mongodump and mongorestore, with indexes', async () => {
  const archive = `--archive=${path.join(cluster.directory, 'ravelo.archive')}`;
  await runTool('mongodump', '-d=ravelo', archive);
  await runTool('mongorestore', archive, '--nsFrom=ravelo.*', '--nsTo=restored.*');
  const target = client.db('restored').collection('source');
  await assertUnchanged(target);
  assert.deepEqual(
    await target.indexes(),
    await client.db('ravelo').collection('source').indexes(),
  );
});

test('mongostat reports the connections', async () => {
  const output = await runTool('mongostat', '--json', '--rowcount=1');
  const [row] = Object.values(JSON.parse(output));
  assert.ok(Number(row.conn) >= 1, output);
});
