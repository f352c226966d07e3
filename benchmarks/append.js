#!/usr/bin/env node
// Measures the CPU time of one shard's three members for appending an event of 150 bytes to random
// shipments, by their number of events, with and without $slice. Every shipment is checked at the end.
// Usage: benchmarks/append.js [--binaries NEW,OLD] [--rounds 3] [--events 8,300] [--documents 2500]
//          [--appends 20000] [--set NAME=VALUE]...
import assert from 'node:assert/strict';
import { randomBytes, randomInt } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { startCluster } from '../tests/harness/cluster.js';
import { waybillBinary } from '../tests/harness/process.js';
import { FigureTable, parseSettings, readCpuMs } from './measurement.js';

const options = parseArgs({
  options: {
    binaries: { type: 'string', default: waybillBinary },
    rounds: { type: 'string', default: '3' },
    events: { type: 'string', default: '8,300' },
    documents: { type: 'string', default: '2500' },
    appends: { type: 'string', default: '20000' },
    set: { type: 'string', multiple: true, default: [] },
  },
}).values;
const [documentCount, appendCount] = [Number(options.documents), Number(options.appends)];
const batchSize = 50;

/** @param {number} sequence */
const makeEvent = (sequence) => ({
  ...{ at: new Date(), depot: `D${randomInt(10_000, 100_000)}`, status: 'in_transit', sequence },
  ...{ scanner: randomBytes(12).toString('hex'), note: randomBytes(12).toString('hex') },
});

/**
 * Returns the microseconds of CPU time per append.
 * @param {string} binary
 * @param {number} eventCount
 * @param {boolean} hasSlice
 */
async function measureAppends(binary, eventCount, hasSlice) {
  const settings = { cache_bytes: '128MiB', log_window_bytes: '64MiB', balancer_enabled: 'false' };
  const cluster = await startCluster({
    ...{ binary, shards: 1, routers: 1 },
    settings: { ...settings, ...parseSettings(options.set) },
  });
  try {
    /** @type {import('mongodb').Collection<{_id: number, text: Buffer, events: object[]}>} */
    const shipments = (await cluster.connect()).db('ravelo').collection('shipments');
    const events = Array.from({ length: eventCount }, (_, sequence) => makeEvent(sequence));
    const expectedEvents = Array.from({ length: documentCount }, () => [...events]);
    await shipments.insertMany(
      expectedEvents.map((_, _id) => ({ _id, text: randomBytes(500), events })),
    );
    // The write-backs of the load end.
    await sleep(3000);
    const pids = (await cluster.getMembers('shard0')).map(({ pid }) => pid);
    const startCpuMs = readCpuMs(pids);
    for (let count = 0; count < appendCount; count += batchSize) {
      const updates = Array.from({ length: batchSize }, () => {
        const [_id, event] = [randomInt(documentCount), makeEvent(count)];
        expectedEvents[_id].push(event);
        const operand = hasSlice ? { $each: [event], $slice: -eventCount } : event;
        return { updateOne: { filter: { _id }, update: { $push: { events: operand } } } };
      });
      await shipments.bulkWrite(updates);
    }
    const cpuMs = readCpuMs(pids) - startCpuMs;
    for await (const { _id, events } of shipments.find()) {
      assert.deepEqual(events, expectedEvents[_id].slice(hasSlice ? -eventCount : 0));
    }
    return (1000 * cpuMs) / appendCount;
  } finally {
    await cluster.destroy();
  }
}

const table = new FigureTable();
for (let round = 0; round < Number(options.rounds); round++) {
  for (const binary of options.binaries.split(',')) {
    /** @type {Record<string, number>} */
    const figures = {};
    for (const hasSlice of [false, true]) {
      for (const eventCount of options.events.split(',').map(Number)) {
        const name = `${eventCount} events${hasSlice ? ' with $slice' : ''}, µs`;
        figures[name] = await measureAppends(binary, eventCount, hasSlice);
      }
    }
    table.addFigures(binary, figures);
  }
}
console.log(table.formatMarkdown());
