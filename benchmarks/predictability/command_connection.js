// Sends encoded commands and decodes little of the replies, so that the client is not the bottleneck.
import net from 'node:net';
import { BSON } from 'mongodb';
import { splitElements } from '../../tests/differential/connection.js';
import { encodeMessage, MessageReader } from '../../tests/harness/wire.js';

/** @typedef {import('mongodb').Document} Document */

/**
 * Returns a message for the database "other".
 * @param {Document} command
 */
export function encodeCommand(command) {
  return encodeMessage(BSON.serialize({ ...command, $db: 'other' }));
}

export class CommandConnection {
  /** @type {{resolve: (reply: Buffer) => void, reject: (error: Error) => void} | undefined} */
  #pendingCall;
  #socket;

  /** @param {{port: number, localAddress?: string}} options */
  constructor(options) {
    const reader = new MessageReader((reply) => this.#pendingCall?.resolve(reply));
    this.#socket = net.connect({ ...options, host: '127.0.0.1', noDelay: true });
    this.#socket.on('data', (chunk) => reader.addChunk(chunk));
    this.#socket.on('error', (error) => this.#pendingCall?.reject(error));
    this.#socket.on('close', () =>
      this.#pendingCall?.reject(new Error('the router closed the connection')),
    );
  }

  /**
   * Returns the reply, in which a cursor has only its `id`.
   * @param {Buffer} message
   * @returns {Promise<Document>}
   */
  async sendMessage(message) {
    this.#socket.write(message);
    /** @type {Buffer} */
    const bytes = await new Promise((resolve, reject) => (this.#pendingCall = { resolve, reject }));
    const cursor = splitElements(bytes).find(({ name }) => name === 'cursor');
    if (!cursor) return BSON.deserialize(bytes);
    const id = splitElements(cursor.payload).find(({ name }) => name === 'id');
    return { ok: 1, cursor: { id: id?.payload.readBigInt64LE() } };
  }

  /** @param {Document} command */
  runCommand(command) {
    return this.sendMessage(encodeCommand(command));
  }

  close() {
    this.#socket.destroy();
  }
}
