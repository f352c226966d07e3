// The handshake between nodes, as a peer of an earlier or a later release sees it.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFile } from 'node:fs/promises';
import path from 'node:path';
import { after, before, test } from 'node:test';
import { startCluster } from '../harness/cluster.js';
import { connectSocket, encodeInt32 } from '../harness/wire.js';

const frameKinds = { hello: 1, refusal: 6, acceptance: 8 };
let cluster;

before(async () => {
  cluster = await startCluster({ shards: 1, routers: 1 });
});
after(() => cluster?.destroy());

const encodeSmallInteger = (field, value) => [0x80 | ((field << 3) & 0x7f), field >> 4, value];
const encodeText = (field, text) => [(field << 3) | 2, text.length, ...Buffer.from(text)];

/** Returns the first frame from a shard. A `newest` of 0 is the handshake of commit b21c06d. */
async function sendHello(oldest, newest, clusterVersion = 2) {
  const settings = await readFile(path.join(cluster.directory, 'cluster.toml'), 'utf8');
  const [, clusterId] = settings.match(/cluster_id = ['"](.*)['"]/);
  const body = Buffer.from([
    ...[1 << 3, oldest, 6 << 3, newest],
    ...[...encodeText(2, clusterId), ...encodeText(3, 'shard0'), ...encodeText(4, 'tester')],
    // may_lack_cluster_uuid and newest_cluster_version.
    ...[...encodeSmallInteger(101, 1), ...encodeSmallInteger(102, clusterVersion)],
  ]);
  const socket = await connectSocket((await cluster.getMembers('shard0'))[0].port);
  const header = [encodeInt32(body.length), encodeInt32(frameKinds.hello), Buffer.alloc(16)];
  socket.write(Buffer.concat([...header, body]));
  try {
    const [frame] = await once(socket, 'data', { signal: AbortSignal.timeout(20_000) });
    return { kind: frame.readUInt16LE(4), body: frame.subarray(24) };
  } finally {
    socket.destroy();
  }
}

test('a later release is accepted with the newest common version', async () => {
  const { kind, body } = await sendHello(2, 100);
  assert.equal(kind, frameKinds.acceptance);
  assert.deepEqual([...body], [1 << 3, 4, ...encodeSmallInteger(100, 2)]);
});

test('a release that lacks the cluster version is refused', async () => {
  const { kind, body } = await sendHello(3, 3, 0);
  assert.equal(kind, frameKinds.refusal);
  assert.match(`${body}`, /tester runs release 0.2, but shard0-\d has cluster_version=0.4/);
});

test('a release with an earlier cluster version is refused', async () => {
  const { kind, body } = await sendHello(3, 4, 1);
  assert.equal(kind, frameKinds.refusal);
  assert.match(`${body}`, /tester runs release 0.3, but shard0-\d has cluster_version=0.4/);
});

for (const [oldest, newest, range] of [
  [1, 0, '1 to 1'],
  [2, 2, '2 to 2'],
  [99, 100, '99 to 100'],
]) {
  test(`a release with versions ${range} is refused with both ranges`, async () => {
    const { kind, body } = await sendHello(oldest, newest);
    assert.equal(kind, frameKinds.refusal);
    assert.match(`${body}`, new RegExp(`versions 3 to 4, but tester supports ${range}`));
  });
}
