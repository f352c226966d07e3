// The Debian package, unpacked outside the checkout.
import assert from 'node:assert/strict';
import { mkdtemp, readdir, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';

test('the packaged binary runs the main job and accepts the example settings', async (context) => {
  const root = await mkdtemp(path.join(os.tmpdir(), 'waybill-package-'));
  context.after(() => rm(root, { recursive: true }));
  const configuration = path.join(path.dirname(waybillBinary), 'CPackConfig.cmake');
  await runProcess('cpack', ['--config', configuration, '-B', root]);
  const archive = (await readdir(root)).find((name) => name.endsWith('.deb'));
  await runProcess('dpkg-deb', ['--extract', path.join(root, archive), root]);
  const binary = path.join(root, 'usr/bin/waybill');

  const libraries = (await runProcess('objdump', ['-p', binary])).match(/(?<=NEEDED +)lib\w+/g);
  assert.deepEqual(libraries.sort(), ['libc', 'libm']);
  assert.equal((await readdir(path.join(root, 'usr/lib/systemd/system'))).length, 3);

  const credentials = path.join(root, 'credentials');
  await runProcess(binary, ['generate-credentials', '--directory', credentials]);
  const examples = path.join(root, 'usr/share/waybill/examples');
  const names = { config: 'config-0', router: 'router-0', shard: 'shard0-0' };
  for (const [role, name] of Object.entries(names)) {
    await runProcess(binary, [
      ...[role, '--check', '--name', name, '--credentials-directory', credentials],
      ...['--settings', `${examples}/cluster.toml`, '--settings', `${examples}/${name}.toml`],
      ...['--set', `data_directory=${root}/data`],
    ]);
  }

  const cluster = await startCluster({ binary });
  const output = await runProcess(binary, [
    ...['bench', '--uri', cluster.uri, '--documents', 2000, '--ranges', 6],
    ...['--duration', 2, '--move-interval-ms', 500],
  ]).finally(() => cluster.destroy());
  assert.match(output, /^CORRECT/m);
});
