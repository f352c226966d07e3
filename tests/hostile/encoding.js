// A BSON encoder for what the driver's refuses: invalid UTF-8, deprecated types, repeated names.
import { BSON } from 'mongodb';

/** A value with the BSON type number `type`, whose payload is already encoded. */
export class RawValue {
  /**
   * @param {number} type
   * @param {Buffer} payload
   */
  constructor(type, payload) {
    this.type = type;
    this.payload = payload;
  }
}

/** A document whose field names may repeat. */
export class FieldList {
  /** @param {[string, any][]} entries */
  constructor(entries) {
    this.entries = entries;
  }
}

/** The lone surrogates U+DC80 to U+DCFF stand for the bytes 0x80 to 0xFF, as in PEP 383. */
const escapedByte = /([\udc80-\udcff])/u;

/** @param {any} value */
export function isContainer(value) {
  return Array.isArray(value) || (value && Object.getPrototypeOf(value) === Object.prototype);
}

/** Raised for a document that no message can hold. */
export class DocumentTooLargeError extends Error {}

const buffer = Buffer.allocUnsafe(47_000_000);
let offset = 0;

/**
 * Returns the offset of the next `byteCount` bytes.
 * @param {number} byteCount
 */
function allocateBytes(byteCount) {
  if (offset + byteCount > buffer.length) throw new DocumentTooLargeError();
  return (offset += byteCount) - byteCount;
}

/** @param {string} text */
function writeTerminatedText(text) {
  for (const [index, part] of (text.isWellFormed() ? [text] : text.split(escapedByte)).entries()) {
    if (index % 2) buffer[allocateBytes(1)] = part.charCodeAt(0) & 0xff;
    else buffer.write(part, allocateBytes(Buffer.byteLength(part)));
  }
  buffer[allocateBytes(1)] = 0;
}

/**
 * Returns the BSON type number.
 * @param {any} value
 * @returns {number}
 */
function writeValue(value) {
  const start = offset;
  if (value instanceof RawValue) {
    value.payload.copy(buffer, allocateBytes(value.payload.length));
    return value.type;
  }
  if (typeof value === 'string') {
    allocateBytes(4);
    writeTerminatedText(value);
    buffer.writeInt32LE(offset - start - 4, start);
    return 2;
  }
  if (typeof value === 'number' && Object.is(value, value | 0)) {
    buffer.writeInt32LE(value, allocateBytes(4));
    return 16;
  }
  if (value instanceof BSON.BSONRegExp) {
    [value.pattern, value.options].forEach(writeTerminatedText);
    return 11;
  }
  if (!isContainer(value) && !(value instanceof FieldList)) {
    const bytes = Buffer.from(BSON.serialize({ '': value }));
    return writeValue(new RawValue(bytes[4], bytes.subarray(6, -1)));
  }
  allocateBytes(4);
  for (const [name, element] of listEntries(value)) {
    if (element === undefined) continue;
    const typeOffset = allocateBytes(1);
    writeTerminatedText(String(name).replaceAll('\0', ''));
    buffer[typeOffset] = writeValue(element);
  }
  buffer[allocateBytes(1)] = 0;
  buffer.writeInt32LE(offset - start, start);
  return Array.isArray(value) ? 4 : 3;
}

/**
 * @param {object} container
 * @returns {Iterable<[string | number, any]>}
 */
function listEntries(container) {
  if (container instanceof FieldList) return container.entries;
  return Array.isArray(container) ? container.entries() : Object.entries(container);
}

/**
 * Returns the payload of a BSON element. Omits fields whose value is undefined.
 * @param {any} value
 */
export function encodeValue(value) {
  offset = 0;
  writeValue(value);
  return Buffer.from(buffer.subarray(0, offset));
}

/**
 * Returns a short description of `value` for a finding.
 * @param {any} value
 * @returns {string}
 */
export function describeValue(value, depth = 0) {
  if (typeof value === 'string') {
    if (value.length <= 200) return JSON.stringify(value);
    return `${JSON.stringify(value.slice(0, 40))}...(${Buffer.byteLength(value)} bytes)`;
  }
  if (value instanceof RawValue) {
    return `type${value.type}(${value.payload.toString('hex', 0, 32)}, ${value.payload.length} bytes)`;
  }
  if (value instanceof BSON.BSONRegExp) return `regex(${describeValue(value.pattern)})`;
  if (!isContainer(value) && !(value instanceof FieldList)) {
    return String(value?.inspect?.() ?? value?.toJSON?.() ?? value).slice(0, 80);
  }
  if (depth > 10) return '...';
  const parts = [];
  for (const [name, element] of listEntries(value)) {
    if (parts.length === 10) {
      parts.push(`...(${value.length ?? [...listEntries(value)].length} in all)`);
      break;
    }
    const prefix = Array.isArray(value) ? '' : `${describeValue(name)}: `;
    if (element !== undefined) parts.push(prefix + describeValue(element, depth + 1));
  }
  return Array.isArray(value) ? `[${parts.join(', ')}]` : `{${parts.join(', ')}}`;
}
