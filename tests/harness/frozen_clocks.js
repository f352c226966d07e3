// Members whose process and clocks stop, as in a paused virtual machine.
import { writeFile } from 'node:fs/promises';
import path from 'node:path';
import { runProcess } from './process.js';

/**
 * Restarts `member` with frozen_clocks.c. Returns a function, to be called once, that pauses the
 * member and its clocks and returns a function that resumes them.
 * @param {import('./cluster.js').Cluster} cluster
 * @param {import('./cluster.js').NodeStatus} member
 */
export async function makeFreezable(cluster, member) {
  const library = path.join(cluster.directory, `${member.name}.so`);
  const timePath = path.join(cluster.directory, `${member.name}.frozen`);
  const source = path.join(import.meta.dirname, 'frozen_clocks.c');
  // The member may have both files mapped.
  await cluster.killNodes(member);
  await runProcess('clang-19', ['-shared', '-fPIC', '-o', library, source]);
  await writeFile(timePath, new BigInt64Array(1));
  await cluster.startNodeWithEnvironment(member, {
    LD_PRELOAD: library,
    WAYBILL_FROZEN_TIME_PATH: timePath,
  });
  await cluster.waitUntilHealthy();
  const [node] = (await cluster.getNodes()).filter(({ name }) => name === member.name);
  return () => {
    cluster.pauseNode(node);
    const startTime = process.hrtime.bigint();
    return async () => {
      const frozenTime = BigInt64Array.of(process.hrtime.bigint() - startTime);
      await writeFile(timePath, frozenTime, { flag: 'r+' });
      cluster.resumeNode(node);
    };
  };
}
