// Every command and every port of a cluster with credentials, with and without the right ones.
import assert from 'node:assert/strict';
import { mkdtemp, readdir, readFile, rm } from 'node:fs/promises';
import https from 'node:https';
import net from 'node:net';
import os from 'node:os';
import path from 'node:path';
import { after, before, test } from 'node:test';
import tls from 'node:tls';
import { BSON, MongoClient } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { runProcess, startProcess, waitUntil, waybillBinary } from '../harness/process.js';
import { encodeInt32, encodeMessage, sendRawMessage } from '../harness/wire.js';

const unauthorized = 13;
const userPassword = 'pässword-of-every-user';

const openCommands = [
  ...['hello', 'isMaster', 'ping', 'buildInfo', 'saslStart', 'saslContinue', 'connectionStatus'],
];
const sessionCommands = [
  ...['getMore', 'killCursors', 'startSession', 'refreshSessions', 'endSessions', 'killSessions'],
  ...['listCommands', 'listDatabases', 'renameCollection', 'isdbgrid', 'dataSize'],
  ...['commitTransaction', 'abortTransaction'],
];
const listCommands = ['listCollections', 'listIndexes', 'collStats', 'dbStats'];
const readCommands = ['find', 'aggregate', 'count', 'distinct', 'explain', 'verifyGlobalIndex'];
const writeCommands = ['insert', 'update', 'delete', 'findAndModify'];
const defineCommands = ['create', 'drop', 'createIndexes', 'dropIndexes', 'collMod'];
const userCommands = [
  ...['createUser', 'updateUser', 'dropUser', 'usersInfo'],
  ...['grantRolesToUser', 'revokeRolesFromUser'],
];

let workDirectory, cluster, root, commandNames, rootPassword, monitoringToken;
const clients = [];

const getCredentialsPath = (name, set = 'own') => path.join(workDirectory, set, name);
const readCredential = (name, set) => readFile(getCredentialsPath(name, set), 'utf8');

function connect(username, { password = userPassword, router = 0 } = {}) {
  const client = new MongoClient(cluster.getRouterUri(router), {
    tls: true,
    tlsCAFile: getCredentialsPath('authority.pem'),
    ...(username && { auth: { username, password }, authSource: 'admin' }),
  });
  clients.push(client);
  return client.connect();
}

async function connectAsNewUser(name, roles, options) {
  await root.db('admin').command({ createUser: name, pwd: userPassword, roles });
  return connect(name, options);
}

// Authorization precedes argument checks, and the unknown field keeps a permitted command harmless.
async function getPermittedCommands(client) {
  const permitted = [];
  for (const name of commandNames) {
    for (const database of ['tracking', 'admin']) {
      const error = await client
        .db(database)
        .command({ [name]: 'shipments', unknownField: 1 })
        .catch((error) => error);
      if (error.message?.includes('may only be run against the admin database')) continue;
      if (error.code !== unauthorized) permitted.push(name);
      break;
    }
  }
  return permitted.sort();
}

function requestHttps(port, route, token, ca) {
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  return new Promise((resolve, reject) => {
    https
      .get({ host: '127.0.0.1', port, path: route, ca, headers, agent: false }, (response) =>
        resolve(response.resume().statusCode),
      )
      .on('error', reject);
  });
}

// Sends an internal handshake frame of an unknown format version, to which a node that has accepted
// the connection replies with a refusal. Returns everything that the node sent.
function sendInternalHandshake(socket) {
  return new Promise((resolve) => {
    let received = '';
    socket.on('data', (chunk) => (received += chunk)).on('error', () => {});
    socket.on('close', () => resolve(received));
    socket.write(Buffer.concat([encodeInt32(0), encodeInt32(1), Buffer.alloc(16)]));
  });
}

before(async () => {
  workDirectory = await mkdtemp(path.join(os.tmpdir(), 'waybill-credentials-'));
  for (const set of ['own', 'foreign']) {
    const directory = getCredentialsPath('', set);
    await runProcess(waybillBinary, ['generate-credentials', '--directory', directory]);
  }
  rootPassword = (await readCredential('root-password')).trim();
  monitoringToken = (await readCredential('monitoring-token')).trim();
  cluster = await startCluster({
    shards: 1,
    settings: { credentials_directory: getCredentialsPath(''), slow_operation_threshold_ms: 1 },
  });
  root = await connect('root', { password: rootPassword });
  commandNames = Object.keys((await root.db('admin').command({ listCommands: 1 })).commands);
  await root
    .db('tracking')
    .collection('parcels')
    .insertMany([{ _id: 1 }, { _id: 2 }]);
  await root.db('billing').collection('invoices').insertOne({ _id: 1 });
});

after(async () => {
  await Promise.allSettled(clients.map((client) => client.close()));
  await cluster?.destroy();
  await rm(workDirectory, { recursive: true, force: true });
});

test('without a login only the handshake works', async () => {
  assert.ok(commandNames.length > 50);
  assert.deepEqual(await getPermittedCommands(await connect()), [...openCommands].sort());
});

test('a message above 16 KiB closes a connection that has not logged in', async () => {
  const ping = { ping: 1, comment: 'x'.repeat(17_000) };
  await assert.rejects((await connect()).db('admin').command(ping), { name: 'MongoNetworkError' });
  assert.equal((await root.db('admin').command(ping)).ok, 1);
});

test('each role permits exactly its commands', async () => {
  const common = [...openCommands, ...sessionCommands];
  const reader = [...common, ...listCommands, ...readCommands];
  const writer = [...reader, ...writeCommands, ...defineCommands];
  const databaseAdministrator = [...common, ...listCommands, ...defineCommands, 'dropDatabase'];
  const notClusterCommands = [...writer, 'dropDatabase', ...userCommands];
  const clusterCommands = commandNames.filter((name) => !notClusterCommands.includes(name));
  const cases = [
    ['read', 'tracking', reader],
    ['read', 'billing', common],
    ['readWrite', 'tracking', writer],
    ['dbAdmin', 'tracking', databaseAdministrator],
    ['clusterAdmin', 'admin', [...common, ...listCommands, ...clusterCommands]],
    ['root', 'admin', commandNames],
  ];
  for (const [role, db, expected] of cases) {
    const client = await connectAsNewUser(`${role}-${db}`, [{ role, db }]);
    assert.deepEqual(await getPermittedCommands(client), [...expected].sort(), `${role}@${db}`);
  }
});

test("a user cannot reach another database's data or names indirectly", async () => {
  const client = await connectAsNewUser('clerk', [{ role: 'read', db: 'tracking' }]);
  const { databases } = await client.db('admin').command({ listDatabases: 1 });
  assert.deepEqual(
    databases.map(({ name }) => name),
    ['tracking'],
  );
  const refusal = { code: unauthorized };
  await assert.rejects(client.db('config').collection('chunks').findOne(), refusal);
  await assert.rejects(
    client.db('tracking').command({ explain: { find: 'invoices', $db: 'billing' } }),
  );
  await assert.rejects(
    client
      .db('tracking')
      .command({ explain: { delete: 'parcels', deletes: [{ q: {}, limit: 0 }] } }),
    refusal,
  );
});

test('statistics do not give access to documents, and a writer cannot evade a validator', async () => {
  const refusal = { code: unauthorized };
  const connectWith = async (role) =>
    (await connectAsNewUser(`validated-${role}`, [{ role, db: 'tracking' }])).db('tracking');
  const [administrator, writer] = [await connectWith('dbAdmin'), await connectWith('readWrite')];
  const readStatistics = (...stages) =>
    administrator
      .collection('parcels')
      .aggregate([{ $indexStats: {} }, ...stages])
      .toArray();
  assert.equal((await readStatistics()).length, 1);
  const graph = { startWith: 1, connectFromField: 'a', connectToField: '_id', as: 'all' };
  for (const stage of [
    { $unionWith: 'parcels' },
    { $lookup: { from: 'parcels', pipeline: [], as: 'all' } },
    { $lookup: { pipeline: [{ $documents: [] }, { $unionWith: 'parcels' }], as: 'all' } },
    { $facet: { all: [{ $graphLookup: { from: 'parcels', ...graph } }] } },
  ]) {
    await assert.rejects(readStatistics(stage), refusal);
  }
  await assert.rejects(writer.command({ dataSize: 'billing.invoices' }), refusal);

  await writer.createCollection('checked', { validator: { kg: { $gt: 0 } } });
  const bypass = { insert: 'checked', documents: [{}], bypassDocumentValidation: true };
  await assert.rejects(writer.command(bypass), refusal);
  await assert.rejects(writer.command({ collMod: 'checked', validationLevel: 'off' }), refusal);
  const merge = (database, into, options) =>
    database
      .collection('parcels')
      .aggregate([{ $merge: { into } }], options)
      .toArray();
  const reader = await connectWith('read');
  await assert.rejects(merge(reader, 'copies'), refusal);
  await assert.rejects(merge(writer, { db: 'billing', coll: 'invoices' }), refusal);
  await assert.rejects(merge(writer, 'checked', { bypassDocumentValidation: true }), refusal);
  await assert.rejects(readStatistics({ $merge: 'copies' }), refusal);
  await merge(writer, 'copies');
  const out = (database, $out, options) =>
    database.collection('parcels').aggregate([{ $out }], options).toArray();
  await assert.rejects(out(reader, 'copies'), refusal);
  await assert.rejects(out(writer, { db: 'billing', coll: 'invoices' }), refusal);
  await assert.rejects(out(writer, 'checked', { bypassDocumentValidation: true }), refusal);
  await out(writer, 'copies');
  assert.equal((await root.db('tracking').command(bypass)).n, 1);
  await administrator.command({ collMod: 'checked', validationLevel: 'off' });
});

test('a getMore that is waiting when its role is revoked returns no event', async () => {
  const roles = [{ role: 'read', db: 'tracking' }];
  const client = await connectAsNewUser('watcher', roles);
  const stream = client.db('tracking').collection('watched').watch([], { maxAwaitTimeMS: 60_000 });
  const refusal = assert.rejects(stream.next(), { code: unauthorized });
  const filter = { 'command.getMore': { $exists: true } };
  await waitUntil(
    'the getMore',
    async () => (await root.db('admin').command({ currentOp: 1, ...filter })).inprog.length > 0,
  );
  await root.db('admin').command({ revokeRolesFromUser: 'watcher', roles });
  await assert.rejects(client.db('tracking').collection('watched').findOne(), {
    code: unauthorized,
  });
  await root.db('tracking').collection('watched').insertOne({});
  await refusal;
});

test('a rename needs privileges on both databases', async () => {
  await root.db('tracking').collection('drafts').insertOne({});
  const rename = async (name, roles, to) =>
    (await connectAsNewUser(name, roles))
      .db('admin')
      .command({ renameCollection: 'tracking.drafts', to });
  const grant = (role, db = 'tracking') => ({ role, db });
  const refusal = { code: unauthorized };
  await assert.rejects(rename('renamer1', [grant('read')], 'tracking.final'), refusal);
  await assert.rejects(rename('renamer2', [grant('readWrite')], 'billing.final'), refusal);
  const roles = [grant('dbAdmin'), grant('readWrite', 'billing')];
  await assert.rejects(rename('renamer3', roles, 'billing.final'), refusal);
  await rename('renamer4', [grant('readWrite')], 'tracking.final');
});

test('clusterAdmin can switch the balancing of a collection, and write nothing else', async () => {
  const client = await connectAsNewUser('operator', [{ role: 'clusterAdmin', db: 'admin' }]);
  await client.db('admin').command({ shardCollection: 'tracking.balanced', key: { _id: 1 } });
  const collections = client.db('config').collection('collections');
  const filter = { _id: 'tracking.balanced' };
  await collections.updateOne(filter, { $set: { noBalance: true } });
  assert.equal((await collections.findOne(filter)).noBalance, true);
  await assert.rejects(collections.deleteOne(filter), { code: 73 });
});

test('a wrong password and an unknown user get the same error', async () => {
  const refusal = { code: 18, message: 'Authentication failed.' };
  await assert.rejects(connect('root', { password: 'wrong' }), refusal);
  await assert.rejects(connect('nobody'), refusal);
});

test('a flood of refused logins is throttled in the log', async () => {
  const attemptCount = 100;
  const attempts = Array.from({ length: attemptCount }, () => connect('flooder'));
  await Promise.all(attempts.map((attempt) => assert.rejects(attempt, { code: 18 })));
  const { name } = await cluster.getRouter(0);
  const log = await readFile(path.join(cluster.directory, 'logs', `${name}.log`), 'utf8');
  const records = log.split('\n').filter((line) => line.includes('flooder'));
  const times = records.map((line) => Date.parse(JSON.parse(line).time));
  const maxRecordCount = 10 * (2 + (Math.max(...times) - Math.min(...times)) / 1000);
  assert.ok(records.length > 0 && records.length <= maxRecordCount, `${records.length} records`);
});

test('cursors and sessions belong to their user', async () => {
  const roles = [{ role: 'readWrite', db: 'tracking' }];
  const owner = await connectAsNewUser('owner', roles);
  const other = await connectAsNewUser('other', roles);
  const ownerSession = owner.startSession();
  const otherSession = other.startSession();
  otherSession.serverSession.id = ownerSession.id;
  const runAsOwner = (command) => owner.db('tracking').command(command, { session: ownerSession });
  const runAsOther = (command) => other.db('tracking').command(command, { session: otherSession });

  const { cursor } = await runAsOwner({ find: 'parcels', batchSize: 1 });
  const getMore = { getMore: BSON.Long.fromValue(cursor.id), collection: 'parcels' };
  await assert.rejects(runAsOther(getMore));
  await runAsOther({ killCursors: 'parcels', cursors: [getMore.getMore] }).catch(() => {});
  await runAsOther({ killSessions: [] });
  const listCursors = (client, allUsers) =>
    client
      .db('admin')
      .aggregate([
        { $currentOp: { allUsers, idleCursors: true } },
        { $match: { type: 'idleCursor' } },
      ])
      .toArray();
  assert.equal((await listCursors(owner, false)).length, 1);
  assert.deepEqual(await listCursors(other, false), []);
  await assert.rejects(listCursors(other, true), { code: unauthorized });
  assert.equal((await runAsOwner(getMore)).cursor.nextBatch.length, 1);

  const txnNumber = BSON.Long.fromInt(1);
  await runAsOwner({ insert: 'scans', documents: [{ _id: 'owner' }], txnNumber });
  await runAsOther({ insert: 'scans', documents: [{ _id: 'other' }], txnNumber });
  assert.equal(await root.db('tracking').collection('scans').countDocuments(), 2);
});

test('role changes and drops reach open connections on other routers', async () => {
  const roles = [{ role: 'read', db: 'tracking' }];
  const client = await connectAsNewUser('temporary', roles, { router: 1 });
  const admin = root.db('admin');
  const canRead = () =>
    client
      .db('tracking')
      .collection('parcels')
      .findOne()
      .then(Boolean, () => false);
  assert.ok(await canRead());
  await admin.command({ revokeRolesFromUser: 'temporary', roles });
  await waitUntil('the role is revoked', async () => !(await canRead()));
  await admin.command({ grantRolesToUser: 'temporary', roles });
  await waitUntil('the role is granted', canRead);
  await admin.command({ dropUser: 'temporary' });
  await admin.command({ createUser: 'temporary', pwd: 'another password', roles });
  await waitUntil('the user is dropped', async () => !(await canRead()));
});

test('client ports refuse plain text', async () => {
  const hello = encodeMessage(BSON.serialize({ hello: 1, $db: 'admin' }));
  const reply = await sendRawMessage(cluster.basePort, hello);
  assert.ok(!reply?.includes('isdbgrid'));
});

test("internal ports accept only the cluster's certificate", async () => {
  const ca = await readCredential('authority.pem');
  const getIdentity = async (set) => ({
    cert: await readCredential('node.pem', set),
    key: await readCredential('node-key.pem', set),
  });
  for (const { port } of (await cluster.getNodes()).filter((node) => node.role !== 'router')) {
    const host = '127.0.0.1';
    const send = (identity) => sendInternalHandshake(tls.connect({ host, port, ca, ...identity }));
    assert.match(await send(await getIdentity('own')), /protocol versions/);
    assert.equal(await send(await getIdentity('foreign')), '');
    assert.equal(await send({}), '');
    assert.doesNotMatch(await sendInternalHandshake(net.connect(port, host)), /protocol versions/);
  }
});

test('HTTP ports serve only health checks without the token', async () => {
  const ca = await readCredential('authority.pem');
  for (const { metrics_port: port } of await cluster.getNodes()) {
    assert.equal(await requestHttps(port, '/health', null, ca), 200);
    for (const route of ['/', '/metrics', '/status.json', '/placement.json']) {
      assert.equal(await requestHttps(port, route, null, ca), 401, route);
      assert.equal(await requestHttps(port, route, 'x'.repeat(48), ca), 401, route);
    }
    assert.equal(await requestHttps(port, '/metrics', monitoringToken, ca), 200);
  }
});

test('a node refuses to listen beyond loopback without credentials', async () => {
  const { exitCode, stderr } = await startProcess(waybillBinary, [
    ...['router', '--check', '--name', 'router', '--cluster-id', 'test'],
    ...['--config-members', 'config-0=127.0.0.1:1', '--listen', '0.0.0.0:1'],
  ]).result;
  assert.notEqual(exitCode, 0);
  assert.match(stderr, /credentials_directory/);
});

test('no secret appears in logs, process lists or status', async () => {
  const logDirectory = path.join(cluster.directory, 'logs');
  const files = [
    ...(await readdir(logDirectory)).map((name) => path.join(logDirectory, name)),
    ...(await cluster.getPids()).flatMap((pid) => [`/proc/${pid}/cmdline`, `/proc/${pid}/environ`]),
  ];
  const text = [
    ...(await Promise.all(files.map((file) => readFile(file, 'utf8')))),
    await cluster.runCommand('status', '--json'),
  ].join('\n');
  assert.match(text, /user_changed/);
  for (const secret of [rootPassword, monitoringToken, userPassword, 'PRIVATE KEY']) {
    assert.ok(!text.includes(secret));
  }
});
