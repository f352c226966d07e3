// The only writer of one collection, which therefore knows how many documents it must hold.
import { createHash } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual } from 'node:util';
import { BSON } from 'mongodb';
import { generateFilter } from '../differential/filters.js';
import { runBulkUpdate } from './bulk_update.js';
import { ChangeReader, compareEvents } from './change_reader.js';
import { Client, Finding, findPayload } from './client.js';
import { CommandGenerator } from './commands.js';
import { FieldList, RawValue } from './encoding.js';
import { ExtremeValues, makeArray } from './values.js';

/** @typedef {import('mongodb').Document} Document */
/** @typedef {import('./client.js').Reply} Reply */
/** @typedef {{lsid: Document, txnNumber: bigint}} Session */

const writeNames = ['insert', 'update', 'delete', 'findAndModify'];
/** Larger collections are emptied, which bounds the time and the disk space of a round. */
const maxCollectionBytes = 40 * 2 ** 20;
const maxDocumentCount = 2000;
/** An attempt whose reply was lost can take effect until request_timeout_ms has passed. */
const abandonedWriteMs = 10_000;
/**
 * An update of every document can write gigabytes, and each statement without the shard key waits
 * for two commits. The update is killed at its first write after this time. A long batch gets it as
 * maxTimeMS, and a prefix of it must take as long to complete if that expires.
 */
const maxBulkWriteMs = 5000;
/** An update of up to this many documents, or a batch of as many statements, must complete. */
const maxUnlimitedCount = 32;
const timeoutCodes = [50, 262];
const interruptedCode = 11601;

/**
 * Returns by how much a successful write changed the number of documents.
 * @param {string} name
 * @param {Reply} reply
 */
function getCountChange(name, { n, upserted, lastErrorObject }) {
  if (name === 'insert') return Number(n);
  if (name === 'delete') return -Number(n);
  if (name === 'update') return upserted?.length ?? 0;
  if (!('updatedExisting' in lastErrorObject)) return -Number(lastErrorObject.n);
  return lastErrorObject.updatedExisting ? 0 : Number(lastErrorObject.n);
}

/**
 * Throws unless two lists of document digests are equal.
 * @param {string[]} expected
 * @param {string[]} actual
 * @param {string} cause
 * @param {boolean} canExpire Whether a TTL index may have deleted documents in between.
 */
export function compareDigests(expected, actual, cause, canExpire) {
  const expectedSet = new Set(expected);
  const newCount = actual.filter((digest) => !expectedSet.has(digest)).length;
  if (new Set(actual).size < actual.length)
    throw new Finding('duplicate document', `after ${cause}`);
  if (newCount === 0 && (canExpire || actual.length === expected.length)) return;
  const counts = `${expected.length} before, ${actual.length} after, of which ${newCount} are new`;
  throw new Finding('changed documents', `${cause}: ${counts}`);
}

/**
 * Throws unless a retry has the first reply's counts, ids, document and failed statements.
 * @param {Reply} firstReply
 * @param {Reply} reply
 */
export function compareReplies(firstReply, reply) {
  const listErrors = (/** @type {Reply} */ { writeErrors = [] }) =>
    writeErrors.map((/** @type {Document} */ { index, code }) => `${index}:${code}`).join();
  const isDifferent = (/** @type {string} */ name) =>
    !isDeepStrictEqual(findPayload(firstReply.bytes, name), findPayload(reply.bytes, name));
  const names = ['ok', 'n', 'nModified', 'upserted', 'lastErrorObject', 'value'].filter(
    isDifferent,
  );
  if (listErrors(firstReply) !== listErrors(reply)) names.push('writeErrors');
  if (names.length > 0) throw new Finding('wrong reply', `a retry differs in ${names.join(', ')}`);
}

export class CollectionWorker {
  /** @type {number | undefined} Undefined after a write with an unknown outcome. */
  #expectedCount = 0;
  /** @type {Document | undefined} */
  #shardKey;
  /** @type {bigint[]} */
  #cursorIds = [];
  #byteCount = 0;
  /** @type {Promise<void> | undefined} */
  #concurrentMove;
  commandCount = 0;

  /**
   * @param {import('../differential/random.js').Random} random
   * @param {string} database A name that no other worker has as a prefix.
   * @param {{routerPorts: number[], shards: string[], hasInvalidText: boolean, signal: AbortSignal, logs: import('../harness/log_retention.js').LogRetention}} round
   */
  constructor(random, database, { routerPorts, shards, hasInvalidText, signal, logs }) {
    this.logs = logs;
    this.random = random;
    this.shards = shards;
    this.values = new ExtremeValues(random, hasInvalidText);
    this.generator = new CommandGenerator(this.values);
    this.client = new Client(routerPorts, database, hasInvalidText, signal);
    /** Moves ranges, builds indexes and kills operations while `client` writes. */
    this.secondClient = new Client(routerPorts, database, hasInvalidText, signal);
    this.secondClient.history = this.client.history;
    this.name = 'c';
    this.rangeChangePercent = random.choose([0, 6, 6, 15]);
    this.sessions = makeArray(3, () => this.#createSession());
  }

  get namespace() {
    return `${this.client.database}.${this.name}`;
  }

  /** @returns {Session} */
  #createSession() {
    const id = new BSON.UUID(Buffer.from(makeArray(16, () => this.random.drawInteger(256))));
    return {
      lsid: { id },
      txnNumber: this.random.choose([0n, 2n ** 31n - 3n, 2n ** 63n - 10n ** 6n]),
    };
  }

  #generateName() {
    const { random, values, client } = this;
    const maxBytes = 254 - Buffer.byteLength(client.database);
    return random.choose([
      values.insertFragment('c'),
      values.generateLongText(values.drawNear(maxBytes)),
    ]);
  }

  /** Creates the collection under the first extreme name that the cluster accepts. */
  async createCollection() {
    const { random, values, client } = this;
    const prefix = client.database;
    for (let attempt = 0; attempt < 4; attempt++) {
      client.database =
        prefix +
        random.choose([
          '',
          values.insertFragment(''),
          values.generateLongText(values.drawNear(63 - prefix.length)),
        ]);
      this.name = this.#generateName();
      if ((await client.runCommand({ create: this.name }))?.ok) return;
    }
    [client.database, this.name] = [prefix, 'c'];
    await client.requireCommand({ create: this.name });
  }

  /** Returns a digest of each document. */
  async readDigests(name = this.name) {
    this.#byteCount = 0;
    return this.client.readAll({ find: name }, (document) => {
      this.#byteCount += document.length;
      return createHash('sha1').update(document).digest('base64');
    });
  }

  /** Compares the number of documents with the replies so far, and returns their digests. */
  async checkDocuments() {
    const digests = await this.readDigests();
    compareDigests(digests, digests, 'writes', false);
    const surplus = digests.length - (this.#expectedCount ?? digests.length);
    if (surplus > 0 || (surplus < 0 && !this.generator.hasTtl)) {
      throw new Finding(
        'wrong count',
        `${digests.length} documents, expected ${this.#expectedCount}`,
      );
    }
    this.#expectedCount = digests.length;
    return digests;
  }

  /**
   * @param {string} description
   * @param {() => Promise<unknown>} action Must change no document.
   */
  async checkUnchanged(description, action) {
    const digests = await this.checkDocuments();
    await action();
    compareDigests(digests, await this.readDigests(), description, this.generator.hasTtl);
  }

  /** @param {Session} session */
  #beginWrite(session) {
    return { lsid: session.lsid, txnNumber: ++session.txnNumber };
  }

  /**
   * Runs a read or a write, and accounts for the documents that it adds or removes.
   * @param {import('./commands.js').Command} [dataCommand]
   * @param {number} [maxTimeMS] Ends a multi-document update, instead of killOp.
   */
  async runDataCommand({ name, fields } = this.generator.generateDataCommand(), maxTimeMS) {
    const { random, client } = this;
    const isWrite = writeNames.includes(name);
    const isMultiWrite = (fields.updates ?? fields.deletes)?.some?.(
      (/** @type {any} */ statement) => statement?.multi || statement?.limit === 0,
    );
    const isRetryable = isWrite && !isMultiWrite && random.drawChance(85);
    /** @type {Document} */
    const command = {
      [name]: this.name,
      ...fields,
      ...(isRetryable && this.#beginWrite(random.choose(this.sessions))),
    };
    // Only a retry tells the outcome of a write that timed out.
    if (isWrite && !isRetryable) delete command.maxTimeMS;
    const isMultiUpdate = isMultiWrite && name === 'update';
    const oldDigests = isMultiUpdate ? await this.checkDocuments() : [];
    const statements = fields.updates ?? fields.deletes;
    const isLongBatch = Array.isArray(statements) && statements.length > maxDocumentCount;
    const isBulk = isLongBatch || oldDigests.length > maxUnlimitedCount;
    if (isLongBatch || maxTimeMS) command.maxTimeMS = maxTimeMS ?? maxBulkWriteMs;
    const isKilled = (isRetryable || !isWrite || random.drawChance(20)) && random.drawChance(5);
    const isWatched = isBulk && !isKilled && !command.maxTimeMS;
    let reply;
    if (isKilled) reply = await client.runKilledCommand(command, this.secondClient);
    else if (isWatched) reply = await runBulkUpdate(client, command, maxBulkWriteMs);
    else reply = await client.runCommand(command);
    let wasRepeated = client.wasRepeated;
    if (isRetryable && !isBulk && !reply?.ok && (isKilled || 'maxTimeMS' in command)) {
      delete command.maxTimeMS;
      [reply, wasRepeated] = [await client.runCommand(command), true];
    }
    if (reply?.cursor?.id) this.#cursorIds.push(reply.cursor.id);
    if (!reply || !isWrite) return;
    const wasAbandoned = [...timeoutCodes, interruptedCode].includes(reply.code);
    if (wasAbandoned || (wasRepeated && !(isRetryable && reply.ok))) {
      if (wasAbandoned || client.wasRepeated) await sleep(abandonedWriteMs);
      this.#expectedCount = undefined;
    } else if (!reply.ok) {
      if (!reply.errorLabels?.includes('NoWritesPerformed')) this.#expectedCount = undefined;
    } else if (this.#expectedCount !== undefined) {
      this.#expectedCount += getCountChange(name, reply);
    }
    if (!isBulk && !isMultiUpdate) {
      if (isRetryable && reply.ok && random.drawChance(15)) await this.#retryWrite(command, reply);
      return;
    }
    await this.checkDocuments();
    if (isLongBatch && timeoutCodes.includes(reply.code)) {
      const list = { [`${name}s`]: statements.slice(0, maxUnlimitedCount) };
      await this.runDataCommand({ name, fields: { ...fields, ...list } });
      await this.#repeatPrefixes(command);
    } else if (isWatched && reply.code === interruptedCode) {
      // The update is known to be slow, so this maxTimeMS is likely to expire partway.
      await this.runDataCommand({ name, fields }, maxBulkWriteMs / 5);
    }
  }

  /**
   * Repeats prefixes of doubling length of a batch that exceeded its maxTimeMS, without that limit,
   * until one takes as long or is the whole batch. They cover each statement that the batch could
   * have reached in its time, also those that write nothing.
   * @param {Document} command
   */
  async #repeatPrefixes({ maxTimeMS, ...command }) {
    const { client } = this;
    const listName = `${Object.keys(command)[0]}s`;
    const statements = command[listName];
    const session = this.sessions.find(({ lsid }) => lsid === command.lsid);
    let wasRepeated = false;
    for (let count = 2 * maxUnlimitedCount; ; count *= 2) {
      const prefix = { ...command, [listName]: statements.slice(0, count) };
      if (session) Object.assign(prefix, this.#beginWrite(session));
      // Its first half has just completed, so the timeout need not grow with its length.
      await client.runCommand(prefix, client.hangTimeoutMs);
      wasRepeated ||= client.wasRepeated;
      const durationMs = performance.now() - client.attemptStartMs;
      if (durationMs >= maxTimeMS || count >= statements.length) break;
    }
    if (wasRepeated) await sleep(abandonedWriteMs);
    this.#expectedCount = undefined;
    await this.checkDocuments();
  }

  /**
   * @param {Document} command
   * @param {Reply} firstReply
   */
  async #retryWrite(command, firstReply) {
    const [name] = Object.keys(command);
    delete command.maxTimeMS;
    await this.checkUnchanged(`a retried ${name}`, async () => {
      if (this.random.drawChance(30)) {
        // Of two opposite moves of one range, one rightly fails.
        await this.#concurrentMove;
        await this.#moveRange(this.client);
      }
      this.client.port = this.random.choose(this.client.ports);
      compareReplies(firstReply, /** @type {Reply} */ (await this.client.runCommand(command)));
    });
  }

  /** @param {Client} client */
  async #listRanges(client) {
    const [uuid] = await client.readAll(
      { find: 'collections', filter: { _id: this.namespace }, $db: 'config' },
      (collection) => findPayload(collection, 'uuid'),
    );
    if (!uuid) return [];
    return client.readAll(
      { find: 'chunks', filter: { uuid: new RawValue(5, uuid) }, sort: { min: 1 }, $db: 'config' },
      (range) => {
        const [min, max] = ['min', 'max'].map(
          (name) => new RawValue(3, /** @type {Buffer} */ (findPayload(range, name))),
        );
        return { min, max, shard: String(findPayload(range, 'shard')?.subarray(4, -1)) };
      },
    );
  }

  /**
   * Moves one range to the next shard, which must succeed.
   * @param {Client} client
   */
  async #moveRange(client, rangeNumber = this.random.drawInteger(1000)) {
    const ranges = await this.#listRanges(client);
    if (ranges.length === 0) return;
    const { min, max, shard } = ranges[rangeNumber % ranges.length];
    const toShard = this.shards[(this.shards.indexOf(shard) + 1) % this.shards.length];
    await client.requireCommand({ moveRange: this.namespace, min, max, toShard, $db: 'admin' });
  }

  /**
   * @param {string} name
   * @param {Document} fields Sometimes mutated.
   */
  #runRangeCommand(name, fields) {
    const options = this.random.drawChance(15) ? this.values.mutateFields(fields) : fields;
    return this.client.runCommand({ [name]: this.namespace, ...options, $db: 'admin' });
  }

  async #changeRanges() {
    const { random, values, generator } = this;
    if (!this.#shardKey) {
      const key = generator.generateShardKey();
      if ((await this.#runRangeCommand('shardCollection', { key }))?.ok) this.#shardKey = key;
      return;
    }
    const fields = Object.entries(this.#shardKey);
    const generateBound = () => {
      const known = /** @type {Document} */ (generator.generateKeyFields());
      return new FieldList(
        fields.map(([field, kind]) => {
          if (kind === 'hashed')
            return [field, BigInt(random.drawInteger(2 ** 16) - 2 ** 15) << 48n];
          return [
            field,
            random.drawChance(60) ? (known[field] ?? null) : values.generateTypedValue(),
          ];
        }),
      );
    };
    await random.callOne(
      () => this.#runRangeCommand('split', { middle: generateBound() }),
      () => this.#runRangeCommand('split', { middles: random.repeat(1, 8, generateBound) }),
      () => this.#runRangeCommand('split', { find: generator.generateKeyFields() }),
      () =>
        this.#runRangeCommand('moveChunk', {
          find: generator.generateKeyFields(),
          to: random.choose(this.shards),
        }),
      () =>
        this.#runRangeCommand('moveRange', {
          min: generateBound(),
          toShard: random.choose(this.shards),
        }),
      () => this.#moveRange(this.client),
      async () => {
        const ranges = (await this.#listRanges(this.client)).slice(random.drawInteger(3));
        await this.#runRangeCommand('mergeChunks', { bounds: [ranges[0]?.min, ranges[1]?.max] });
      },
    );
  }

  async #changeIndexes() {
    const { random, values, client } = this;
    if (random.drawChance(8)) {
      await client.runCommand({
        dropIndexes: this.name,
        index: random.choose(['*', values.generateText(), { [this.generator.arrayField]: 1 }]),
      });
      return;
    }
    if (this.generator.hasTtl && random.drawChance(20)) return this.#changeExpiry();
    const { fields } = this.generator.generateIndexBuild(this.#shardKey);
    await client.runCommand({
      createIndexes: this.name,
      ...(random.drawChance(15) ? values.mutateFields(fields) : fields),
    });
  }

  /** Sends collMod for one of the indexes, and compares its reply with listIndexes. */
  async #changeExpiry() {
    const { random, values, client } = this;
    await client.requireCommand({ create: this.name }, 48);
    const listIndexes = () => client.readAll({ listIndexes: this.name }, (index) => index);
    const index = random.choose(await listIndexes());
    const [name, key] = ['name', 'key'].map(
      (field) => /** @type {Buffer} */ (findPayload(index, field)),
    );
    const change = {
      ...random.choose([{ name: new RawValue(2, name) }, { keyPattern: new RawValue(3, key) }]),
      expireAfterSeconds: random.choose([0, 1, 2 ** 31 - 1]),
    };
    if (random.drawChance(30)) {
      await client.runCommand({ collMod: this.name, ...values.mutateFields({ index: change }) });
      return;
    }
    if (!(await client.runCommand({ collMod: this.name, index: change }))?.ok) return;
    const changed = (await listIndexes()).find((each) => findPayload(each, 'name')?.equals(name));
    const seconds = changed && findPayload(changed, 'expireAfterSeconds')?.readInt32LE();
    if (seconds === change.expireAfterSeconds) return;
    throw new Finding(
      'wrong reply',
      `collMod set ${change.expireAfterSeconds} s, not ${seconds} s`,
    );
  }

  /** Renames the collection, sometimes to another database, over another one or during a move. */
  async #renameCollection() {
    const { random, client } = this;
    const oldDatabase = client.database;
    const $db = oldDatabase + random.choose(['', '', 'r']);
    const name = this.#generateName();
    if (name === this.name) return;
    await client.requireCommand({ create: this.name }, 48);
    if (random.drawChance(40)) await client.runCommand({ insert: name, documents: [{}], $db });
    const move = { moveChunk: this.namespace, find: this.generator.generateKeyFields() };
    const rename = { renameCollection: this.namespace, to: `${$db}.${name}` };
    const [reply] = await Promise.all([
      client.runCommand({ ...rename, dropTarget: random.drawChance(70), $db: 'admin' }),
      random.drawChance(30) &&
        this.secondClient.runCommand({ ...move, to: random.choose(this.shards), $db: 'admin' }),
    ]);
    // An attempt without a reply may have renamed it.
    const isRenamed = reply?.ok || (client.wasRepeated && reply?.code === 26);
    if (isRenamed) [client.database, this.name] = [$db, name];
    if ($db !== oldDatabase) {
      await client.runCommand({ dropDatabase: 1, $db: isRenamed ? oldDatabase : $db });
    } else if (!isRenamed) {
      await client.runCommand({ drop: name });
    }
  }

  /**
   * Requires that a change stream accounts for what `action` does to the documents.
   * @param {() => Promise<unknown>} action
   */
  async checkEvents(action) {
    const reader = new ChangeReader(this.client, this.name, this.random, this.logs);
    const oldDigests = await this.checkDocuments();
    await reader.skipEvents();
    await action();
    const operationTypes = await reader.readEvents();
    if (!operationTypes || this.generator.hasTtl) return;
    compareEvents(oldDigests, await this.checkDocuments(), operationTypes);
  }

  async #writeDuringMove() {
    this.#concurrentMove = this.#moveRange(this.secondClient);
    const writes = this.runDataCommand().then(() => this.runDataCommand());
    await Promise.all([this.#concurrentMove, writes]);
  }

  /** Shards the collection or builds an index, while `client` writes. */
  async #writeDuringDefinition() {
    const { random, generator, secondClient } = this;
    const key = !this.#shardKey && random.drawChance(50) && generator.generateShardKey();
    const build = generator.generateIndexBuild(this.#shardKey).fields;
    const command = key
      ? { shardCollection: this.namespace, key, $db: 'admin' }
      : { createIndexes: this.name, ...build, $db: this.client.database };
    this.client.isShardingConcurrent = Boolean(key);
    const definition = secondClient
      .runCommand(command)
      .finally(() => (this.client.isShardingConcurrent = false));
    const writes = this.runDataCommand().then(() => this.runDataCommand());
    const [reply] = await Promise.all([definition, writes]);
    if (key && reply?.ok) this.#shardKey = key;
  }

  /** Opens a change stream with extreme options, and reads the events of a few commands. */
  async #watchChanges() {
    const { random, values, client } = this;
    const options = {
      ...random.maybe(60, { fullDocument: 'updateLookup' }),
      ...random.maybe(10, { resumeAfter: { _data: values.generateText() } }),
      ...random.maybe(10, { startAtOperationTime: values.generateTypedValue() }),
    };
    const stages = random.choose([
      [],
      [{ $match: generateFilter(random) }],
      [{ $set: { e: ['$fullDocument', '$fullDocument'] } }],
      [{ [random.choose(['$project', '$set'])]: { _id: 0 } }],
    ]);
    const fields = { pipeline: [{ $changeStream: options }, ...stages], cursor: {} };
    const opened = await client.runCommand({
      aggregate: this.name,
      ...(random.drawChance(20) ? values.mutateFields(fields) : fields),
    });
    const id = opened?.cursor?.id;
    if (!id) return;
    for (let count = 0; count < 5; count++) await this.runDataCommand();
    await client.runCommand({ getMore: id, collection: this.name, maxTimeMS: 100 });
    await client.runCommand({ killCursors: this.name, cursors: [id] });
  }

  async #useCursor() {
    const { random, client } = this;
    const id = this.#cursorIds.shift();
    const batchSize = random.choose([1, 1, 2 ** 31 - 1]);
    const reply = await client.runCommand(
      id === undefined
        ? {
            find: this.name,
            batchSize: random.drawInteger(2),
            ...random.maybe(50, { sort: { [this.generator.arrayField]: 1 } }),
          }
        : random.choose([
            { getMore: id, collection: this.name, batchSize },
            { killCursors: this.name, cursors: [id] },
          ]),
    );
    if (reply?.cursor?.id) this.#cursorIds.push(reply.cursor.id);
  }

  async #runStep() {
    const { random, client, generator } = this;
    this.commandCount++;
    if (random.drawChance(5)) client.port = random.choose(client.ports);
    if (random.drawChance(generator.indexPercent)) return this.#changeIndexes();
    if (random.drawChance(this.rangeChangePercent))
      return this.checkUnchanged('a change of ranges', () => this.#changeRanges());
    if (random.drawChance(3)) return this.#useCursor();
    if (random.drawChance(1)) return this.#watchChanges();
    if (random.drawChance(2)) {
      return this.checkEvents(async () => {
        if (random.drawChance(30)) await this.#writeDuringMove();
        for (let count = 0; count < 5; count++) await this.runDataCommand();
      });
    }
    if (random.drawChance(1))
      return this.checkUnchanged('a rename', () => this.#renameCollection());
    if (random.drawChance(6)) {
      return client.runCommand(
        generator.generateServerCommand(this.name, this.#createSession().lsid),
      );
    }
    if (random.drawInteger(300) === 0) return this.dropCollection();
    if (random.drawChance(3)) return this.#writeDuringMove();
    if (random.drawChance(3)) return this.#writeDuringDefinition();
    await this.runDataCommand();
    if (random.drawChance(10)) await this.checkDocuments();
    if (this.#byteCount > maxCollectionBytes || (this.#expectedCount ?? 0) > maxDocumentCount) {
      await this.deleteDocuments();
    }
  }

  /** @param {() => boolean} isFinished */
  async runSteps(isFinished) {
    await this.createCollection();
    // Indexes that are built over documents escape the limits that a write checks.
    const documents = this.random.repeat(0, 3, () => this.generator.generateDocument());
    for (const document of documents) {
      await this.runDataCommand({ name: 'insert', fields: { documents: [document] } });
    }
    while (!isFinished()) await this.#runStep();
  }

  /** Requires that every session can write, every range can move and every index is complete. */
  async checkOperations() {
    const { client } = this;
    // The collection is absent if the last write followed a drop.
    await client.requireCommand({ create: this.name }, 48);
    await this.checkUnchanged('the final moves', async () => {
      for (const session of this.sessions) {
        const deletes = [{ q: { _id: { $type: 'objectId' }, absent: 1 }, limit: 1 }];
        await client.requireCommand({ delete: this.name, deletes, ...this.#beginWrite(session) });
      }
      const rangeCount = Math.min((await this.#listRanges(client)).length, 6);
      for (let index = 0; index < rangeCount; index++) await this.#moveRange(client, index);
    });
    const indexes = await client.readAll({ listIndexes: this.name }, (index) => index);
    for (const index of this.generator.hasTtl ? [] : indexes.slice(-4)) {
      if (['sparse', 'partialFilterExpression', 'hidden'].some((name) => findPayload(index, name)))
        continue;
      const hint = new RawValue(2, /** @type {Buffer} */ (findPayload(index, 'name')));
      const { n } = await client.requireCommand({
        count: this.name,
        query: { absent: null },
        hint,
      });
      if (Number(n) === this.#expectedCount) continue;
      throw new Finding('wrong count', `${n} documents by index, expected ${this.#expectedCount}`);
    }
  }

  /** Deletes a few documents one by one and then the others, which must succeed. */
  async deleteDocuments() {
    const { client } = this;
    for (const session of this.sessions) {
      await client.requireCommand({
        delete: this.name,
        deletes: [{ q: {}, limit: 1 }],
        ...this.#beginWrite(session),
      });
    }
    await client.requireCommand({ delete: this.name, deletes: [{ q: {}, limit: 0 }] });
    this.#expectedCount = 0;
    await this.checkDocuments();
  }

  async dropCollection() {
    await this.client.requireCommand(
      this.random.choose([{ drop: this.name }, { dropDatabase: 1 }]),
    );
    [this.#expectedCount, this.#shardKey] = [0, undefined];
  }

  /** Ends the sessions. Some collections stay, so that their sessions' records are left to expire. */
  async close() {
    // Later rounds may require valid text in config.chunks.
    const isKept = !this.client.hasInvalidText && this.random.drawChance(20);
    if (!isKept) await this.client.requireCommand({ dropDatabase: 1 });
    for (const port of this.client.ports) {
      this.client.port = port;
      await this.client.requireCommand({
        endSessions: this.sessions.map(({ lsid }) => lsid),
        $db: 'admin',
      });
    }
  }
}
