// Evaluates packaging/alerts.yml with Prometheus's own engine, on a cluster's current metrics.
import { readFile, writeFile } from 'node:fs/promises';
import path from 'node:path';
import { getPeerProgram, repositoryRoot, runProcess } from './process.js';

/** @typedef {import('./cluster.js').Cluster} Cluster */

/**
 * Returns the node's metrics, or undefined if it is down.
 * @param {Cluster} cluster
 * @param {number} port
 */
async function scrapeNode(cluster, port) {
  const target = [`http://127.0.0.1:${port}/metrics`];
  if (cluster.options.isSecure) {
    const token = await readFile(cluster.getCredentialsPath('monitoring-token'), 'utf8');
    target[0] = target[0].replace('http', 'https');
    target.push('--cacert', cluster.getCredentialsPath('authority.pem'));
    target.push('--oauth2-bearer', token.trim());
  }
  return runProcess('curl', ['--silent', '--fail', ...target]).catch(() => undefined);
}

/**
 * Fails unless exactly `expectedNames` are the critical alerts after the metrics have kept their
 * current values for two minutes.
 * @param {Cluster} cluster
 * @param {string[]} expectedNames
 */
export async function assertCriticalAlerts(cluster, expectedNames) {
  const inputSeries = [];
  for (const { name: instance, metrics_port: port } of await cluster.getNodes()) {
    const text = await scrapeNode(cluster, port);
    const samples = `up ${text ? 1 : 0}\n${text ?? ''}`.matchAll(/^(\w+)(?:\{(.*)\})? (\S+)$/gm);
    for (const [, name, labels = '', value] of samples) {
      // promtool's clock starts at zero.
      const offset = name.endsWith('_timestamp_seconds') ? Date.now() / 1000 : 0;
      inputSeries.push({
        series: `${name}{job="waybill",instance="${instance}",${labels}}`,
        values: `${Number(value) - offset}+0x2`,
      });
    }
  }
  const query = {
    expr: 'group by (alertname) (ALERTS{alertstate="firing",severity="critical"})',
    eval_time: '2m',
    exp_samples: expectedNames.map((name) => ({ labels: `{alertname="${name}"}`, value: 1 })),
  };
  const file = path.join(cluster.directory, 'alerts_test.json');
  const content = {
    rule_files: [path.join(repositoryRoot, 'packaging/alerts.yml')],
    tests: [{ interval: '1m', input_series: inputSeries, promql_expr_test: [query] }],
  };
  await writeFile(file, JSON.stringify(content));
  await runProcess(getPeerProgram('promtool', 'promtool'), ['test', 'rules', file]);
}
