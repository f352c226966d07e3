// The moves, splits, merges, index builds and drops that run beside the workload.
import { randomInt } from 'node:crypto';
import { BSON } from 'mongodb';
import { listRanges, listShardNames } from '../harness/sharding.js';
import { databaseName, keyCounts } from './history.js';
import { pickRandom } from './session.js';
import { listKeys } from './workload.js';

/** @typedef {import('./session.js').RecordingSession} RecordingSession */
/** @typedef {import('mongodb').Document} Document */

const maxRangeCount = 12;
export const secondaryIndexes = ['group', 'events', 'last'].map((field) => ({
  key: { [field]: 1 },
  name: field,
}));

/**
 * @param {RecordingSession} session
 * @param {string} collection
 * @param {Document} command
 */
export function runAdministration(session, collection, command, database = 'admin') {
  const name = Object.keys(command)[0];
  const request =
    name === 'drop'
      ? { action: 'drop', keys: listKeys(0, keyCounts[collection]) }
      : { action: 'administer', keys: [] };
  return session.run({ ...request, command: name, collection }, async (client) => {
    await client.db(database).command(command);
    return {};
  });
}

/**
 * Moves, splits or merges a random range of `collection`, or rebuilds one of its indexes.
 * @param {RecordingSession} session
 * @param {string} collection
 */
export async function changeLayout(session, collection) {
  const namespace = `${databaseName}.${collection}`;
  /** @type {Document[]} */
  let ranges = [];
  /** @type {string[]} */
  let shards = [];
  const request = { action: 'ranges', command: 'config.chunks', collection, keys: [] };
  await session.run(request, async (client) => {
    shards = await listShardNames(client);
    ranges = await listRanges(client, namespace);
    return {
      bounds: ranges.map(({ min, max }) => [min, max].map((bound) => BSON.EJSON.stringify(bound))),
    };
  });
  if (ranges.length === 0) return;

  const index = randomInt(ranges.length);
  const { min, max, shard } = ranges[index];
  const nextRange = ranges[index + 1];
  const value = Math.random();
  if (value < (collection === 'large' ? 0.2 : 0.04)) {
    const { name } = pickRandom(secondaryIndexes);
    await runAdministration(
      session,
      collection,
      { dropIndexes: collection, index: name },
      databaseName,
    );
    const command = { createIndexes: collection, indexes: secondaryIndexes };
    await runAdministration(session, collection, command, databaseName);
  } else if (value < 0.3 && ranges.length < maxRangeCount) {
    const key = randomInt(keyCounts[collection]);
    const command = collection === 'recreated' ? { find: { key } } : { middle: { key } };
    await runAdministration(session, collection, { split: namespace, ...command });
  } else if (value < 0.5 && nextRange?.shard === shard) {
    const command = { mergeChunks: namespace, bounds: [min, nextRange.max] };
    await runAdministration(session, collection, command);
  } else {
    const toShard = pickRandom(shards.filter((name) => name !== shard)) ?? shard;
    await runAdministration(session, collection, { moveRange: namespace, min, max, toShard });
  }
}

/**
 * Drops `recreated` and shards it again. Writes in between create it with the default shard key.
 * @param {RecordingSession} session
 */
export async function recreateCollection(session) {
  const collection = 'recreated';
  await runAdministration(session, collection, { drop: collection }, databaseName);
  const key = { key: pickRandom([1, 'hashed']) };
  const shardCollection = `${databaseName}.${collection}`;
  await runAdministration(session, collection, { shardCollection, key });
  const command = { createIndexes: collection, indexes: secondaryIndexes };
  await runAdministration(session, collection, command, databaseName);
}
