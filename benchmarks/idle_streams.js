// Change streams on a collection that receives one write.
import { createShardedCollection } from '../tests/harness/sharding.js';

export class IdleStreams {
  /** @type {import('mongodb').ChangeStream[]} */
  #streams = [];
  /** @type {Promise<number>[]} The time of each stream's first event. */
  #eventTimesMs = [];
  #collection;

  /** @param {import('mongodb').Collection} collection */
  constructor(collection) {
    this.#collection = collection;
  }

  /**
   * Spreads `count` streams evenly over the routers.
   * @param {import('../tests/harness/cluster.js').Cluster} cluster
   * @param {number} count
   */
  static async open(cluster, count) {
    const clients = await Promise.all(
      Array.from({ length: cluster.options.routers }, (_, router) =>
        cluster.connect({ router, maxPoolSize: count }),
      ),
    );
    const idle = new IdleStreams(
      await createShardedCollection(clients[0], 'idle.claims', { _id: 'hashed' }),
    );
    for (let index = 0; index < count; index++) {
      const stream = clients[index % clients.length].db('idle').collection('claims').watch();
      const isOpen = new Promise((resolve) => stream.once('resumeTokenChanged', resolve));
      idle.#streams.push(stream);
      idle.#eventTimesMs.push(stream.next().then(() => performance.now()));
      // Without a pause, all would poll in the same instant of each second.
      if (index % 300 === 299 || index === count - 1) await isOpen;
    }
    return idle;
  }

  /** Writes once, closes the streams, and returns the sorted delays of their events. */
  async measureDelaysMs() {
    const startMs = performance.now();
    await this.#collection.insertOne({});
    const timesMs = await Promise.all(this.#eventTimesMs);
    await Promise.all(this.#streams.map((stream) => stream.close()));
    await this.#collection.drop();
    return timesMs.map((ms) => ms - startMs).sort((left, right) => left - right);
  }
}
