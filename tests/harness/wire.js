// Raw wire protocol messages, for input that a driver refuses to send.
import { once } from 'node:events';
import net from 'node:net';
import { BSON } from 'mongodb';

export const opMsg = 2013;

/** @param {number} value */
export function encodeInt32(value) {
  const bytes = Buffer.alloc(4);
  bytes.writeInt32LE(value);
  return bytes;
}

/**
 * @param {number} opCode
 * @param {Uint8Array[]} parts
 */
export function encodeFrame(opCode, ...parts) {
  const payload = Buffer.concat(parts);
  return Buffer.concat([...[16 + payload.length, 1, 0, opCode].map(encodeInt32), payload]);
}

/**
 * Returns an OP_MSG with the BSON `body`, followed by the encoded `sections`.
 * @param {Uint8Array} body
 * @param {Uint8Array[]} sections
 */
export function encodeMessage(body, ...sections) {
  return encodeFrame(opMsg, encodeInt32(0), Buffer.of(0), body, ...sections);
}

/**
 * @param {string} identifier
 * @param {Uint8Array[]} documents
 */
export function encodeSequence(identifier, ...documents) {
  const payload = Buffer.concat([Buffer.from(`${identifier}\0`), ...documents]);
  return Buffer.concat([Buffer.of(1), encodeInt32(4 + payload.length), payload]);
}

/**
 * Returns a BSON document made of one element whose payload is not checked.
 * @param {number} type
 * @param {string} name
 * @param {Uint8Array} payload
 */
export function encodeRawDocument(type, name, payload) {
  const element = Buffer.concat([Buffer.of(type), Buffer.from(`${name}\0`), payload]);
  return Buffer.concat([encodeInt32(element.length + 5), element, Buffer.of(0)]);
}

/** Assembles OP_MSG replies, of which only one may be in transit at a time. */
export class MessageReader {
  /** @type {Buffer[]} */
  #chunks = [];
  #byteCount = 0;

  /** @param {(body: Buffer) => void} handleBody Receives the BSON body of each reply. */
  constructor(handleBody) {
    this.handleBody = handleBody;
  }

  /** @param {Buffer} chunk */
  addChunk(chunk) {
    this.#chunks.push(chunk);
    this.#byteCount += chunk.length;
    const messageBytes = Buffer.concat(this.#chunks.slice(0, 4), 4).readInt32LE();
    if (this.#byteCount < Math.max(4, messageBytes)) return;
    this.#byteCount = 0;
    this.handleBody(Buffer.concat(this.#chunks.splice(0)).subarray(21, messageBytes));
  }
}

/**
 * Opens a loopback connection. A later error only closes it.
 * @param {number} port
 */
export async function connectSocket(port) {
  const socket = net.connect(port, '127.0.0.1').on('error', () => {});
  await once(socket, 'connect');
  return socket;
}

/**
 * Sends `bytes` on a new loopback connection. Returns the BSON body of the OP_MSG reply, or null if
 * the server closed the connection. With `halfClose`, the client then shuts down its own side.
 * @param {number} port
 * @param {Uint8Array} bytes
 * @returns {Promise<Buffer | null>}
 */
export async function sendRawMessage(port, bytes, { halfClose = false, timeoutMs = 30_000 } = {}) {
  const socket = await connectSocket(port);
  return new Promise((resolve, reject) => {
    const reader = new MessageReader((body) => {
      resolve(body);
      socket.destroy();
    });
    socket.setTimeout(timeoutMs, () => {
      reject(new Error(`no reply and no close within ${timeoutMs} ms`));
      socket.destroy();
    });
    socket.on('data', (chunk) => reader.addChunk(chunk));
    socket.on('close', () => resolve(null));
    if (halfClose) socket.end(bytes);
    else socket.write(bytes);
  });
}

/**
 * Returns whether a result of sendRawMessage is a closed connection or an error reply.
 * @param {Buffer | null} reply
 */
export function isRefusal(reply) {
  if (reply === null) return true;
  const { ok, writeErrors } = BSON.deserialize(reply, { validation: { utf8: false } });
  return ok === 0 || writeErrors !== undefined;
}

/**
 * Opens a connection without a driver, so that a test chooses every field and each session.
 * `runCommand` resolves with the reply, or rejects if the connection closes first.
 * @param {number} port
 */
export async function openCommandConnection(port) {
  const socket = await connectSocket(port);
  /** @type {{resolve: (reply: import('mongodb').Document) => void, reject: (error: Error) => void}[]} */
  const waiters = [];
  let input = Buffer.alloc(0);
  socket.on('data', (chunk) => {
    input = Buffer.concat([input, chunk]);
    while (input.length >= 4 && input.length >= input.readInt32LE(0)) {
      const size = input.readInt32LE(0);
      waiters.shift()?.resolve(BSON.deserialize(input.subarray(21, size), { promoteLongs: false }));
      input = input.subarray(size);
    }
  });
  const rejectWaiters = () => {
    for (const { reject } of waiters.splice(0)) reject(new Error('the connection is closed'));
  };
  socket.on('close', rejectWaiters);
  return {
    socket,
    /**
     * @param {import('mongodb').Document} command
     * @returns {Promise<import('mongodb').Document>}
     */
    runCommand: (command, database = 'test') =>
      new Promise((resolve, reject) => {
        waiters.push({ resolve, reject });
        if (socket.destroyed) rejectWaiters();
        else socket.write(encodeMessage(BSON.serialize({ ...command, $db: database })));
      }),
  };
}
