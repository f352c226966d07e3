#!/usr/bin/env node
// Runs MongoDB's driver specification tests (the unified format and the BSON corpus) on a new
// cluster. Their license keeps the files out of this repository.
//
// Usage: tests/specifications/run.js [--include-unsupported] DIRECTORY [PATTERN]
// PATTERN is a regular expression for "file: description". WAYBILL_TEST_SERVER=mongodb runs the
// cases on MongoDB, which checks the runner itself. --include-unsupported also runs the cases of
// features that Waybill refuses.
import { readFile, readdir } from 'node:fs/promises';
import path from 'node:path';
import { parseArgs } from 'node:util';
import { BSON } from 'mongodb';
import { startCompatibleCluster } from '../harness/mongodb_cluster.js';
import { listCorpusCases } from './bson_corpus.js';
import { getInapplicabilityReason, getUnsupportedReason } from './skip_reasons.js';
import { runUnifiedCase } from './unified_case.js';

/** @typedef {{description: string, skipReason?: string, run?: () => Promise<void>}} Case */

const { values: flags, positionals } = parseArgs({
  options: { 'include-unsupported': { type: 'boolean' } },
  allowPositionals: true,
});
const [directory, pattern = ''] = positionals;
if (!directory) {
  console.error('usage: tests/specifications/run.js [--include-unsupported] DIRECTORY [PATTERN]');
  process.exit(2);
}
const fileNames = (await readdir(directory, { recursive: true }))
  .filter((name) => name.endsWith('.json'))
  .sort();
const routerCount = 2;
const cluster = await startCompatibleCluster({
  routers: routerCount,
  settings: { enable_test_commands: true },
});

/**
 * @param {string} text
 * @param {import('./unified_case.js').Deployment} deployment
 * @returns {Case[]}
 */
function listCases(text, deployment) {
  const file = JSON.parse(text);
  if (file.bson_type) return listCorpusCases(cluster.basePort, file);
  return file.tests.map((/** @type {any} */ testCase, /** @type {number} */ index) => ({
    description: testCase.description,
    skipReason:
      getInapplicabilityReason(file, testCase) ??
      (flags['include-unsupported'] ? undefined : getUnsupportedReason(file, testCase)),
    run: () => {
      const copy = BSON.EJSON.parse(text);
      return runUnifiedCase(deployment, copy, copy.tests[index]);
    },
  }));
}

/** @type {Record<string, number>} */
const counts = { passed: 0, failed: 0 };
try {
  const routers = await Promise.all(
    Array.from({ length: routerCount }, async (_, router) => ({
      uri: cluster.getRouterUri(router),
      client: await cluster.connect({ router, writeConcern: { w: 'majority' } }),
    })),
  );
  const deployment = { uri: cluster.uri, routers };
  for (const fileName of fileNames) {
    const text = await readFile(path.join(directory, fileName), 'utf8');
    for (const { description, skipReason, run } of listCases(text, deployment)) {
      const name = `${fileName}: ${description}`;
      if (!new RegExp(pattern).test(name)) continue;
      let outcome = skipReason ? `skipped, ${skipReason}` : 'passed';
      try {
        if (!skipReason) await run?.();
      } catch (error) {
        outcome = 'failed';
        console.log(`FAILED ${name}\n  ${String(error).slice(0, 500)}`);
      }
      counts[outcome] = (counts[outcome] ?? 0) + 1;
    }
  }
} finally {
  await cluster.destroy();
}
for (const [outcome, count] of Object.entries(counts)) console.log(`${count}\t${outcome}`);
process.exitCode = counts.failed === 0 && counts.passed > 0 ? 0 : 1;
