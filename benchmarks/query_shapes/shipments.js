// The collections of benchmarks/query_shapes.js. Every value follows from a shipment's number.

export const services = ['economy', 'standard', 'express'];
export const depotCount = 40;
export const customerCount = 5000;
const firstCreationMs = Date.UTC(2026, 0, 1);
const periodMs = 100 * 24 * 3_600_000;

/**
 * Returns a pseudo-random integer below 2^32.
 * @param {number} number
 * @param {number} salt
 */
function hashNumber(number, salt) {
  const mixed = Math.imul(number ^ (number >>> 15), 2654435761) + Math.imul(salt, 40503);
  return Math.imul(mixed ^ (mixed >>> 13), 2246822519) >>> 4;
}

/**
 * Returns a shipment of about 480 bytes. The creation times span 100 days.
 * @param {number} id
 * @param {number} size The number of shipments.
 */
export function makeShipment(id, size) {
  const createdMs = firstCreationMs + Math.floor((id * periodMs) / size);
  return {
    _id: id,
    trackingNumber: `RV${String(hashNumber(id, 1)).padStart(9, '0')}${id}`,
    service: services[hashNumber(id, 2) % services.length],
    depot: `depot-${hashNumber(id, 3) % depotCount}`,
    customerId: hashNumber(id, 4) % customerCount,
    reference: `order-${id}`,
    createdAt: new Date(createdMs),
    weightGrams: hashNumber(id, 5) % 30_000,
    barcodes: [`A${hashNumber(id, 6)}-${id}`, `B${hashNumber(id, 7)}-${id}`],
    recipient: {
      name: `Recipient ${hashNumber(id, 8).toString(36)}`,
      phone: `+48${String((id * 7_368_787) % 1e9).padStart(9, '0')}`,
      street: `${id % 977} Harbour Street`,
    },
    events: ['accepted', 'sorted', 'delivered'].map((kind, index) => ({
      kind,
      at: new Date(createdMs + index * 3_600_000),
      hub: `HUB-${hashNumber(id, 9 + index) % 400}`,
    })),
  };
}

/**
 * @param {import('mongodb').MongoClient} client
 * @param {number} size
 */
export async function importCollections(client, size) {
  const database = client.db('shapes');
  /** @type {import('mongodb').Collection<any>} */
  const shipments = database.collection('shipments');
  await client
    .db('admin')
    .command({ shardCollection: shipments.namespace, key: { trackingNumber: 'hashed' } });
  const batchSize = 1000;
  let nextId = 0;
  const insertBatches = async () => {
    while (nextId < size) {
      const firstId = (nextId += batchSize) - batchSize;
      const batch = Array.from({ length: batchSize }, (_, offset) =>
        makeShipment(firstId + offset, size),
      );
      await shipments.insertMany(batch, { ordered: false });
    }
  };
  await Promise.all([insertBatches(), insertBatches()]);
  const indexPaths = [
    ...[['service'], ['recipient.phone'], ['barcodes'], ['customerId', 'createdAt']],
    ...[['createdAt', '_id'], ['depot', 'service', 'createdAt'], ['recipient.name']],
  ];
  await shipments.createIndexes(
    indexPaths.map((paths) => ({ key: Object.fromEntries(paths.map((path) => [path, 1])) })),
  );
  /** @type {import('mongodb').Collection<any>} */
  const customers = database.collection('customers');
  await customers.insertMany(
    Array.from({ length: customerCount }, (_, _id) => ({
      _id,
      name: `Customer ${_id}`,
      parentId: _id === 0 ? null : Math.floor(_id / 4),
    })),
  );
  return database;
}
