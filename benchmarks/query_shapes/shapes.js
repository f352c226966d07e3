// Common queries of a parcel platform that test a planner. Each returns a result whose order is
// defined, or sorts it.
import { makeShipment } from './shipments.js';

/** @typedef {import('mongodb').Document} Document */

/**
 * @param {import('mongodb').Db} database
 * @param {number} size
 * @returns {Record<string, () => Promise<unknown>>}
 */
export function listShapes(database, size) {
  /** @type {import('mongodb').Collection<any>} */
  const shipments = database.collection('shipments');
  const sample = (/** @type {number} */ fraction) =>
    makeShipment(Math.floor(size * fraction), size);
  const { _id, trackingNumber, service, depot, customerId, createdAt, barcodes, recipient } =
    sample(0.5);
  const byId = (/** @type {Document} */ left, /** @type {Document} */ right) =>
    JSON.stringify(left._id) < JSON.stringify(right._id) ? -1 : 1;
  const find =
    (/** @type {Document} */ filter, options = {}) =>
    () =>
      shipments
        .find(filter, options)
        .toArray()
        .then((documents) => documents.sort(byId));
  const findNewest = (/** @type {Document} */ filter) => () =>
    shipments.find(filter, { sort: { createdAt: -1 }, limit: 20 }).toArray();
  const aggregate =
    (/** @type {Document[]} */ ...stages) =>
    () =>
      shipments.aggregate(stages, { allowDiskUse: true }).toArray();
  const aggregateUnordered =
    (/** @type {Document[]} */ ...stages) =>
    () =>
      aggregate(...stages)().then((documents) => documents.sort(byId));
  const writeBatch =
    (/** @type {string} */ kind, /** @type {Document[]} */ filters) => async () => {
      const update = { $inc: { billed: 1 } };
      const writes = filters.map((filter) => /** @type {any} */ ({ [kind]: { filter, update } }));
      return (await shipments.bulkWrite(writes, { ordered: false })).matchedCount;
    };

  const phone = { 'recipient.phone': recipient.phone };
  const phoneOrBarcode = { $or: [phone, { barcodes: sample(0.25).barcodes[0] }] };
  const laterMs = (/** @type {number} */ minutes) =>
    new Date(createdAt.getTime() + minutes * 60_000);
  const tenMinutes = { $gte: createdAt, $lt: laterMs(10) };
  const oneDay = { createdAt: { $gte: createdAt, $lt: laterMs(24 * 60) } };
  const keysetFilter = {
    $or: [{ createdAt: { $lt: createdAt } }, { createdAt, _id: { $lt: _id } }],
  };
  const keysetPage = { sort: { createdAt: -1, _id: -1 }, limit: 20 };
  const spread = (/** @type {number} */ count) =>
    Array.from({ length: count }, (_, index) => sample(index / count));
  const manyBarcodes = {
    barcodes: { $in: spread(10_000).map((shipment) => shipment.barcodes[1]) },
  };
  const pairs = spread(500).map((shipment) => ({
    customerId: shipment.customerId,
    reference: shipment.reference,
  }));
  const heaviest = { $sort: { weightGrams: -1, _id: 1 } };
  const customer = { $match: { customerId } };
  const joinCustomer = {
    from: 'customers',
    localField: 'customerId',
    foreignField: '_id',
    as: 'customer',
  };

  return {
    'service + phone': find({ service, ...phone }),
    'service + phone prefix': find({
      service,
      'recipient.phone': new RegExp(`^\\${recipient.phone.slice(0, 8)}`),
    }),
    'service + 10 minutes': find({ service, createdAt: tenMinutes }),
    'depot + service + barcode': find({ depot, service, barcodes: barcodes[0] }),
    'service + phone or barcode': find({ service, ...phoneOrBarcode }),
    'service, newest 20': findNewest({ service }),
    '2 services, newest 20': findNewest({ service: { $in: ['economy', 'express'] } }),
    'depot, newest 20': findNewest({ depot }),
    '5 depots + service, newest 20': findNewest({
      depot: { $in: [1, 2, 3, 4, 5].map((number) => `depot-${number}`) },
      service,
    }),
    '5 customers, newest 20': findNewest({ customerId: { $in: [1, 2, 3, 4, 5] } }),
    'phone or barcode, newest 20': findNewest(phoneOrBarcode),
    'wide range, first 20 by _id': find(
      { createdAt: { $gte: sample(0).createdAt } },
      { sort: { _id: 1 }, limit: 20 },
    ),
    'keyset page': find(keysetFilter, keysetPage),
    'keyset page of a depot': find({ depot, ...keysetFilter }, keysetPage),
    '$expr on the shard key': find({ $expr: { $eq: ['$trackingNumber', trackingNumber] } }),
    '$expr with let': find(
      { $expr: { $eq: ['$recipient.phone', '$$phone'] } },
      { let: { phone: recipient.phone } },
    ),
    '$expr range': find({
      $expr: { $and: [{ $gte: ['$createdAt', createdAt] }, { $lt: ['$createdAt', laterMs(10)] }] },
    }),
    'phone suffix': find({ 'recipient.phone': new RegExp(`${recipient.phone.slice(-5)}$`) }),
    'name in any case': find({ 'recipient.name': new RegExp(`^${recipient.name}$`, 'i') }),
    '$in of 10,000 barcodes': find(manyBarcodes),
    '$in of 10,000 barcodes, batches of 100': find(manyBarcodes, { batchSize: 100 }),
    '$or of 500 pairs': find({ $or: pairs }),
    'distinct depots': async () => (await shipments.distinct('depot')).sort(),
    'distinct customers': async () => (await shipments.distinct('customerId')).length,
    'group by depot alone': aggregateUnordered({ $group: { _id: '$depot' } }),
    '$match after $unwind': aggregate({ $unwind: '$events' }, { $match: { trackingNumber } }),
    '$match after $addFields': aggregateUnordered({ $addFields: { seen: true } }, customer),
    '$match after $project': aggregateUnordered({ $project: { customerId: 1 } }, customer),
    '$match after $sort': aggregate(heaviest, customer),
    '$match after $group': aggregate(
      { $group: { _id: '$customerId', count: { $sum: 1 } } },
      { $match: { _id: customerId } },
    ),
    '$sort, $project, $limit': aggregate(
      heaviest,
      { $project: { weightGrams: 1 } },
      { $limit: 20 },
    ),
    '$sort of all, $project': aggregate(heaviest, { $project: { _id: 1 } }, { $skip: size - 5 }),
    '$sort of all, $group': aggregateUnordered(heaviest, {
      $group: { _id: '$depot', heaviest: { $first: '$trackingNumber' } },
    }),
    'group by phone': aggregate(
      { $group: { _id: '$recipient.phone', count: { $sum: 1 } } },
      { $count: 'n' },
    ),
    'group by the shard key': aggregate(
      { $group: { _id: '$trackingNumber', count: { $sum: 1 } } },
      { $count: 'n' },
    ),
    '$sample of 10': async () => (await aggregate({ $sample: { size: 10 } })()).length,
    '$lookup by key for one day': aggregateUnordered(
      { $match: oneDay },
      { $lookup: joinCustomer },
      { $unwind: '$customer' },
      { $group: { _id: '$customer.parentId', grams: { $sum: '$weightGrams' } } },
    ),
    '$lookup of the newest 3, 100 times': aggregate(
      { $sort: { _id: 1 } },
      { $limit: 100 },
      {
        $lookup: {
          from: 'shipments',
          let: { customerId: '$customerId' },
          pipeline: [
            { $match: { $expr: { $eq: ['$customerId', '$$customerId'] } } },
            ...[{ $sort: { createdAt: -1 } }, { $limit: 3 }, { $project: { reference: 1 } }],
          ],
          as: 'newest',
        },
      },
    ),
    '$graphLookup, 100 times': aggregate(
      { $sort: { _id: 1 } },
      { $limit: 100 },
      {
        $graphLookup: {
          from: 'customers',
          startWith: '$customerId',
          connectFromField: 'parentId',
          connectToField: '_id',
          as: 'parents',
        },
      },
      { $project: { parents: { $sum: '$parents._id' } } },
    ),
    '$facet of a page and a total': aggregate(
      { $match: oneDay },
      {
        $facet: { page: [heaviest, { $limit: 20 }], total: [{ $count: 'n' }] },
      },
    ),
    '1,000 updateOne by _id': writeBatch(
      'updateOne',
      spread(1000).map((shipment) => ({ _id: shipment._id })),
    ),
    '1,000 updateMany by barcode': writeBatch(
      'updateMany',
      spread(1000).map((shipment) => ({ barcodes: shipment.barcodes[0] })),
    ),
  };
}
