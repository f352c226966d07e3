// Slow, lossy and broken links.
import { createShardedCollection, listRanges, moveRange } from '../../../tests/harness/sharding.js';
import { insertDocuments, makeText } from '../data.js';
import {
  clearPacketRules,
  dropPackets,
  LimitedLinks,
  matchPackets,
  matchTraffic,
  startDelayLine,
} from '../network.js';
import { setTimeout as sleep } from 'node:timers/promises';

/** @typedef {import('../trial.js').Trial} Trial */

const linkUse = 0.8;
const faultSeconds = 5;
const [faultStart, faultEnd, runEnd] = [2, 2 + faultSeconds, 17];
/** The backlog is (0.8 - 2/3) x 5 s of the link, which the spare 20% sends in 3.3 s. */
const maxRecoverySeconds = 5;
const roundTripMs = 80;
/** Enough that the requests of a stall wait in the cluster, not in the generator. */
const connections = 16_000;

/**
 * Creates one range of `mebibytes` on `donor`, and returns the function that moves it.
 * @param {Trial} trial
 * @param {number} mebibytes
 */
async function createMovableRange(trial, mebibytes, donor = 'shard1', recipient = 'shard0') {
  const client = await trial.cluster.connect();
  const collection = await createShardedCollection(client, 'other.moving', { _id: 1 });
  const [range] = await listRanges(client, collection.namespace);
  await moveRange(client, collection.namespace, range, donor);
  await insertDocuments(collection, mebibytes * 512, (_id) => ({ _id, text: makeText(2048 - 25) }));
  return () => moveRange(client, collection.namespace, range, recipient);
}

/**
 * Returns the figures of a fault from faultStart to faultEnd. The main job has recovered at the
 * first of three seconds in which 99% of the shard's writes take at most 100 ms.
 * @param {Trial} trial
 * @param {{isOverloaded?: boolean}} [options]
 */
async function measureRecovery(trial, { isOverloaded } = {}) {
  await trial.waitUntilSecond(runEnd);
  await trial.finishMainJob();
  const isHealthy = (/** @type {number} */ second) =>
    trial.getLatencyMs('writes_on_shard0', 'p99', second) <= 100;
  let second = faultEnd;
  while (second + 3 <= runEnd && ![second, second + 1, second + 2].every(isHealthy)) second++;
  const value = second + 3 <= runEnd ? second - faultEnd : Infinity;
  return [
    { name: 'recovery_s', value, max: maxRecoverySeconds },
    ...trial.getMainFigures({ maxStallMs: 3000, isOverloaded }),
  ];
}

/**
 * Limits the links so that the main job uses 80% of each, and then reduces them for 5 s.
 * @param {Trial} trial
 * @param {string[][]} matches
 * @param {{startMove?: () => Promise<unknown>, remainingShare?: number}} [options]
 */
async function reduceBandwidth(trial, matches, { startMove, remainingShare = 2 / 3 } = {}) {
  const links = new LimitedLinks(matches);
  await links.create();
  await trial.startMainJob({ connections });
  await trial.waitUntilSecond(-1);
  const [initialBits, startMs] = [await links.readBitCount(), performance.now()];
  await trial.waitUntilSecond(faultStart - 1);
  const usedRate =
    (1000 * ((await links.readBitCount()) - initialBits)) / (performance.now() - startMs);
  await links.setRate(usedRate / linkUse);
  await trial.waitUntilSecond(faultStart);
  // The move may outlast the trial.
  startMove?.().catch(() => {});
  await links.setRate((remainingShare * usedRate) / linkUse);
  await trial.waitUntilSecond(faultEnd);
  await links.setRate(usedRate / linkUse);
  return [
    ...(await measureRecovery(trial, { isOverloaded: true })),
    { name: 'used_mbit_s', value: usedRate / 1e6, min: 1 },
  ];
}

/** @param {Trial} trial */
async function matchFollowerLinks(trial) {
  const { primary, followers } = await trial.getMembers();
  return followers.map((follower) => matchPackets([primary], [follower]));
}

/**
 * Returns how long after the cut a driver with default options still sent a read to `port`.
 * @param {Trial} trial
 * @param {number} port
 * @param {() => Promise<unknown>} cutLinks
 */
async function measureDriverDeparture(trial, port, cutLinks) {
  const client = await trial.cluster.connect({ monitorCommands: true });
  const collection = client.db('ravelo').collection('shipments');
  let lastUseMs = NaN;
  client.on('commandStarted', ({ address }) => {
    if (address.endsWith(`:${port}`)) lastUseMs = performance.now();
  });
  /** @type {Promise<number>[]} */
  const reads = [];
  const timer = setInterval(() => {
    const startMs = performance.now();
    reads.push(
      collection.findOne().then(
        () => performance.now() - startMs,
        () => Infinity,
      ),
    );
  }, 10);
  trial.cleanups.push(() => clearInterval(timer));
  await trial.waitUntilSecond(1);
  await cutLinks();
  const cutMs = performance.now();
  await trial.waitUntilSecond(7);
  clearInterval(timer);
  // A driver also avoids a router for which requests wait, so those must have ended too.
  const slowestMs = Math.max(...(await Promise.all(reads)));
  return Math.max(lastUseMs - cutMs, slowestMs);
}

/** @type {Omit<import('../trial.js').BenchmarkCase, 'needsNetwork'>[]} */
const cases = [
  {
    name: 'follower-links',
    description: 'Follower links at 80% use lose a third of their bandwidth for 5 s',
    run: async (trial) => reduceBandwidth(trial, await matchFollowerLinks(trial)),
  },
  {
    name: 'primary-link',
    description: "The same on the primary's whole link",
    run: async (trial) =>
      reduceBandwidth(trial, [matchPackets([(await trial.getMembers()).primary])]),
  },
  {
    name: 'follower-links-move',
    description: 'The same on the follower links, while a range of 64 MiB moves to the shard',
    async run(trial) {
      const startMove = await createMovableRange(trial, 64);
      return reduceBandwidth(trial, await matchFollowerLinks(trial), { startMove });
    },
  },
  {
    name: 'primary-link-move',
    description: "The same on the primary's whole link, while a range of 64 MiB leaves the shard",
    async run(trial) {
      const startMove = await createMovableRange(trial, 64, 'shard0', 'shard1');
      const { primary } = await trial.getMembers();
      return reduceBandwidth(trial, [matchPackets([primary])], { startMove });
    },
  },
  {
    name: 'follower-links-quarter',
    description: 'As follower-links-move, but a quarter remains, which compression cannot offset',
    async run(trial) {
      const startMove = await createMovableRange(trial, 64);
      const matches = await matchFollowerLinks(trial);
      return reduceBandwidth(trial, matches, { startMove, remainingShare: 1 / 4 });
    },
  },
  {
    name: 'packet-loss',
    description: 'Follower links have a round trip of 80 ms and lose 2% of the packets for 5 s',
    async run(trial) {
      const delayPackets = await startDelayLine(trial, roundTripMs / 2);
      await trial.startMainJob({ connections });
      const { primary, followers } = await trial.getMembers();
      await trial.waitUntilSecond(faultStart);
      await delayPackets(matchTraffic([primary], followers));
      await dropPackets(matchTraffic([primary], followers), 2);
      await trial.waitUntilSecond(faultEnd);
      await clearPacketRules();
      return measureRecovery(trial);
    },
  },
  ...[
    { name: 'primary-cut-off', description: 'A primary reaches no other node', maxStallMs: 300 },
    {
      name: 'primary-without-routers',
      description: 'A primary reaches its followers but no router',
      maxStallMs: 1000,
    },
  ].map(({ name, description, maxStallMs }) => ({
    name,
    description,
    async run(/** @type {Trial} */ trial) {
      await trial.startMainJob({ connections });
      const { primary } = await trial.getMembers();
      const others =
        name === 'primary-cut-off' ? await trial.cluster.getNodes() : await trial.getRouters();
      await trial.waitUntilSecond(1);
      await dropPackets(matchTraffic([primary], others));
      await trial.waitUntilSecond(6);
      await trial.finishMainJob(clearPacketRules);
      return trial.getMainFigures({ maxStallMs, allowsElection: true });
    },
  })),
  {
    name: 'router-without-shards',
    description: 'A router reaches its clients but no shard',
    cluster: { routers: 3 },
    async run(trial) {
      const [isolated, ...others] = await trial.getRouters();
      // The generator does not monitor routers as a driver does, so it uses only the others.
      await trial.startMainJob({
        uri: `mongodb://${others.map(({ port }) => `127.0.0.1:${port}`)}/`,
      });
      const members = (await trial.cluster.getNodes()).filter(({ role }) => role !== 'router');
      const value = await measureDriverDeparture(trial, isolated.port, () =>
        dropPackets(matchTraffic([isolated], members)),
      );
      await trial.finishMainJob(clearPacketRules);
      return [
        { name: 'departure_ms', value, max: 2000 },
        ...trial.getMainFigures({ isUnaffected: true }),
      ];
    },
  },
  {
    name: 'distant-move',
    description: 'A range of 256 MiB moves across a round trip of 80 ms, limited to 24 MiB/s',
    cluster: { settings: { migration_bytes_per_second: '24MiB' } },
    async run(trial) {
      const mebibytes = 256;
      const move = await createMovableRange(trial, mebibytes);
      const delayPackets = await startDelayLine(trial, roundTripMs / 2);
      const [left, right] = await Promise.all(
        ['shard0', 'shard1'].map((name) => trial.cluster.getMembers(name)),
      );
      await delayPackets(matchTraffic(left, right));
      await trial.startMainJob();
      await trial.waitUntilSecond(0);
      const startMs = performance.now();
      const speed = move().then(() => (1000 * mebibytes) / (performance.now() - startMs));
      // A move that has not ended by then counts as 0.
      const value = await Promise.race([speed, sleep(20_000, 0, { ref: false })]);
      await trial.finishMainJob();
      // The 10% allow for TCP's slow start and for the round trips of the hand-over.
      return [{ name: 'move_mib_s', value, min: 21.6 }, ...trial.getMainFigures({})];
    },
  },
];

export const linkCases = cases.map((benchmarkCase) => ({ ...benchmarkCase, needsNetwork: true }));
