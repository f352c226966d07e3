#!/usr/bin/env node
// Measures the round trip over the hops of a read, from a generator through a router's host to a
// member's host, with no work at either.
// Usage: echo.js serve                        on each member host
//        echo.js forward MEMBER_HOST...       on each router host
//        echo.js measure --member-host-count N --duration SECONDS ROUTER_HOST...
import { once } from 'node:events';
import net from 'node:net';
import { createHistogram } from 'node:perf_hooks';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';

// A router host forwards the port after this one to the first member host, and so on.
const echoPort = 6000;
const messageBytes = 1024;
const intervalMs = 5;

const { values: flags, positionals } = parseArgs({
  allowPositionals: true,
  options: { 'member-host-count': { type: 'string' }, duration: { type: 'string' } },
});
const [command, ...hosts] = positionals;

/**
 * @param {number} port
 * @param {(socket: net.Socket) => net.Socket} getPeer Returns the socket that answers `socket`.
 */
function listenOnPort(port, getPeer) {
  const handleConnection = (/** @type {net.Socket} */ socket) => {
    const peer = getPeer(socket);
    socket.on('error', () => peer.destroy()).pipe(peer);
    if (peer !== socket) peer.on('error', () => socket.destroy()).pipe(socket);
  };
  net.createServer({ noDelay: true }, handleConnection).listen(port, '0.0.0.0');
}

/** Sends one message per interval on a random path, also while earlier ones are unanswered. */
async function measureRoundTrips() {
  const histogram = createHistogram();
  const paths = hosts.flatMap((host) =>
    Array.from({ length: Number(flags['member-host-count']) }, (_, index) => {
      const socket = net.connect({ host, port: echoPort + 1 + index, noDelay: true });
      /** @type {number[]} */
      const sendTimes = [];
      let receivedBytes = 0;
      socket.on('data', (data) => {
        for (receivedBytes += data.length; receivedBytes >= messageBytes;) {
          receivedBytes -= messageBytes;
          histogram.record(Math.ceil((performance.now() - Number(sendTimes.shift())) * 1000));
        }
      });
      return { socket, sendTimes };
    }),
  );
  await Promise.all(paths.map(({ socket }) => once(socket, 'connect')));
  const endTime = performance.now() + Number(flags.duration) * 1000;
  while (performance.now() < endTime) {
    const { socket, sendTimes } = paths[Math.floor(Math.random() * paths.length)];
    sendTimes.push(performance.now());
    socket.write(Buffer.alloc(messageBytes));
    await sleep(intervalMs);
  }
  for (const { socket } of paths) socket.destroy();
  const [p50, p99] = [50, 99].map((percentile) => histogram.percentile(percentile));
  return { count: histogram.count, p50_us: p50, p99_us: p99, max_us: histogram.max };
}

if (command === 'serve') {
  listenOnPort(echoPort, (socket) => socket);
} else if (command === 'forward') {
  for (const [index, host] of hosts.entries()) {
    listenOnPort(echoPort + 1 + index, () => net.connect({ host, port: echoPort, noDelay: true }));
  }
} else if (command === 'measure' && flags['member-host-count'] && flags.duration) {
  console.log(JSON.stringify(await measureRoundTrips()));
} else {
  console.error('expected serve, forward, or measure with --member-host-count and --duration');
  process.exitCode = 2;
}
