// A cluster whose nodes the kernel ends if they exceed a limit on memory or CPU time.
import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { after, afterEach, before } from 'node:test';
import { Cluster } from '../harness/cluster.js';

export const mebibyte = 2 ** 20;
const maxResidentBytes = 640 * mebibyte;
// This limit also counts thread stacks and the address space that the allocator has freed.
const maxDataBytes = 1536 * mebibyte;
const maxCpuSeconds = 60;

/**
 * Returns a cluster that runs during the tests of the calling file. Each test fails if it ends a
 * node, makes one exceed maxResidentBytes, or blocks a primary for long enough to cause an election.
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
    for (const { name, pid } of expectedNodes) {
      const status = await readFile(`/proc/${pid}/status`, 'utf8');
      const peakBytes = 1024 * Number(/^VmHWM:\s+(\d+) kB$/m.exec(status)?.[1]);
      assert.ok(peakBytes <= maxResidentBytes, `${name} has used ${peakBytes} bytes of memory`);
    }
  });
  after(() => cluster.destroy());
  return cluster;
}
