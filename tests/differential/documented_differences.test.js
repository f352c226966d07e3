import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { BSONSymbol, Long } from 'mongodb';
import { startCluster } from '../harness/cluster.js';
import { startReference } from './reference.js';
import { Scenario } from './scenario.js';

let cluster;
let reference;
const collection = 'parcels';

before(async () => {
  [cluster, reference] = await Promise.all([
    startCluster({ shards: 1, routers: 1 }),
    startReference(),
  ]);
  await reference.client.connect();
});
after(() => Promise.all([cluster.destroy(), reference.stop()]));

const makeAggregate = (stage, tolerances) => ({
  name: 'aggregate',
  fields: { pipeline: [stage], cursor: {} },
  ...tolerances,
});
const makeResultSetter = (name, value) => (reply) => reply.get('documents')[0].set(name, value);

/** Each has the documents and the command that show a difference, and a wrong reply for it. */
const cases = {
  projection_before_sort: {
    documents: [
      { _id: 1, b: [1, { c: 5 }] },
      { _id: 2, b: { c: 3 } },
      { _id: 3, b: { c: 4 } },
    ],
    command: { name: 'find', fields: { sort: { 'b.c': 1 }, projection: { 'b.c': 1 } } },
    corruptReply: (reply) => reply.get('documents').reverse(),
  },
  incomplete_graph_cache: {
    documents: [
      { _id: 1, b: [{ c: null }], start: null },
      { _id: 2, b: [{ c: 1 }, { d: 1 }], start: null },
    ],
    command: {
      name: 'aggregate',
      fields: {
        pipeline: [
          {
            $graphLookup: {
              ...{ from: collection, startWith: '$start', connectFromField: 'none' },
              ...{ connectToField: 'b.c', as: 'r' },
            },
          },
          { $project: { count: { $size: '$r' } } },
        ],
        cursor: {},
      },
    },
    corruptReply: makeResultSetter('count', 'int:1'),
  },
  rounding_overflow: {
    documents: [{ _id: 1, a: -2147483648 }],
    command: makeAggregate({ $project: { _id: 0, result: { $round: ['$a', -1] } } }),
    corruptReply: makeResultSetter('result', 'long:-2147483640'),
  },
  inexact_total: {
    documents: [
      { _id: 1, a: Long.MIN_VALUE },
      { _id: 2, a: Long.MAX_VALUE },
    ],
    command: makeAggregate({ $group: { _id: null, x: { $avg: '$a' } } }, { mergesNumbers: true }),
    corruptReply: makeResultSetter('x', 'double:-1'),
  },
  planner_failure: {
    documents: [{ _id: 1 }],
    command: {
      name: 'find',
      fields: {
        filter: { _id: { $elemMatch: { $gte: [1] }, $not: { $lt: new BSONSymbol('a') } } },
      },
    },
    corruptReply: (reply) => reply.get('documents').push(new Map([['_id', 'int:1']])),
  },
  unique_key_transfer: {
    documents: [
      { _id: 2, a: 1 },
      { _id: 1, a: 2 },
    ],
    command: {
      name: 'update',
      fields: { updates: [{ q: {}, u: { $inc: { a: 1 } }, multi: true }] },
      isWrite: true,
      isMultiWrite: true,
    },
    corruptReply: (reply) => reply.set('n', 'int:1'),
  },
};

async function runCase({ documents, command }, changeReply) {
  const scenario = new Scenario(1, { port: cluster.basePort }, reference.port);
  scenario.name = collection;
  try {
    await scenario.checkCommand(0, { name: 'drop', fields: {} });
    const indexes = [{ key: { a: 1 }, name: 'a_1', unique: true, sparse: true }];
    await scenario.checkCommand(0, { name: 'insert', fields: { documents }, isWrite: true });
    await scenario.checkCommand(1, { name: 'createIndexes', fields: { indexes } });
    const { subject } = scenario;
    const { runCommand } = subject;
    subject.runCommand = async (request) => {
      subject.runCommand = runCommand;
      const reply = await subject.runCommand(request);
      changeReply?.(reply);
      return reply;
    };
    await scenario.checkCommand(2, command);
    return scenario;
  } finally {
    await scenario.close();
  }
}

for (const [name, testCase] of Object.entries(cases)) {
  test(`${name} is recognized, and does not excuse a wrong reply`, async () => {
    const { differences, documentedNames } = await runCase(testCase);
    assert.deepEqual(
      { differences, documentedNames },
      { differences: [], documentedNames: [name] },
    );
    assert.equal((await runCase(testCase, testCase.corruptReply)).differences.length, 1);
  });
}
