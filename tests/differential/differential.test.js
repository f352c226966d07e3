import assert from 'node:assert/strict';
import path from 'node:path';
import { test } from 'node:test';
import { runProcess } from '../harness/process.js';

test('20,000 generated commands get the same answers from Waybill and MongoDB', async () => {
  const script = path.join(import.meta.dirname, 'run.js');
  const totals = JSON.parse(await runProcess(process.execPath, [script, '--commands', 20_000]));
  assert.equal(totals.differences, 0);
  assert.ok(totals.successful_commands > totals.commands / 2, 'most commands must be valid');
});
