import assert from 'node:assert/strict';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { getPeerProgram, runProcess } from '../harness/process.js';

let cluster;
before(async () => {
  cluster = await startCompatibleCluster();
});
after(() => cluster?.destroy());

for (const job of ['main_job', 'reports']) {
  test(`PyMongo runs ${job}`, async () => {
    const script = path.join(import.meta.dirname, 'tracking.py');
    const output = await runProcess(getPeerProgram('clients', 'python'), [
      script,
      cluster.uri,
      job,
    ]);
    assert.equal(output, `${job} passed\n`);
  });
}
