// An object mapper that does not know the shard key, and so writes by _id.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import mongoose from 'mongoose';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

let cluster;
let connection;
let Customer;
let Shipment;
before(async () => {
  cluster = await startCompatibleCluster();
  const key = { trackingNumber: 1 };
  await createShardedCollection(await cluster.connect(), 'ravelo.shipments', key, [
    { trackingNumber: 'RV5' },
  ]);
  connection = await mongoose.createConnection(cluster.uri, { dbName: 'ravelo' }).asPromise();
  Customer = connection.model('Customer', new mongoose.Schema({ name: String }));
  const schema = new mongoose.Schema(
    {
      trackingNumber: { type: String, required: true },
      customer: { type: mongoose.Schema.Types.ObjectId, ref: 'Customer', index: true },
      status: { type: String, default: 'booked' },
      events: [{ depot: String }],
      expiresAt: { type: Date, expires: 0 },
    },
    { timestamps: true },
  );
  // MongoDB has already given the default name to its index on the shard key.
  schema.index({ trackingNumber: 1 }, { unique: true, name: 'unique_tracking_number' });
  Shipment = connection.model('Shipment', schema);
  await Promise.all([Customer.init(), Shipment.init()]);
});
after(async () => {
  await connection?.close();
  await cluster?.destroy();
});

test('creates the indexes of the schema', async () => {
  assert.deepEqual((await Shipment.diffIndexes()).toCreate, []);
  await Shipment.create({ trackingNumber: 'RV0' });
  await assert.rejects(Shipment.create({ trackingNumber: 'RV0' }), { code: 11000 });
});

test('saves and deletes by _id', async () => {
  const shipment = await Shipment.create({ trackingNumber: 'RV7', events: [{ depot: 'Graz' }] });
  shipment.events.push({ depot: 'Linz' });
  shipment.status = 'in_transit';
  await shipment.save();
  shipment.events.pull(shipment.events[0]._id);
  await shipment.save();
  const stored = await Shipment.findById(shipment._id).lean();
  assert.deepEqual(
    [stored.status, stored.events.map(({ depot }) => depot)],
    ['in_transit', ['Linz']],
  );
  assert.equal((await shipment.deleteOne()).deletedCount, 1);
  assert.equal(await Shipment.exists({ trackingNumber: 'RV7' }), null);
});

test('detects a conflicting save', async () => {
  const first = await Shipment.create({ trackingNumber: 'RV8', events: [{ depot: 'Graz' }] });
  const second = await Shipment.findById(first._id);
  first.events = [];
  await first.save();
  second.events[0].depot = 'Wien';
  await assert.rejects(second.save(), mongoose.Error.VersionError);
});

test('searches by customer, populates, upserts and groups', async () => {
  const customer = await Customer.create({ name: 'Okafor' });
  await Shipment.insertMany(['RV1', 'RV6'].map((trackingNumber) => ({ trackingNumber, customer })));
  await Shipment.findOneAndUpdate({ trackingNumber: 'RV9' }, { customer }, { upsert: true });
  await Shipment.updateMany({ customer, trackingNumber: { $gt: 'RV5' } }, { status: 'delivered' });
  const found = await Shipment.find({ customer }).sort('-trackingNumber').populate('customer');
  assert.deepEqual(
    found.map((shipment) => `${shipment.trackingNumber} ${shipment.customer.name}`),
    ['RV9 Okafor', 'RV6 Okafor', 'RV1 Okafor'],
  );
  const counts = await Shipment.aggregate()
    .match({ customer: customer._id })
    .group({ _id: '$status', count: { $sum: 1 } })
    .sort('_id');
  assert.deepEqual(counts, [
    { _id: 'booked', count: 1 },
    { _id: 'delivered', count: 2 },
  ]);
});
