// Sorted findAndModify commands without the shard key, under contention.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection } from '../harness/sharding.js';

const courierCount = 20;
const clientCount = 8;
const callsPerClient = 40;

let cluster;
let client;
before(async () => {
  cluster = await startCluster({ shards: 2, routers: 2 });
  client = await cluster.connect({ retryWrites: false });
});
after(() => cluster.destroy());

async function createCouriers(name, hasIndex) {
  const middles = [{ code: courierCount / 2 }];
  const couriers = await createShardedCollection(client, `dispatch.${name}`, { code: 1 }, middles);
  if (hasIndex) await couriers.createIndex({ load: 1 });
  await couriers.insertMany(Array.from({ length: courierCount }, (_, code) => ({ code, load: 0 })));
  return couriers;
}

const assignParcel = (couriers, filter = {}) =>
  couriers.findOneAndUpdate(filter, { $inc: { load: 1 } }, { sort: { load: 1 } });

for (const hasIndex of [false, true]) {
  const plan = hasIndex ? 'index' : 'scan';

  test(`each call modifies the first document of two shards (${plan})`, async () => {
    const couriers = await createCouriers(`first_${plan}`, hasIndex);
    const runClient = async () => {
      for (let call = 0; call < callsPerClient; call++) {
        const chosen = await assignParcel(couriers);
        // Loads only rise, so a lower one was also lower when `chosen` was modified.
        const least = await couriers.findOne({}, { sort: { load: 1 } });
        assert.ok(least.load >= chosen.load, `chose load ${chosen.load} before ${least.load}`);
      }
    };
    await Promise.all(Array.from({ length: clientCount }, runClient));
    const expectedLoad = (clientCount * callsPerClient) / courierCount;
    assert.deepEqual(await couriers.distinct('load'), [expectedLoad]);
  });

  test(`writes by key to a document that stays first do not starve a call (${plan})`, async () => {
    const couriers = await createCouriers(`hot_${plan}`, hasIndex);
    await couriers.updateMany({ code: { $ne: 0 } }, { $set: { load: 1e9 } });
    let isDone = false;
    const writers = Array.from({ length: clientCount }, async () => {
      while (!isDone) await couriers.updateOne({ code: 0 }, { $inc: { load: 1 } });
    });
    try {
      for (let call = 0; call < callsPerClient; call++)
        assert.equal((await assignParcel(couriers)).code, 0);
    } finally {
      isDone = true;
      await Promise.all(writers);
    }
  });
}
