// Transactions over two shards, of which shard0 has a full or an exhausted disk.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';
import { canMount, DiskFiller, mountSmallDisks } from '../harness/small_disks.js';

const noSuchTransaction = 251;
const outOfDiskSpace = 14031;
// SnapshotTooOld and SnapshotUnavailable.
const snapshotErrorCodes = [239, 246];
const options = { skip: !canMount };
// On shard0 and on shard1.
const [fullId, freeId] = [0, 100];
const labelIds = Array.from({ length: 512 }, (_, index) => -1 - index);
const labelBytes = 16_384;
let cluster, client, accounts, members, filler, unmountDisks;

const deposit = (_id, session) =>
  accounts.updateOne({ _id }, { $inc: { balance: 1 } }, { session });

const readBalances = (session) =>
  accounts
    .find({ _id: { $in: [fullId, freeId] } }, { sort: { _id: 1 }, session })
    .map(({ balance }) => balance)
    .toArray();

/** Runs `callback` and the commit, without the retries of withTransaction. */
const runOnce = (callback) =>
  client.withSession(async (session) => {
    session.startTransaction();
    const result = await callback(session);
    await session.commitTransaction();
    return result;
  });

/** The shard of the first id coordinates. */
const depositAll = (...ids) =>
  runOnce(async (session) => {
    for (const _id of ids) await deposit(_id, session);
  });

function isFinalDiskError(error) {
  assert.equal(error.code, outOfDiskSpace, error.message);
  assert.match(error.message, /shard0/);
  return error.errorLabels.length === 0;
}

const countElections = () => cluster.sumMetric(members, 'waybill_elections_total');

/** A failover ends a snapshot, so `read` is repeated if it fails beside an election. */
async function retryAfterElection(read, retryCount = 2) {
  const electionCount = await countElections();
  try {
    return await read();
  } catch (error) {
    const isRetryable = retryCount > 0 && snapshotErrorCodes.includes(error.code);
    if (!isRetryable || (await countElections()) === electionCount) throw error;
    return retryAfterElection(read, retryCount - 1);
  }
}

const waitForFullCount = (count) =>
  waitUntil(
    `${count} disks are full`,
    async () => (await cluster.sumMetric(members, 'waybill_storage_disk_full')) === count,
  );

before(async () => {
  if (!canMount) return;
  const settings = {
    cache_bytes: '64MiB',
    log_window_bytes: '16MiB',
    min_file_value_bytes: '1MiB',
  };
  cluster = await startCluster({ routers: 1, settings });
  members = await cluster.getMembers('shard0');
  unmountDisks = await mountSmallDisks(cluster, members, 256);
  client = await cluster.connect();
  accounts = await createShardedCollection(client, 'bank.accounts', { _id: 1 }, [{ _id: freeId }]);
  await accounts.insertMany([fullId, freeId].map((_id) => ({ _id, balance: 0 })));
  await accounts.insertMany(labelIds.map((_id) => ({ _id, label: randomBytes(labelBytes) })));
  await waitUntil('the ballasts cover the documents', async () => {
    const byteCount = await cluster.sumMetric(members, 'waybill_storage_ballast_bytes');
    return byteCount >= 3 * labelIds.length * labelBytes;
  });
  filler = new DiskFiller(members);
  await waitForFullCount(members.length);
});

after(async () => {
  filler?.removeFiles();
  await unmountDisks?.();
  await cluster?.destroy();
});

test(
  'a full disk refuses growing and large transactions, and commits others',
  options,
  async () => {
    const insert = async (session) => {
      await deposit(freeId, session);
      await accounts.insertOne({ _id: 1 }, { session });
    };
    await assert.rejects(runOnce(insert), isFinalDiskError);
    const update = { $set: { label: randomBytes(labelBytes) } };
    await assert.rejects(
      runOnce((session) => accounts.updateMany({ _id: { $lt: 0 } }, update, { session })),
      isFinalDiskError,
    );
    await depositAll(fullId, freeId);
    await depositAll(freeId, fullId);
    await runOnce((session) => accounts.deleteOne({ _id: -1 }, { session }));
    assert.deepEqual(await readBalances(), [2, 2]);
  },
);

test('an exhausted disk fails commits with its error, and serves snapshots', options, async () => {
  const exhaustDisks = () =>
    waitUntil('no room is left', async () => {
      const update = { $set: { label: randomBytes(labelBytes) } };
      const error = await accounts
        .updateMany({ _id: { $lt: 0 } }, update, { maxTimeMS: 1000 })
        .then(
          () => null,
          (failure) => failure,
        );
      return error?.code === outOfDiskSpace && /has no disk space left/.test(error.message);
    });
  const expected = await readBalances();
  for (const ids of [[fullId], [fullId, freeId], [freeId, fullId]]) {
    // The log and the store free some space when the writes stop.
    const error = await waitUntil('a commit fails', async () => {
      const electionCount = await countElections();
      await exhaustDisks();
      return depositAll(...ids).then(
        () => ids.forEach((_id) => expected[_id === fullId ? 0 : 1]++),
        // A primary whose disk stalls hands over, which aborts its open transactions.
        async (failure) =>
          failure.code === noSuchTransaction && (await countElections()) > electionCount
            ? null
            : failure,
      );
    });
    assert.ok(isFinalDiskError(error), error);
    assert.deepEqual(await retryAfterElection(() => runOnce(readBalances)), expected);
    const readSnapshot = () => client.withSession({ snapshot: true }, readBalances);
    assert.deepEqual(await retryAfterElection(readSnapshot), expected);
    await depositAll(freeId);
    expected[1]++;
  }
  filler.removeFiles();
  await waitForFullCount(0);
  await waitUntil('a commit succeeds', () =>
    depositAll(fullId, freeId).then(
      () => true,
      (error) => assert.ok(isFinalDiskError(error), error),
    ),
  );
  assert.deepEqual(await readBalances(), [expected[0] + 1, expected[1] + 1]);
});
