// A connection that keeps what a driver's decoding loses: numeric types and the order of fields.
import { once } from 'node:events';
import net from 'node:net';
import { BSON } from 'mongodb';
import { encodeMessage, encodeSequence } from '../harness/wire.js';

/**
 * @typedef {any} Decoded A Map for a document, an array, or for any other value a string that
 *   starts with its type, such as "int:5".
 */

const replyHeaderBytes = 21;

/** @type {Record<number, number>} The payload sizes of the types of fixed size. */
const fixedSizes = {
  1: 8,
  6: 0,
  7: 12,
  8: 1,
  9: 8,
  10: 0,
  16: 4,
  17: 8,
  18: 8,
  19: 16,
  127: 0,
  255: 0,
};

/**
 * @param {number} type
 * @param {Buffer} bytes
 * @param {number} offset
 */
function getPayloadSize(type, bytes, offset) {
  if (type in fixedSizes) return fixedSizes[type];
  if (type === 11) return bytes.indexOf(0, bytes.indexOf(0, offset) + 1) + 1 - offset;
  return bytes.readInt32LE(offset) + ({ 3: 0, 4: 0, 5: 5, 12: 16, 15: 0 }[type] ?? 4);
}

/** @param {Buffer} bytes A document or an array. */
export function splitElements(bytes) {
  const elements = [];
  for (let offset = 4; bytes[offset] !== 0;) {
    const start = bytes.indexOf(0, offset + 1) + 1;
    const end = start + getPayloadSize(bytes[offset], bytes, start);
    const name = bytes.toString('utf8', offset + 1, start - 1);
    elements.push({ type: bytes[offset], name, payload: bytes.subarray(start, end) });
    offset = end;
  }
  return elements;
}

/**
 * @param {number} type
 * @param {Buffer} payload
 * @returns {Decoded}
 */
export function decodeValue(type, payload) {
  if (type === 1)
    return `double:${Object.is(payload.readDoubleLE(), -0) ? '-0' : payload.readDoubleLE()}`;
  if (type === 2)
    return `string:${JSON.stringify(payload.toString('utf8', 4, payload.length - 1))}`;
  if (type === 9) return `date:${payload.readBigInt64LE()}`;
  if (type === 10) return 'null';
  if (type === 16) return `int:${payload.readInt32LE()}`;
  if (type === 18) return `long:${payload.readBigInt64LE()}`;
  if (type === 19) return `decimal:${new BSON.Decimal128(payload)}`;
  if (type !== 3 && type !== 4) return `type${type}:${payload.toString('hex')}`;
  const fields = new Map();
  for (const element of splitElements(payload)) {
    // A repeated name or a wrong array index must not go unnoticed.
    if (fields.has(element.name) || (type === 4 && element.name !== String(fields.size))) {
      throw new Error(`unexpected field name "${element.name}" in ${payload.toString('hex')}`);
    }
    fields.set(element.name, decodeValue(element.type, element.payload));
  }
  return type === 4 ? [...fields.values()] : fields;
}

export class Connection {
  /** @type {Buffer} */
  #input = Buffer.alloc(0);
  /** @type {{resolve: (reply: Buffer) => void, reject: (error: Error) => void} | undefined} */
  #pendingCall;

  /**
   * @param {number} port A loopback port.
   * @param {string} database
   */
  constructor(port, database) {
    this.database = database;
    this.socket = net.connect({ port, host: '127.0.0.1', noDelay: true });
    this.socket.on('error', (error) => this.#pendingCall?.reject(error));
    this.socket.on('close', () => this.#pendingCall?.reject(new Error(`port ${port} closed`)));
    this.socket.on('data', (chunk) => {
      this.#input = Buffer.concat([this.#input, chunk]);
      if (this.#input.length < 4 || this.#input.length < this.#input.readInt32LE()) return;
      this.#pendingCall?.resolve(this.#input.subarray(replyHeaderBytes));
      this.#input = Buffer.alloc(0);
    });
  }

  /**
   * Runs a command, and leaves its cursor open.
   * @param {import('mongodb').Document} command
   * @returns {Promise<Map<string, Decoded>>}
   */
  async runFirstBatch(command) {
    return decodeValue(3, await this.#sendCommand(command));
  }

  /**
   * Runs a command. The batches of a cursor are joined in the reply's field `documents`.
   * @param {import('mongodb').Document} command
   * @returns {Promise<Map<string, Decoded>>}
   */
  async runCommand(command) {
    const reply = await this.runFirstBatch(command);
    const cursor = reply.get('cursor');
    if (!cursor) return reply;
    const documents = cursor.get('firstBatch') ?? cursor.get('nextBatch');
    if (cursor.get('id') === 'long:0') return reply.set('documents', documents);
    const rest = await this.runCommand({
      getMore: BSON.Long.fromString(cursor.get('id').slice('long:'.length)),
      collection: command.collection ?? Object.values(command)[0],
      batchSize: command.batchSize,
    });
    return rest.has('documents')
      ? rest.set('documents', [...documents, ...rest.get('documents')])
      : rest;
  }

  /**
   * Returns the documents of a small collection as a BSON array, by default in the order of `_id`.
   * @param {string} name
   * @param {import('mongodb').Document} [order] Fields of the find command.
   */
  async readCollection(name, order = { sort: { _id: 1 } }) {
    const reply = await this.#sendCommand({ find: name, ...order });
    const start = reply.indexOf('firstBatch');
    if (start < 0)
      throw new Error(`cannot read ${name}: ${JSON.stringify(BSON.deserialize(reply))}`);
    const array = reply.subarray(start + 'firstBatch\0'.length);
    return array.subarray(0, array.readInt32LE());
  }

  /**
   * @param {string} name
   * @param {Buffer} array A result of readCollection().
   */
  async replaceDocuments(name, array) {
    await this.runCommand({ delete: name, deletes: [{ q: {}, limit: 0 }] });
    const documents = splitElements(array).map(({ payload }) => payload);
    await this.#sendCommand({ insert: name }, encodeSequence('documents', ...documents));
  }

  /**
   * @param {import('mongodb').Document} command
   * @param {Buffer[]} sections
   * @returns {Promise<Buffer>}
   */
  #sendCommand(command, ...sections) {
    this.socket.write(
      encodeMessage(BSON.serialize({ ...command, $db: this.database }), ...sections),
    );
    return new Promise((resolve, reject) => (this.#pendingCall = { resolve, reject }));
  }

  async close() {
    if (!this.socket.closed) await once(this.socket.end(), 'close');
  }
}
