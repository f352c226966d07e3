// The simulator's scenarios cover the commit protocol; these tests cover what needs a real driver.
import assert from 'node:assert/strict';
import { rm } from 'node:fs/promises';
import { after, before, beforeEach, describe, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { waitUntil } from '../harness/process.js';
import { createShardedCollection } from '../harness/sharding.js';

const settings = { cache_bytes: '64MiB' };

/** Account 0 is on shard0, account 100 on shard1, and so on. */
async function createAccounts(client, name, shardCount) {
  const ids = Array.from({ length: shardCount }, (_, index) => 100 * index);
  const middles = ids.slice(1).map((_id) => ({ _id }));
  const accounts = await createShardedCollection(client, `bank.${name}`, { _id: 1 }, middles);
  await accounts.insertMany(ids.map((_id) => ({ _id, balance: 100 })));
  return accounts;
}

const deposit = (accounts, _id, amount, session) =>
  accounts.updateOne({ _id }, { $inc: { balance: amount } }, { session });

const readBalances = (accounts, options = {}) =>
  accounts
    .find({}, { sort: { _id: 1 }, ...options })
    .map(({ balance }) => balance)
    .toArray();

async function listTransactions(client) {
  return (await client.db('admin').command({ listTransactions: 1 })).transactions;
}

describe('a cluster of two shards', () => {
  let cluster, client, accounts;
  let collectionCount = 0;

  const runTransaction = (callback) =>
    client.withSession((session) => session.withTransaction(callback));

  before(async () => {
    cluster = await startCluster({ settings });
    client = await cluster.connect();
  });
  after(() => cluster.destroy());
  beforeEach(async () => {
    accounts = await createAccounts(client, `accounts${++collectionCount}`, 2);
  });

  test('withTransaction repeats conflicting transfers until each has applied once', async () => {
    const transfer = () =>
      runTransaction(async (session) => {
        const [source, target] = await readBalances(accounts, { session });
        assert.equal(source + target, 200);
        await accounts.updateOne({ _id: 0 }, { $set: { balance: source - 1 } }, { session });
        await accounts.updateOne({ _id: 100 }, { $set: { balance: target + 1 } }, { session });
      });
    await Promise.all(Array.from({ length: 20 }, transfer));
    assert.deepEqual(await readBalances(accounts), [80, 120]);
  });

  test('indexes, cursors and joins show a transaction its snapshot and its own writes', async () => {
    await accounts.createIndex({ balance: 1 });
    await accounts.insertMany([1, 2, 101].map((_id) => ({ _id, balance: _id })));
    await client.withSession(async (session) => {
      session.startTransaction();
      await accounts.deleteOne({ balance: 1 }, { session });
      await accounts.insertOne({ _id: 150, balance: 50 }, { session });
      await accounts.updateMany({ balance: 100 }, { $inc: { balance: 5 } }, { session });
      await accounts.deleteOne({ _id: 2 });
      await deposit(accounts, 101, -100);
      const byIndex = { sort: { balance: 1 }, hint: { balance: 1 }, batchSize: 2 };
      assert.deepEqual(
        await readBalances(accounts, { ...byIndex, session }),
        [2, 50, 101, 105, 105],
      );
      const join = { from: accounts.collectionName, localField: 'balance', as: 'peers' };
      const pipeline = [
        { $lookup: { ...join, foreignField: 'balance' } },
        { $sort: { _id: 1 } },
        { $project: { peers: '$peers._id' } },
      ];
      const joined = await accounts.aggregate(pipeline, { session }).toArray();
      assert.deepEqual(
        joined.map(({ peers }) => peers.sort((left, right) => left - right)),
        [[0, 100], [2], [0, 100], [101], [150]],
      );
      assert.deepEqual(await readBalances(accounts, byIndex), [1, 1, 100, 100]);
      await session.commitTransaction();
      assert.deepEqual(await readBalances(accounts, byIndex), [1, 50, 105, 105]);
      assert.equal(await accounts.estimatedDocumentCount(), 4);
    });
  });

  test('a snapshot session reads one state through later commits', async () => {
    await client.withSession({ snapshot: true }, async (session) => {
      assert.equal((await accounts.findOne({ _id: 0 }, { session })).balance, 100);
      await runTransaction((writer) => accounts.deleteMany({}, { session: writer }));
      assert.deepEqual(await readBalances(accounts, { session }), [100, 100]);
    });
  });

  test('a large transaction commits, and its events share a time and a txnNumber', async () => {
    const stream = accounts.watch([{ $project: { fullDocument: 0 } }]);
    await stream.tryNext();
    const ids = [1, 2, 3, 101, 102, 103];
    const documents = ids.map((_id) => ({ _id, padding: 'x'.repeat(2 ** 21) }));
    const sessionId = await runTransaction(async (session) => {
      await accounts.insertMany(documents, { session });
      return session.id.id;
    });
    const events = [];
    while (events.length < ids.length) events.push(await stream.next());
    await stream.close();
    assert.deepEqual(new Set(events.map(({ documentKey }) => documentKey._id)), new Set(ids));
    for (const { clusterTime, txnNumber, lsid } of events) {
      assert.deepEqual(clusterTime, events[0].clusterTime);
      assert.ok(txnNumber > 0 && txnNumber === events[0].txnNumber);
      assert.equal(lsid.id.toString('hex'), sessionId.toString('hex'));
    }
    assert.deepEqual(
      await accounts
        .find({ _id: { $in: ids } })
        .sort('_id')
        .toArray(),
      documents,
    );
  });

  test('a change of the shard key and pre-images are refused by name', async () => {
    const database = client.db('bank');
    const loans = await createShardedCollection(client, 'bank.loans', { branch: 1 });
    await loans.insertOne({ _id: 1, branch: 1 });
    const changeKey = (session) =>
      loans.updateOne({ _id: 1, branch: 1 }, { $set: { branch: 2 } }, { session });
    for (const run of [changeKey, () => runTransaction(changeKey)])
      await assert.rejects(run(), { code: 66, message: /shard key/ });
    const images = { changeStreamPreAndPostImages: { enabled: true } };
    for (const command of [{ create: 'imaged' }, { collMod: 'loans' }])
      await assert.rejects(
        database.command({ ...command, ...images }),
        /changeStreamPreAndPostImages/,
      );
    for (const [name, value] of [
      ['fullDocumentBeforeChange', 'whenAvailable'],
      ['fullDocument', 'whenAvailable'],
      ['fullDocument', 'required'],
    ])
      await assert.rejects(loans.watch([], { [name]: value }).tryNext(), new RegExp(name));
  });

  test('killSessions releases the locks of a transaction', async () => {
    await client.withSession(async (session) => {
      session.startTransaction();
      for (const _id of [0, 100]) await deposit(accounts, _id, 1, session);
      const listed = await listTransactions(client);
      assert.deepEqual(
        listed.filter(({ state }) => state === 'active').map(({ shard }) => shard),
        ['shard0', 'shard1'],
      );
      const { inprog } = await client.db('admin').command({ currentOp: 1, type: 'idleSession' });
      assert.deepEqual(
        inprog.map(({ lsid, transaction }) => [
          lsid.id.toString('hex'),
          transaction.numParticipants,
        ]),
        [[session.id.id.toString('hex'), 2]],
      );
      await client.db('admin').command({ killSessions: [session.id] });
      await waitUntil('no transaction has locks', async () =>
        (await listTransactions(client)).every(({ lockCount }) => lockCount === 0),
      );
      await assert.rejects(session.commitTransaction(), { codeName: 'NoSuchTransaction' });
    });
    assert.deepEqual(await readBalances(accounts), [100, 100]);
  });
});

test('an operator ends a transaction whose coordinator has lost its data', async (context) => {
  const cluster = await startCluster({ shards: 3, routers: 1, settings });
  context.after(() => cluster.destroy());
  const client = await cluster.connect();
  const accounts = await createAccounts(client, 'accounts', 3);
  const findTransaction = async (state) =>
    (await listTransactions(client)).find(
      (entry) => entry.shard === 'shard1' && entry.state === state,
    );
  const resolve = (id, outcome) =>
    client.db('admin').command({ resolveTransaction: id, shard: 'shard1', outcome });

  const [coordinators, participants, delayed] = await Promise.all(
    ['shard0', 'shard1', 'shard2'].map((name) => cluster.getMembers(name)),
  );
  const countPrepared = () => cluster.sumMetric(participants, 'waybill_prepared_transactions');
  const countLostDecisions = () =>
    cluster.sumMetric(participants, 'waybill_lost_transaction_decisions');

  // The coordinator, shard0, stops while it waits for the prepare of shard2. On a slow host it may
  // have aborted by then, which the set-up detects.
  const { id, commit } = await waitUntil('shard1 is left prepared', async () => {
    const session = client.startSession();
    session.startTransaction();
    for (const _id of [0, 100, 200]) await deposit(accounts, _id, 1, session);
    const { id } = await findTransaction('active');
    await assert.rejects(resolve(id, 'commit'), /no such transaction in the state 'decisionLost'/);
    for (const member of delayed) cluster.pauseNode(member);
    let hasEnded = false;
    const commit = session
      .commitTransaction()
      .catch((error) => error)
      .finally(() => (hasEnded = true));
    await waitUntil('shard1 has prepared', async () => hasEnded || countPrepared());
    for (const member of coordinators) cluster.pauseNode(member);
    for (const member of delayed) cluster.resumeNode(member);
    // It follows any abort that shard1 has received.
    await accounts.insertOne({ _id: 101 + Math.random() });
    if (!hasEnded && (await countPrepared()) > 0) return { id, commit };
    for (const member of coordinators) cluster.resumeNode(member);
    await commit;
    await readBalances(accounts);
  });
  await assert.rejects(resolve('00', 'commit'), /an id that listTransactions has returned/);
  await cluster.killNodes(...coordinators);
  await cluster.removeMarkers(...coordinators);
  for (const member of coordinators) await rm(member.data_directory, { recursive: true });
  for (const member of coordinators) await cluster.startNode(member);
  await cluster.waitForPrimary('shard0');
  await cluster.runCommand('reset-shard', 'shard0', '--yes');

  const error = await commit;
  assert.ok(error instanceof Error && !error.hasErrorLabel('TransientTransactionError'), error);
  const lost = await waitUntil('shard1 has no decision', () => findTransaction('decisionLost'));
  assert.deepEqual([lost.id, lost.coordinator], [id, 'shard0']);
  await assert.rejects(accounts.findOne({ _id: 100 }, { maxTimeMS: 300 }));
  assert.equal(await countLostDecisions(), 1);
  await resolve(id, 'commit');
  assert.equal(await countLostDecisions(), 0);
  assert.equal((await accounts.findOne({ _id: 100 })).balance, 101);
});

test('a router at its command limit makes the driver repeat whole transactions only', async (context) => {
  const cluster = await startCluster({ settings: { ...settings, max_running_command_count: 2 } });
  context.after(() => cluster.destroy());
  const client = await cluster.connect({ router: 0, monitorCommands: true });
  const accounts = await createAccounts(client, 'accounts', 2);
  const blocker = await cluster.connect({ router: 0 });
  const observer = await cluster.connect({ router: 1, retryReads: false });
  const probe = await cluster.connect({ router: 0, retryReads: false });

  /** Fills the router with waiting getMores, and returns the function that ends them. */
  async function occupyRouter() {
    const streams = [0, 1].map(() =>
      blocker.db('bank').collection('signals').watch([], { maxAwaitTimeMS: 60_000 }),
    );
    let waitingCount = 0;
    for (const stream of streams) {
      stream.once('resumeTokenChanged', () => ++waitingCount);
    }
    const events = streams.map((stream) => stream.next());
    await waitUntil('both streams wait', async () => {
      if (waitingCount < 2) return false;
      const error = await probe
        .db('bank')
        .command({ count: 'accounts' })
        .catch((error) => error);
      return error.code === 462;
    });
    return async () => {
      await observer.db('bank').collection('signals').insertOne({});
      await Promise.all(events);
      await Promise.all(streams.map((stream) => stream.close()));
    };
  }

  const statementNumbers = [];
  client.on('commandStarted', ({ commandName, command }) => {
    if (commandName === 'update') statementNumbers.push(Number(command.txnNumber));
  });
  let releaseRouter;
  await client.withSession((session) =>
    session.withTransaction(async () => {
      const isRetry = releaseRouter !== undefined;
      await releaseRouter?.();
      await deposit(accounts, 0, -10, session);
      if (!isRetry) releaseRouter = await occupyRouter();
      await deposit(accounts, 100, 10, session);
      // The commit is served nevertheless.
      releaseRouter = await occupyRouter();
    }),
  );
  await releaseRouter();
  const [first] = statementNumbers;
  assert.deepEqual(statementNumbers, [first, first, first + 1, first + 1]);
  assert.deepEqual(await readBalances(accounts), [90, 110]);
});
