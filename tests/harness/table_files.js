// Finds and damages the table files and the value files of a member.
import { statSync } from 'node:fs';
import { open, readFile, readdir } from 'node:fs/promises';
import path from 'node:path';

/** @param {import('./cluster.js').NodeStatus} member */
export async function listTables(member) {
  const store = path.join(member.data_directory, 'store');
  const names = await readdir(store, { recursive: true });
  return names
    .filter((name) => /^engine-.*\.(sst|values)$/.test(name))
    .map((name) => path.join(store, name));
}

/**
 * @param {import('./cluster.js').NodeStatus} member
 * @param {string} suffix Limits the search to one kind of file.
 */
export async function findLargestTable(member, suffix = '') {
  const paths = (await listTables(member)).filter((file) => file.endsWith(suffix));
  // A compaction or a garbage collection may delete a file after the listing.
  const sizes = paths.map((file) => statSync(file, { throwIfNoEntry: false })?.size ?? 0);
  const size = Math.max(...sizes);
  return { file: paths[sizes.indexOf(size)], size };
}

/**
 * Inverts the byte at `fraction` of the member's largest file, and returns the file's path.
 * @param {import('./cluster.js').NodeStatus} member
 */
export async function invertByte(member, fraction = 0.5, suffix = '') {
  const { file, size } = await findLargestTable(member, suffix);
  await invertByteAt(file, Math.floor((size - 1) * fraction));
  return file;
}

/**
 * Inverts the first byte of `bytes` in each table file that holds them, and returns those files.
 * @param {import('./cluster.js').NodeStatus} member
 * @param {Buffer} bytes
 */
export async function invertStoredBytes(member, bytes) {
  const files = [];
  for (const file of await listTables(member)) {
    const offset = (await readFile(file)).indexOf(bytes);
    if (offset < 0) continue;
    await invertByteAt(file, offset);
    files.push(file);
  }
  if (files.length === 0) throw new Error(`no table file of ${member.name} holds the bytes`);
  return files;
}

/**
 * @param {string} file
 * @param {number} offset
 */
export async function invertByteAt(file, offset) {
  const handle = await open(file, 'r+');
  const { buffer } = await handle.read(Buffer.alloc(1), 0, 1, offset);
  await handle.write(Buffer.from([~buffer[0]]), 0, 1, offset);
  await handle.close();
}
