// Every date operator on every combination of an awkward instant, zone and unit, against MongoDB.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { timeUnits, timeZones } from './expressions.js';
import { startReference } from './reference.js';
import { dates, transitionDates } from './values.js';

let cluster;
let reference;
let collections;

before(async () => {
  [cluster, reference] = await Promise.all([
    startCluster({ shards: 1, routers: 1 }),
    startReference(),
  ]);
  const clients = [await cluster.connect(), await reference.client.connect()];
  collections = clients.map((client) => client.db('dates').collection('combinations'));
  const documents = [...dates, ...transitionDates]
    .flatMap((date) =>
      timeZones.flatMap((timezone) => timeUnits.map((unit) => ({ date, timezone, unit }))),
    )
    .map((fields, _id) => ({ _id, ...fields }));
  await Promise.all(collections.map((collection) => collection.insertMany(documents)));
});
after(() => Promise.all([cluster.destroy(), reference.stop()]));

const shared = { unit: '$unit', timezone: '$timezone' };
/** Each case is a list of operands and an expression of `$$this`, which is one of them. */
const cases = {
  $dateToString: [
    ['%Y-%m-%d %H:%M:%S %z %Z %b %B %j %U %V %G'],
    { date: '$date', format: '$$this', timezone: '$timezone' },
  ],
  $dateAdd: [[0, 1, -1, 13], { startDate: '$date', amount: '$$this', ...shared }],
  $dateDiff: [transitionDates, { startDate: '$date', endDate: '$$this', ...shared }],
  $dateTrunc: [[1, 2, 5], { date: '$date', binSize: '$$this', ...shared }],
};

for (const [operator, [operands, call]] of Object.entries(cases)) {
  test(`${operator} agrees with MongoDB around changes of a zone's offset`, async () => {
    const results = { $map: { input: operands, in: { [operator]: call } } };
    const [actual, expected] = await Promise.all(
      collections.map(async (collection) => {
        const cursor = collection.aggregate([{ $sort: { _id: 1 } }, { $set: { results } }]);
        return (await cursor.toArray()).map((document) => JSON.stringify(document));
      }),
    );
    assert.ok(expected.length > 0);
    const differences = expected.flatMap((text, index) =>
      text === actual[index] ? [] : [`MongoDB ${text}\nWaybill ${actual[index]}`],
    );
    assert.equal(differences.length, 0, differences.slice(0, 10).join('\n'));
  });
}
