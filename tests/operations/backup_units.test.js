// The daily backup: its systemd units, their commands, and the alert for a missing backup.
import assert from 'node:assert/strict';
import { mkdir, mkdtemp, readFile, readdir, rename, rm, writeFile } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { getPeerProgram, repositoryRoot, runProcess, waybillBinary } from '../harness/process.js';

const packaging = path.join(repositoryRoot, 'packaging');

async function createDirectory(context) {
  const directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-units-'));
  context.after(() => rm(directory, { recursive: true }));
  return directory;
}

/** Returns the unit with the binary under test in place of the installed one. */
async function readUnit(name) {
  const text = await readFile(path.join(packaging, name), 'utf8');
  return text.replaceAll('ExecStart=waybill ', `ExecStart=${waybillBinary} `);
}

test('systemd accepts the units and the timer without a warning', async (context) => {
  const directory = await createDirectory(context);
  const names = ['waybill-archive.service', 'waybill-backup.service', 'waybill-backup.timer'];
  for (const name of names) await writeFile(path.join(directory, name), await readUnit(name));
  const verifyUnits = () =>
    runProcess('systemd-analyze', [
      ...['verify', '--recursive-errors=no', ...names.map((name) => path.join(directory, name))],
    ]);
  await verifyUnits();
  await writeFile(path.join(directory, names[2]), '[Timer]\nOnCalendar=02:00\nPersistant=yes\n');
  await assert.rejects(verifyUnits(), /Persistant/);
});

test("the unit's commands name each backup, also one whose naming was interrupted", async (context) => {
  const directory = await createDirectory(context);
  const cluster = await startCluster({ shards: 1, routers: 1 });
  context.after(() => cluster.destroy());
  const unit = await readUnit('waybill-backup.service');
  const backups = /^WorkingDirectory=(.*)$/m.exec(unit)[1].replace('%S', directory);
  await mkdir(backups);
  const script = unit
    .match(/(?<=^ExecStart=).*$/gm)
    .join('\n')
    .replace('--settings /etc/waybill/cluster.toml', `--directory ${cluster.directory}`)
    .replace(/([$%])\1/g, '$1');
  const runUnit = () => runProcess('env', ['--chdir', backups, 'sh', '-ec', script]);

  await runUnit();
  const [first] = await readdir(backups);
  assert.match(first, /^\d{4}-\d\d-\d\dT\d{6}Z$/);
  await rename(path.join(backups, first), path.join(backups, 'incomplete'));
  await runUnit();
  const names = (await readdir(backups)).sort();
  assert.deepEqual([names.length, names[0]], [2, first]);
  for (const name of names)
    await runProcess(waybillBinary, ['restore', '--verify-only', '--input', `${backups}/${name}`]);
});

test('the alert fires 31 hours after a backup, whatever restarts in between', async (context) => {
  const file = path.join(await createDirectory(context), 'alert_test.json');
  const hourSeconds = 3600;
  // promtool's clock starts at zero, where a gauge without a backup looks recent.
  const makeCase = (values, checks) => ({
    interval: '5m',
    input_series: [
      { series: 'waybill_last_backup_timestamp_seconds{instance="config-0"}', values },
    ],
    promql_expr_test: checks.map(([hours, isFiring]) => ({
      expr: 'count(ALERTS{alertname="WaybillNoRecentBackup",alertstate="firing"}) or vector(0)',
      eval_time: `${hours}h`,
      exp_samples: [{ labels: '{}', value: Number(isFiring) }],
    })),
  });
  const formatHours = (value, hours) => `${value * hourSeconds}+0x${hours * 12 - 1}`;
  // A backup at hour 40, a restart at hour 41 that resets the gauge, and a backup at hour 100.
  const values = [
    [0, 40],
    [40, 1],
    [0, 59],
    [100, 2],
  ].map(([value, hours]) => formatHours(value, hours));
  const checks = [
    [39, true],
    [41, false],
    [70, false],
    [72, true],
    [99, true],
    [101, false],
  ];
  const content = {
    rule_files: [path.join(packaging, 'alerts.yml')],
    evaluation_interval: '5m',
    tests: [makeCase(values.join(' '), checks)],
  };
  await writeFile(file, JSON.stringify(content));
  await runProcess(getPeerProgram('promtool', 'promtool'), ['test', 'rules', file]);
});
