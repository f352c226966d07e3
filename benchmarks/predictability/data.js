// The documents of collections other than the main job's.
import { randomBytes } from 'node:crypto';

/**
 * Returns random text, which compresses by only a quarter.
 * @param {number} byteCount
 */
export function makeText(byteCount) {
  return randomBytes(Math.ceil(0.75 * byteCount))
    .toString('base64')
    .slice(0, byteCount);
}

/**
 * @param {import('mongodb').Collection<any>} collection
 * @param {number} count
 * @param {(index: number) => import('mongodb').Document} makeDocument
 */
export async function insertDocuments(collection, count, makeDocument) {
  for (let first = 0; first < count; first += 10_000) {
    const length = Math.min(10_000, count - first);
    await collection.insertMany(
      Array.from({ length }, (_, offset) => makeDocument(first + offset)),
      { ordered: false },
    );
  }
}
