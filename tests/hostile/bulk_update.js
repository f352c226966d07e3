// Bounds an update that can write gigabytes, without hiding a hang partway through it.
import { setTimeout as sleep } from 'node:timers/promises';
import { Client, retryableCodes } from './client.js';

/** @typedef {import('mongodb').Document} Document */

/** A trimmed log and an event above the size limit are evidence of writes, like an event. */
const heavyWriteCodes = [286, 10334];
/** A restarted router and a concurrent shardCollection end a cursor. */
const lostCursorCodes = [43, 175];

/**
 * Returns true once a document of `collection` has been written after this call began. Returns false
 * if the change stream ends or `isCancelled` holds before that.
 * @param {Client} client
 * @param {string} collection
 * @param {() => boolean} isCancelled
 */
async function waitForWrite(client, collection, isCancelled) {
  const pipeline = [
    { $changeStream: {} },
    // A TTL index deletes documents also during a hang.
    { $match: { operationType: { $in: ['insert', 'update', 'replace'] } } },
    { $project: { _id: 1 } },
  ];
  const aggregate = { aggregate: collection, pipeline, cursor: { batchSize: 0 } };
  let reply = await client.requireCommand(aggregate, ...heavyWriteCodes);
  while (reply.cursor?.id && !reply.cursor.nextBatch?.length && !isCancelled()) {
    reply = await client.requireCommand(
      { getMore: reply.cursor.id, collection, batchSize: 1, maxTimeMS: 500 },
      ...[...lostCursorCodes, ...retryableCodes, ...heavyWriteCodes],
    );
  }
  if (reply.cursor?.id)
    await client.runCommand({ killCursors: collection, cursors: [reply.cursor.id] });
  return heavyWriteCodes.includes(reply.code) || reply.cursor?.nextBatch?.length > 0;
}

/**
 * Runs the update `command`, and kills it once an attempt writes a document after running for
 * `minDurationMs`. An update that stops writing earlier is never killed, so it must reply within the
 * client's timeout. `client` must be the collection's only writer.
 * @param {Client} client
 * @param {Document} command
 * @param {number} minDurationMs
 */
export function runBulkUpdate(client, command, minDurationMs) {
  const killer = new Client(client.ports, client.database, client.hasInvalidText, client.signal);
  killer.history = client.history;
  return client.runKilledCommand(command, killer, async (isFinished) => {
    while (await sleep(10, true)) {
      if (isFinished()) return;
      const { attemptStartMs } = client;
      if (performance.now() - attemptStartMs < minDurationMs) continue;
      // The first writes of the next attempt do not excuse a hang of this one.
      const hasEnded = () => isFinished() || client.attemptStartMs !== attemptStartMs;
      if ((await waitForWrite(killer, command.update, hasEnded)) && !hasEnded()) return;
    }
  });
}
