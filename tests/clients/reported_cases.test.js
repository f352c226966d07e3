// Faults that were publicly reported against other MongoDB-compatible servers, with MongoDB's
// answers. Each case runs on an unsharded collection and on one that spans two shards.
import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { after, before, describe, test } from 'node:test';
import { BSON } from 'mongodb';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

const lines = await readFile(new URL('reported_cases.jsonl', import.meta.url), 'utf8');
const cases = lines
  .trim()
  .split('\n')
  .map((line) => BSON.EJSON.parse(line, { relaxed: false }));

let cluster;
let client;
before(async () => {
  cluster = await startCompatibleCluster();
  client = await cluster.connect();
});
after(() => cluster?.destroy());

/** Compares the fields that `expected` names; stored documents with their types and field order. */
function assertReplyMatches(actual, expected, field = 'reply') {
  if (Array.isArray(expected) && field !== 'firstBatch') {
    assert.equal(actual?.length, expected.length, field);
    expected.forEach((element, index) => assertReplyMatches(actual[index], element, field));
  } else if (expected?.constructor === Object && field !== 'value') {
    for (const name of Object.keys(expected)) {
      assertReplyMatches(actual?.[name], expected[name], name);
    }
  } else {
    const format = (value) => BSON.EJSON.stringify({ [field]: value }, { relaxed: false });
    assert.equal(format(actual), format(expected));
  }
}

for (const shardKey of [undefined, { _id: 1 }, { _id: 'hashed' }]) {
  describe(shardKey ? `shard key ${JSON.stringify(shardKey)}` : 'unsharded', () => {
    for (const { name, setup, command, expected } of cases) {
      test(name, async () => {
        const database = client.db('reported');
        for (const step of setup) {
          await database.command(step);
          if (!step.drop || !shardKey) continue;
          const middles = shardKey._id === 1 ? [{ _id: 3 }, { _id: 'RV-5' }] : [];
          await createShardedCollection(client, `reported.${step.drop}`, shardKey, middles);
        }
        assertReplyMatches(await database.command(command, { promoteValues: false }), expected);
      });
    }
  });
}
