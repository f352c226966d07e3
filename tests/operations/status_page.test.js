// The status page in Chromium. WAYBILL_TEST_SHARDS and WAYBILL_TEST_RANGES set the cluster's size,
// and WAYBILL_SCREENSHOT names a file for a screenshot.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { test } from 'node:test';
import { chromium } from 'playwright-core';
import { startCluster } from '../harness/cluster.js';
import { runProcess } from '../harness/process.js';
import { listShardNames } from '../harness/sharding.js';

const shardCount = Number(process.env.WAYBILL_TEST_SHARDS ?? 2);
const rangeCount = Number(process.env.WAYBILL_TEST_RANGES ?? 50_000);
const markup = '<img src=x onerror="alert(1)"></option></select><b>';

async function openPage(context, url) {
  const browser = await chromium.launch({
    executablePath: (await runProcess('sh', ['-c', 'command -v chromium'])).trim(),
    args: ['--disable-quic', '--disable-background-networking', '--disable-component-update'],
  });
  context.after(() => browser.close());
  const page = await browser.newPage();
  const problems = [];
  page.on('pageerror', (error) => problems.push(error.message));
  page.on('dialog', (dialog) => problems.push(`dialog: ${dialog.message()}`));
  await page.goto(url);
  return { page, problems };
}

async function createRanges(client, namespace) {
  const admin = client.db('admin');
  await admin.command({ shardCollection: namespace, key: { _id: 1 } });
  const middles = Array.from({ length: rangeCount - 1 }, (_, index) => ({ _id: index + 1 }));
  await admin.command({ split: namespace, middles });
  for (const [index, toShard] of (await listShardNames(client)).entries()) {
    const min = { _id: Math.floor(((index + 0.5) * rangeCount) / shardCount) };
    await admin.command({ moveRange: namespace, min, toShard });
  }
}

test('the status page shows members, ranges, load and migrations', async (context) => {
  const settings = { balancer_enabled: false, migration_bytes_per_second: '256KiB' };
  const cluster = await startCluster({ shards: shardCount, routers: 1, settings });
  context.after(() => cluster.destroy());
  const client = await cluster.connect();
  await createRanges(client, 'test.parcels');
  const hostile = client.db('test').collection(markup);
  await client.db('admin').command({ shardCollection: hostile.namespace, key: { _id: 1 } });
  await client.db('admin').command({ split: hostile.namespace, middle: { _id: markup } });

  const router = await cluster.getRouter(0);
  const { page, problems } = await openPage(context, `http://127.0.0.1:${router.metrics_port}/`);
  const waitForText = (selector, text) => page.locator(selector).getByText(text).first().waitFor();
  const memberCount = 3 * (shardCount + 1);
  await waitForText('#member-count', `${memberCount} of ${memberCount}`);
  await waitForText('#range-count', rangeCount.toLocaleString('en'));
  assert.equal(await page.locator('.member.primary').count(), shardCount + 1);
  const colors = await page.$$eval('.owners div', (owners) =>
    owners.map((owner) => owner.style.background),
  );
  assert.equal(new Set(colors).size, shardCount);

  let isReading = true;
  const reads = (async () => {
    while (isReading) await client.db('test').collection('parcels').findOne({ _id: 0 });
  })();
  try {
    await waitForText('#router-p99', /≤ [\d.]+ ms/);
    await waitForText('#router-rate', /^[1-9]/);
    await page.locator('.column:first-child .load[style="height: 5rem;"]').waitFor();
    await waitForText('#shard-history', /^\d+\.\d\d$/);
    await waitForText('#routers', 'router-0: running');
    await waitForText('#problems', 'No problems');
    if (process.env.WAYBILL_SCREENSHOT) {
      await page.screenshot({ path: process.env.WAYBILL_SCREENSHOT, fullPage: true });
    }
  } finally {
    isReading = false;
    await reads;
  }

  await page.selectOption('#collections', { label: hostile.namespace });
  await waitForText('#range-count', /^Ranges: 2$/);
  assert.match(await page.locator('.column').last().getAttribute('title'), /<img src=x/);

  const padding = 'x'.repeat(100_000);
  await hostile.insertMany(
    Array.from({ length: 30 }, (_, index) => ({ _id: `p${index}`, padding })),
  );
  const config = client.db('config');
  const { uuid } = await config.collection('collections').findOne({ _id: hostile.namespace });
  const { shard: owner } = await config.collection('chunks').findOne({ uuid });
  const toShard = owner === 'shard0' ? 'shard1' : 'shard0';
  const move = { moveRange: hostile.namespace, min: { _id: markup }, toShard };
  await Promise.all([
    client.db('admin').command(move),
    waitForText('#migrations', hostile.namespace),
  ]);
  await waitForText('#recent-migrations tr:first-child', hostile.namespace);
  await waitForText('#recent-migrations tr:first-child', 'committed');

  await cluster.killNodes((await cluster.getMembers('shard1'))[0]);
  await waitForText('.member.unreachable', 'shard1-0');
  await waitForText('#problems .warning', 'shard1-0 is unreachable');
  assert.equal(await page.locator('img, b').count(), 0);
  assert.deepEqual(problems, []);
});

test('the status page leads with a dead shard, and marks the figures of a hung router', async (context) => {
  const cluster = await startCluster({ settings: { request_timeout_ms: 200 } });
  context.after(() => cluster.destroy());
  const client = await cluster.connect({ router: 0 });
  await client.db('admin').command({ shardCollection: 'test.parcels', key: { _id: 'hashed' } });
  const [router, otherRouter] = [await cluster.getRouter(0), await cluster.getRouter(1)];
  const { page, problems } = await openPage(context, `http://127.0.0.1:${router.metrics_port}/`);
  const waitForText = (selector, text) => page.locator(selector).getByText(text).first().waitFor();
  await waitForText('#routers', 'router-1: running');

  await cluster.killNodes(...(await cluster.getMembers('shard1')));
  cluster.pauseNode(otherRouter);
  let isReading = true;
  const reads = (async () => {
    const parcels = client.db('test').collection('parcels');
    while (isReading) await parcels.countDocuments().catch(() => {});
  })();
  try {
    await waitForText('#problems .warning', 'router-1 is unreachable');
    await waitForText('#problems li:first-child', 'shard1 has no primary');
    await waitForText('#problems .critical', 'calls to shard1 are failing');
    if (process.env.WAYBILL_SCREENSHOT) {
      await page.screenshot({
        path: `${process.env.WAYBILL_SCREENSHOT}.fault.png`,
        fullPage: true,
      });
    }
  } finally {
    isReading = false;
    await reads;
  }

  cluster.pauseNode(router);
  // A request that merely times out would give another cause.
  await waitForText('#problems li:first-child', /^Out of date.*this node has not answered/);
  await page.locator('[data-source]:not(.stale)').first().waitFor({ state: 'detached' });
  cluster.resumeNode(router);
  await page.locator('.stale').first().waitFor({ state: 'detached' });
  assert.deepEqual(problems, []);
});

test('the status page shows spares and a running replacement', async (context) => {
  // The limit keeps the spare copying, since the log is too short to fill it.
  const settings = {
    dead_member_timeout_ms: 1000,
    log_window_bytes: '256KiB',
    max_replay_bytes: '1MiB',
    maintenance_bytes_per_second: '512KiB',
  };
  const extraArguments = ['--spares', '2'];
  const cluster = await startCluster({ shards: 1, routers: 1, settings, extraArguments });
  context.after(() => cluster.destroy());
  const parcels = (await cluster.connect()).db('test').collection('parcels');
  for (let count = 0; count < 60; count++) await parcels.insertOne({ label: randomBytes(100_000) });
  const router = await cluster.getRouter(0);
  const { page, problems } = await openPage(context, `http://127.0.0.1:${router.metrics_port}/`);
  const waitForText = (selector, text) => page.locator(selector).getByText(text).first().waitFor();
  await waitForText('#failure-domains', 'spare-0, spare-1');
  await waitForText('#member-count', '6 of 6');
  await cluster.killNodes((await cluster.getMembers('shard0'))[2]);
  await waitForText('#replacements', 'shard0-2');
  await waitForText('#replica-sets', /^spare-0: /);
  assert.deepEqual(problems, []);
});
