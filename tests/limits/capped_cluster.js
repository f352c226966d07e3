// A cluster whose nodes the kernel ends if they exceed a limit on memory or CPU time.
import assert from 'node:assert/strict';
import { after, afterEach, before } from 'node:test';
import { Cluster } from '../harness/cluster.js';

export const mebibyte = 2 ** 20;
const maxDataBytes = 1024 * mebibyte;
const maxCpuSeconds = 60;

/**
 * Returns a cluster that runs during the tests of the calling file. Each test fails if it ends a
 * node, or blocks a primary for long enough to cause an election.
 * @param {import('../harness/cluster.js').ClusterOptions} options
 */
export function useCappedCluster({ settings, ...options }) {
  const cluster = new Cluster({
    resourceLimits: [`--data=${maxDataBytes}`, `--cpu=${maxCpuSeconds}`, '--core=0'],
    // The long timeout keeps a busy host from causing an election.
    settings: { cache_bytes: 64 * mebibyte, election_timeout_ms: 2000, ...settings },
    ...options,
  });
  const describeNodes = async () =>
    (await cluster.getNodes()).map(({ name, pid, term }) => ({ name, pid, term }));
  /** @type {Awaited<ReturnType<typeof describeNodes>>} */
  let expectedNodes;
  before(async () => {
    await cluster.create();
    await cluster.waitUntilHealthy();
    expectedNodes = await describeNodes();
  });
  afterEach(async () => {
    await cluster.waitUntilHealthy();
    assert.deepEqual(await describeNodes(), expectedNodes);
  });
  after(() => cluster.destroy());
  return cluster;
}
