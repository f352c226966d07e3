// The Debian package, unpacked outside the checkout.
import assert from 'node:assert/strict';
import { mkdtemp, readdir, readFile, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { runProcess, waybillBinary } from '../harness/process.js';

test('the packaged binary runs the main job and accepts the units and example settings', async (context) => {
  const root = await mkdtemp(path.join(os.tmpdir(), 'waybill-package-'));
  context.after(() => rm(root, { recursive: true }));
  const configuration = path.join(path.dirname(waybillBinary), 'CPackConfig.cmake');
  await runProcess('cpack', ['--config', configuration, '-B', root]);
  const archive = (await readdir(root)).find((name) => name.endsWith('.deb'));
  await runProcess('dpkg-deb', ['--extract', path.join(root, archive), root]);
  const binary = path.join(root, 'usr/bin/waybill');

  const libraries = (await runProcess('objdump', ['-p', binary])).match(/(?<=NEEDED +)lib\w+/g);
  assert.deepEqual(libraries.sort(), ['libc', 'libm']);
  assert.equal((await readdir(path.join(root, 'usr/lib/systemd/system'))).length, 7);

  const cache = await readFile(path.join(path.dirname(waybillBinary), 'CMakeCache.txt'), 'utf8');
  const archives = cache.match(/(?<=^WAYBILL_ARCHIVE_(?!rapidcheck).*=).*/gm);
  const notices = await readdir(path.join(root, 'usr/share/doc/waybill/licenses'));
  for (const line of (await runProcess('dpkg-query', ['--search', ...archives]))
    .trim()
    .split('\n')) {
    assert.ok(notices.includes(line.split(':')[0]), `no licence notice for ${line}`);
  }

  const credentials = path.join(root, 'credentials');
  await runProcess(binary, ['generate-credentials', '--directory', credentials]);
  const examples = path.join(root, 'usr/share/waybill/examples');
  const names = { config: 'config-0', router: 'router-0', shard: 'shard0-0' };
  for (const [role, name] of Object.entries(names)) {
    const unit = await readFile(`${root}/usr/lib/systemd/system/waybill-${role}@.service`, 'utf8');
    const commandLine = unit
      .match(/^ExecStart=waybill (.*)$/m)[1]
      .replaceAll('/etc/waybill', examples)
      .replaceAll('%i', name)
      .replaceAll('%S', root)
      .replaceAll('%t', path.join('/dev/shm', path.basename(root)));
    await runProcess(binary, [
      ...commandLine.split(' '),
      '--check',
      '--credentials-directory',
      credentials,
    ]);
  }

  const cluster = await startCluster({ binary });
  const output = await runProcess(binary, [
    ...['bench', '--uri', cluster.uri, '--documents', 2000, '--ranges', 6],
    ...['--duration', 2, '--move-interval-ms', 500],
  ]).finally(() => cluster.destroy());
  assert.match(output, /^CORRECT/m);
});
