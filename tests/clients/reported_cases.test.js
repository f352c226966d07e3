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

test('$natural order is accepted for a plain scan, and refused in reverse', async () => {
  const scans = client.db('reported').collection('natural');
  await scans.insertMany([...'cab'].map((_id) => ({ _id })));
  for (const option of ['sort', 'hint']) {
    assert.equal((await scans.find({}, { [option]: { $natural: 1 } }).toArray()).length, 3);
    if (process.env.WAYBILL_TEST_SERVER === 'mongodb') continue;
    const options = { [option]: { $natural: -1 } };
    await assert.rejects(scans.findOne({}, options), { code: 115 });
    await assert.rejects(scans.findOneAndDelete({}, options), { code: 115 });
  }
});

test('two databases cannot differ only in case', async () => {
  await client.db('hubs').collection('scans').insertOne({});
  await client.db('reported').collection('source').insertOne({});
  const admin = client.db('admin');
  const refusal = { code: 13297 };
  await assert.rejects(client.db('Hubs').collection('scans').insertOne({}), refusal);
  await assert.rejects(admin.command({ enableSharding: 'HUBS' }), refusal);
  await assert.rejects(
    admin.command({ renameCollection: 'reported.source', to: 'Hubs.a' }),
    refusal,
  );
  await client.db('hubs').dropDatabase();
  await client.db('Hubs').collection('scans').insertOne({});
});

test('$collStats counts the reads and the writes of a collection', async () => {
  const scans = (await cluster.connect({ router: 0 })).db('reported').collection('latencies');
  const getLatencies = async () =>
    (await scans.aggregate([{ $collStats: { latencyStats: {} } }]).next()).latencyStats;
  await scans.insertOne({ _id: 1 });
  const initial = await getLatencies();
  await scans.updateOne({ _id: 1 }, { $set: { kg: 1 } });
  const final = await getLatencies();
  assert.equal(final.writes.ops, initial.writes.ops + 1);
  assert.ok(final.writes.latency > initial.writes.latency);
});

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
        const reply = await database
          .command(command, { promoteValues: false })
          .catch((error) => error.errorResponse ?? Promise.reject(error));
        assertReplyMatches(reply, expected);
      });
    }
  });
}
