// Finds and damages the table files of a member.
import { open, readdir, stat } from 'node:fs/promises';
import path from 'node:path';

/** @param {import('./cluster.js').NodeStatus} member */
export async function findLargestTable(member) {
  const store = path.join(member.data_directory, 'store');
  const names = await readdir(store, { recursive: true });
  const paths = names
    .filter((name) => /^engine-.*\.sst$/.test(name))
    .map((name) => path.join(store, name));
  const sizes = await Promise.all(paths.map(async (file) => (await stat(file)).size));
  const size = Math.max(...sizes);
  return { file: paths[sizes.indexOf(size)], size };
}

/**
 * Inverts the byte at `fraction` of the member's largest table file, and returns the file's path.
 * @param {import('./cluster.js').NodeStatus} member
 */
export async function invertByte(member, fraction = 0.5) {
  const { file, size } = await findLargestTable(member);
  const offset = Math.floor((size - 1) * fraction);
  const handle = await open(file, 'r+');
  const { buffer } = await handle.read(Buffer.alloc(1), 0, 1, offset);
  await handle.write(Buffer.from([~buffer[0]]), 0, 1, offset);
  await handle.close();
  return file;
}
