// Only a list of upserted ids makes a reply exceed MongoDB's limit of 16 MiB and 32 KiB. The
// generator's client checks that.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { Client } from '../hostile/client.js';
import { makeArray, maxDocumentBytes } from '../hostile/values.js';

let cluster;
let client;

before(async () => {
  cluster = await startCluster({ shards: 1, routers: 1 });
  client = new Client([cluster.basePort], 'ravelo', false, new AbortController().signal);
  await client.requireCommand({ insert: 'parcels', documents: [{ _id: 1 }] });
});
after(() => cluster?.destroy());

test('explain omits a command that does not fit beside its plan', async () => {
  const updates = [
    { q: { a: 'x'.repeat(40_000) }, u: { a: 'x'.repeat(maxDocumentBytes - 41_000) } },
  ];
  const reply = await client.requireCommand({ explain: { update: 'parcels', updates } });
  assert.equal(reply.queryPlanner.winningPlan.stage, 'SINGLE_SHARD');
  assert.equal(reply.command, undefined);
  assert.match(reply.warning, /omitted/);
});

test('explain refuses a plan that does not fit', async () => {
  const filter = { a: 'x'.repeat(maxDocumentBytes + 40_000) };
  assert.equal((await client.runCommand({ explain: { find: 'parcels', filter } })).code, 10334);
});

for (const ordered of [true, false]) {
  test(`a reply lists each applied upsert, and the others fail (ordered: ${ordered})`, async () => {
    const update = `upserted_${ordered}`;
    const updates = makeArray(2600, (index) => ({
      q: { _id: String(index).padEnd(15_000, 'x') },
      u: {},
      upsert: true,
    }));
    const { n, upserted, writeErrors } = await client.runCommand({ update, updates, ordered });
    assert.ok(n > 2300, `n=${n}`);
    assert.deepEqual(
      upserted,
      makeArray(n, (index) => ({ index, _id: updates[index].q._id })),
    );
    assert.deepEqual(
      writeErrors.map(({ index, code }) => [index, code]),
      makeArray(ordered ? 1 : updates.length - n, (offset) => [n + offset, 10334]),
    );
    assert.equal((await client.requireCommand({ count: update })).n, n);
  });
}

test('ids that are far larger than their keys keep the limit on upserted ids', async () => {
  const nulls = makeArray(15_000, () => null);
  const makeUpdates = {
    filter: (index) => ({ q: { _id: { index, nulls } }, u: {} }),
    pipeline: (index) => ({
      q: { index },
      u: [
        {
          $set: {
            _id: { index, nulls: { $map: { input: { $range: [0, nulls.length] }, in: null } } },
          },
        },
      ],
    }),
  };
  for (const [update, makeUpdate] of Object.entries(makeUpdates)) {
    const updates = makeArray(460, (index) => ({ ...makeUpdate(index), upsert: true }));
    const { n, writeErrors } = await client.runCommand({ update, updates });
    assert.ok(n > 350, `${update}: n=${n}, ${writeErrors?.[0].errmsg}`);
    assert.equal(writeErrors[0].code, 10334);
    assert.equal((await client.requireCommand({ count: update })).n, n);
  }
});

test('findAndModify returns a document and an upserted id of the largest sizes', async () => {
  const { value, lastErrorObject } = await client.requireCommand({
    findAndModify: 'largest',
    query: { _id: 'x'.repeat(16_300) },
    update: { $set: { padding: 'x'.repeat(maxDocumentBytes - 16_400) } },
    upsert: true,
    new: true,
  });
  assert.equal(lastErrorObject.upserted, value._id);
});
