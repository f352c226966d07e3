#!/usr/bin/env node
// Measures the round trip over the hops of a read, from a generator through a router's host to a
// member's host, with no work at either.
// Usage: echo.js serve                        on each member host
//        echo.js forward MEMBER_HOST...       on each router host
//        echo.js measure --member-host-count N --start UNIX_SECONDS --duration SECONDS ROUTER_HOST...
// `measure` prints a JSON array with each second's round trips in microseconds.
import net from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';

// A router host forwards the port after this one to the first member host, and so on.
const echoPort = 6000;
const messageBytes = 1024;
const intervalMs = 5;

const { values: flags, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    'member-host-count': { type: 'string' },
    start: { type: 'string' },
    duration: { type: 'string' },
  },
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

/**
 * Returns a function that sends one message. A failed connection loses its unanswered messages,
 * and the next message replaces it.
 * @param {string} host
 * @param {number} port
 * @param {(roundTripUs: number) => void} recordRoundTrip
 */
function openPath(host, port, recordRoundTrip) {
  const openConnection = () => {
    const socket = net.connect({ host, port, noDelay: true }).unref();
    /** @type {number[]} */
    const sendTimes = [];
    let receivedBytes = 0;
    socket.on('error', (error) => console.error(`${host}:${port}: ${error.message}`));
    socket.on('data', (data) => {
      for (receivedBytes += data.length; receivedBytes >= messageBytes;) {
        receivedBytes -= messageBytes;
        recordRoundTrip(Math.ceil((performance.now() - Number(sendTimes.shift())) * 1000));
      }
    });
    return { socket, sendTimes };
  };
  let connection = openConnection();
  return () => {
    if (!connection.socket.writable) connection = openConnection();
    connection.sendTimes.push(performance.now());
    connection.socket.write(Buffer.alloc(messageBytes));
  };
}

/** Sends one message per interval on a random path, also while earlier ones are unanswered. */
async function measureRoundTrips() {
  const startMs = Number(flags.start) * 1000;
  const getSecondIndex = () => Math.floor((Date.now() - startMs) / 1000);
  /** @type {number[][]} */
  const seconds = Array.from({ length: Number(flags.duration) }, () => []);
  const senders = hosts.flatMap((host) =>
    Array.from({ length: Number(flags['member-host-count']) }, (_, index) =>
      openPath(host, echoPort + 1 + index, (us) => seconds[getSecondIndex()]?.push(us)),
    ),
  );
  await sleep(startMs - Date.now());
  while (getSecondIndex() < seconds.length) {
    senders[Math.floor(Math.random() * senders.length)]();
    await sleep(intervalMs);
  }
  return seconds;
}

if (command === 'serve') {
  listenOnPort(echoPort, (socket) => socket);
} else if (command === 'forward') {
  for (const [index, host] of hosts.entries()) {
    listenOnPort(echoPort + 1 + index, () => net.connect({ host, port: echoPort, noDelay: true }));
  }
} else if (command === 'measure' && flags['member-host-count'] && flags.start && flags.duration) {
  console.log(JSON.stringify(await measureRoundTrips()));
} else {
  console.error(
    'expected serve, forward, or measure with --member-host-count, --start and --duration',
  );
  process.exitCode = 2;
}
