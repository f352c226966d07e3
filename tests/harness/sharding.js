// Sharding administration through the official driver.

/** @typedef {import('mongodb').MongoClient} MongoClient */
/** @typedef {import('mongodb').Document} Document */

/**
 * @param {MongoClient} client
 * @returns {Promise<string[]>}
 */
export async function listShardNames(client) {
  const { shards } = await client.db('admin').command({ listShards: 1 });
  return shards.map((/** @type {Document} */ shard) => shard._id);
}

/**
 * Returns the documents of config.chunks for `namespace` ("database.collection"), in key order.
 * @param {MongoClient} client
 * @param {string} namespace
 */
export async function listRanges(client, namespace) {
  const config = client.db('config');
  const collection = await config
    .collection('collections')
    .findOne({ _id: /** @type {any} */ (namespace) });
  return config.collection('chunks').find({ uuid: collection?.uuid }).sort({ min: 1 }).toArray();
}

/**
 * @param {MongoClient} client
 * @param {string} namespace
 * @param {Document} range An element of listRanges().
 * @param {string} toShard
 */
export function moveRange(client, namespace, { min, max }, toShard) {
  return client.db('admin').command({ moveRange: namespace, min, max, toShard });
}

/**
 * Stops the balancer, shards `namespace` by `key`, splits it at `middles` and assigns range i to
 * shard i modulo the shard count. Returns the collection.
 * @param {MongoClient} client
 * @param {string} namespace
 * @param {Document} key
 * @param {Document[]} [middles]
 */
export async function createShardedCollection(client, namespace, key, middles = [], options = {}) {
  const admin = client.db('admin');
  const [database, ...nameParts] = namespace.split('.');
  await admin.command({ balancerStop: 1 });
  await admin.command({ enableSharding: database });
  await admin.command({ shardCollection: namespace, key, ...options });
  for (const middle of middles) await admin.command({ split: namespace, middle });
  const shards = await listShardNames(client);
  for (const [index, range] of (await listRanges(client, namespace)).entries()) {
    const shard = shards[index % shards.length];
    if (range.shard !== shard) await moveRange(client, namespace, range, shard);
  }
  return client.db(database).collection(nameParts.join('.'));
}
