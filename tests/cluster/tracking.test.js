// The main job through the official Node driver.
import assert from 'node:assert/strict';
import { after, before, describe, test } from 'node:test';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import {
  createShardedCollection,
  listRanges,
  listShardNames,
  moveRange,
} from '../harness/sharding.js';

const formatKey = (number) => `RV${String(number).padStart(6, '0')}`;
const makeScan = (depot) => ({
  $inc: { scan_count: 1 },
  $set: { depot },
  $push: { events: { $each: [{ depot }], $slice: -3 } },
});
const layouts = [
  { name: 'ranged_id', field: '_id', type: 1 },
  { name: 'hashed_id', field: '_id', type: 'hashed' },
  { name: 'ranged_field', field: 'tracking_number', type: 1 },
  { name: 'hashed_field', field: 'tracking_number', type: 'hashed' },
];

let cluster;
let client;
before(async () => {
  cluster = await startCompatibleCluster();
  client = await cluster.connect();
});
after(() => cluster?.destroy());

for (const { name, field, type } of layouts) {
  describe(`shard key {${field}: ${type}}`, () => {
    const namespace = `ravelo.${name}`;
    const makeFilter = (number) => ({ [field]: formatKey(number) });
    const makeShipment = (number) => ({
      _id: number,
      ...makeFilter(number),
      weight: number % 10,
      scan_count: 0,
      events: [],
    });
    let shipments;

    before(async () => {
      const middles = type === 1 ? [100, 200, 300].map(makeFilter) : [];
      shipments = await createShardedCollection(client, namespace, { [field]: type }, middles);
      await shipments.insertMany(Array.from({ length: 400 }, (_, number) => makeShipment(number)));
    });

    test('reads by key, with a projection, and an unknown key', async () => {
      assert.deepEqual(await shipments.findOne(makeFilter(150)), makeShipment(150));
      const projection = { _id: 0, weight: 1 };
      assert.deepEqual(await shipments.findOne(makeFilter(257), { projection }), { weight: 7 });
      assert.equal(await shipments.findOne(makeFilter(9999)), null);
    });

    test('looks up keys on several shards', async () => {
      const numbers = [5, 105, 205, 305];
      const filter = { [field]: { $in: [...numbers, 9999].map(formatKey) } };
      const found = await shipments.find(filter, { sort: { [field]: 1 } }).toArray();
      assert.deepEqual(found, numbers.map(makeShipment));
    });

    test('scans a key range with a filter, a sort, a limit and a cursor', async () => {
      const filter = { [field]: { $gte: formatKey(90), $lt: formatKey(320) }, weight: { $gt: 7 } };
      const options = { sort: { [field]: -1 }, limit: 30, batchSize: 7 };
      const expected = Array.from({ length: 230 }, (_, offset) => makeShipment(319 - offset))
        .filter((shipment) => shipment.weight > 7)
        .slice(0, 30);
      assert.deepEqual(await shipments.find(filter, options).toArray(), expected);
    });

    test('appends scans and caps the events', async () => {
      for (const depot of ['a', 'b', 'c'])
        await shipments.updateOne(makeFilter(1), makeScan(depot));
      const update = { ...makeScan('d'), $unset: { weight: '' } };
      const shipment = await shipments.findOneAndUpdate(makeFilter(1), update, {
        returnDocument: 'after',
      });
      assert.equal(shipment.scan_count, 4);
      assert.equal(shipment.weight, undefined);
      assert.deepEqual(shipment.events, [{ depot: 'b' }, { depot: 'c' }, { depot: 'd' }]);
    });

    test('upserts once, then deletes', async () => {
      const update = { $setOnInsert: { booked: true }, $inc: { scan_count: 1 } };
      const runUpsert = () => shipments.updateOne(makeFilter(500), update, { upsert: true });
      assert.equal((await runUpsert()).upsertedCount, 1);
      assert.equal((await runUpsert()).modifiedCount, 1);
      const deleted = await shipments.findOneAndDelete(makeFilter(500));
      assert.deepEqual([deleted.booked, deleted.scan_count], [true, 2]);
      assert.equal((await shipments.deleteOne(makeFilter(500))).deletedCount, 0);
    });

    test('an ordered batch stops at a duplicate key and an unordered batch continues', async () => {
      for (const [ordered, first, insertedCount] of [
        [true, 600, 1],
        [false, 700, 2],
      ]) {
        const batch = [first, 2, first + 1].map(makeShipment);
        await assert.rejects(shipments.insertMany(batch, { ordered }), (error) => {
          const failures = error.writeErrors.map(({ index, code }) => [index, code]);
          assert.deepEqual(failures, [[1, 11000]]);
          return error.result.insertedCount === insertedCount;
        });
        assert.equal((await shipments.findOne(makeFilter(first + 1))) === null, ordered);
      }
    });

    test('a causal session reads its own write', async () => {
      const session = client.startSession({ causalConsistency: true });
      const options = {
        session,
        readPreference: 'secondaryPreferred',
        readConcern: { level: 'majority' },
      };
      for (let scanCount = 1; scanCount <= 10; scanCount++) {
        await shipments.updateOne(makeFilter(3), makeScan('a'), { session });
        assert.equal((await shipments.findOne(makeFilter(3), options)).scan_count, scanCount);
      }
      await session.endSession();
    });

    test('batches of scans apply exactly once while every range moves', async () => {
      const numbers = [50, 150, 250, 350];
      const batch = numbers.map((number) => ({
        updateOne: { filter: makeFilter(number), update: makeScan('e') },
      }));
      let isMoving = true;
      let batchCount = 0;
      const sendBatches = async (ordered) => {
        while (isMoving) {
          const result = await shipments.bulkWrite(batch, { ordered });
          assert.equal(result.modifiedCount, numbers.length);
          batchCount++;
        }
      };
      const moveRanges = async () => {
        const shards = await listShardNames(client);
        for (const range of await listRanges(client, namespace)) {
          const recipient = shards.find((shard) => shard !== range.shard);
          await moveRange(client, namespace, range, recipient);
        }
      };
      await Promise.all([
        moveRanges().finally(() => (isMoving = false)),
        sendBatches(true),
        sendBatches(false),
      ]);
      for (const number of numbers) {
        assert.equal((await shipments.findOne(makeFilter(number))).scan_count, batchCount);
      }
    });
  });
}
