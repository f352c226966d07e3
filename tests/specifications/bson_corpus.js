// Runs the BSON corpus through a server: valid documents must come back byte for byte, and invalid
// ones must be refused. Each is the value of field "v", because a stored document needs an _id.
import assert from 'node:assert/strict';
import { BSON } from 'mongodb';
import {
  encodeInt32,
  encodeMessage,
  encodeRawDocument,
  encodeSequence,
  isRefusal,
  sendRawMessage,
} from '../harness/wire.js';

let nextId = 0;

/**
 * Returns the _id, the stored document and the reply to its insert.
 * @param {number} port
 * @param {string} hex
 */
async function insertValue(port, hex) {
  const _id = nextId++;
  const elements = Buffer.concat([
    BSON.serialize({ _id }).subarray(4, -1),
    encodeRawDocument(3, 'v', Buffer.from(hex, 'hex')).subarray(4),
  ]);
  const document = Buffer.concat([encodeInt32(4 + elements.length), elements]);
  const command = BSON.serialize({ insert: 'corpus', $db: 'specifications' });
  const message = encodeMessage(command, encodeSequence('documents', document));
  return { _id, document, reply: await sendRawMessage(port, message) };
}

/**
 * Returns the cases of one file of the corpus.
 * @param {number} port
 * @param {any} file
 * @returns {import('./run.js').Case[]}
 */
export function listCorpusCases(port, { valid = [], decodeErrors = [], parseErrors = [] }) {
  return [
    ...valid.map((/** @type {any} */ { description, canonical_bson }) => ({
      description,
      run: async () => {
        const { _id, document, reply } = await insertValue(port, canonical_bson);
        assert.ok(!isRefusal(reply), 'the insert was refused');
        const find = BSON.serialize({ find: 'corpus', filter: { _id }, $db: 'specifications' });
        const found = await sendRawMessage(port, encodeMessage(find));
        assert.ok(found?.includes(document), 'the stored document differs');
      },
    })),
    ...decodeErrors.map((/** @type {any} */ { description, bson }) => ({
      description,
      skipReason: /UTF-?8/i.test(description)
        ? 'invalid UTF-8 is stored, as in MongoDB'
        : undefined,
      run: async () => assert.ok(isRefusal((await insertValue(port, bson)).reply), 'accepted'),
    })),
    ...parseErrors.map((/** @type {any} */ { description }) => ({
      description,
      skipReason: 'text parsing, which happens only in clients',
    })),
  ];
}
