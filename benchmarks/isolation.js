// Cuts one local member off the network in both directions. Requires root, iproute2 and util-linux.
//
// All nodes share the loopback address, so routing rules select the member's packets by its user
// ID, and send them to a bridge without ports. The rules exist only in a private network namespace.
import { spawnSync } from 'node:child_process';
import { chmod, chown } from 'node:fs/promises';
import { runProcess, waybillBinary } from '../tests/harness/process.js';

/** @typedef {import('../tests/harness/cluster.js').NodeStatus} NodeStatus */

const namespaceVariable = 'WAYBILL_PRIVATE_NETWORK';
const dropTable = 100;

/** @param {string} command */
function runIpCommand(command) {
  return runProcess('ip', command.split(' '));
}

/** Runs this script again in a new network namespace. Returns only in that second process. */
export async function enterPrivateNetwork() {
  if (!process.env[namespaceVariable]) {
    const { status } = spawnSync('unshare', ['--net', ...process.argv], {
      stdio: 'inherit',
      env: { ...process.env, [namespaceVariable]: '1' },
    });
    process.exit(status ?? 1);
  }
  await runIpCommand('link set lo up');
  await runIpCommand('link add drop0 arp off up type bridge');
  await runProcess('sysctl', ['net.ipv4.conf.drop0.route_localnet=1']);
  await runIpCommand(`route add default dev drop0 table ${dropTable}`);
  // The rule that delivers to local addresses must follow those of isolateNode.
  await runIpCommand('rule add priority 100 table local');
  await runIpCommand('rule delete priority 0');
}

/** @param {NodeStatus} node */
function getUserId(node) {
  return 100_000 + node.port;
}

/**
 * Starts a stopped member under a user ID of its own, which isolateNode requires.
 * @param {import('../tests/harness/cluster.js').Cluster} cluster
 * @param {NodeStatus} node
 */
export async function startIsolatableNode(cluster, node) {
  const userId = getUserId(node);
  // A member starts only if its user owns the marker directory.
  await chown(String(cluster.options.settings?.marker_directory), userId, 0);
  await chmod(cluster.directory, 0o755);
  const command = [
    ...[`--reuid=${userId}`, '--inh-caps=+dac_override', '--ambient-caps=+dac_override'],
    ...[waybillBinary, 'cluster', 'start-node', '--directory', cluster.directory, node.name],
  ];
  await runProcess('setpriv', command, { cpus: cluster.options.cpus });
}

/**
 * Drops what the member sends, and what is sent to its port. Returns a function that ends that.
 * @param {NodeStatus} node
 */
export async function isolateNode(node) {
  const selectors = [`uidrange ${getUserId(node)}-${getUserId(node)}`, `dport ${node.port}`];
  const changeRules = (/** @type {string} */ action) =>
    runProcess('ip', ['-batch', '-'], {
      input: selectors
        .map((selector) => `rule ${action} priority 10 ${selector} table ${dropTable}\n`)
        .join(''),
    });
  await changeRules('add');
  return () => changeRules('delete');
}
