// Holds the page cache of a directory's files to a limit, without privileges.
import { readdir, stat } from 'node:fs/promises';
import path from 'node:path';
import { startProcess } from '../tests/harness/process.js';

/** A file that was modified this recently is probably a log's tail, and is evicted last. */
const activeFileMs = 1000;

/**
 * Returns the files under `directory` that have pages in the page cache.
 * @param {string} directory
 */
async function listCachedFiles(directory) {
  const names = await readdir(directory, { recursive: true }).catch(() => []);
  const paths = names.map((name) => path.join(directory, name));
  // fincore reports directories and files that were just deleted as errors, and goes on.
  const flags = ['--bytes', '--noheadings', '--raw', '--output', 'RES,FILE'];
  const { stdout } = await startProcess('fincore', [...flags, ...paths]).result;
  const files = [...stdout.matchAll(/^([1-9]\d*) (.+)$/gm)].map(async ([, bytes, file]) => {
    const modifiedMs = (await stat(file).catch(() => null))?.mtimeMs ?? 0;
    return { file, bytes: Number(bytes), isActive: Date.now() - modifiedMs < activeFileMs };
  });
  return Promise.all(files);
}

/**
 * Evicts whole files in random order until half of `limitBytes` remains, if the limit is
 * exceeded. That keeps fewer useful pages than the kernel's LRU would. Dirty pages are only written
 * back. Returns the cached bytes before the eviction.
 * @param {string} directory
 * @param {number} limitBytes
 */
export async function trimPageCache(directory, limitBytes) {
  const files = await listCachedFiles(directory);
  const cachedBytes = files.reduce((sum, { bytes }) => sum + bytes, 0);
  if (cachedBytes <= limitBytes) return cachedBytes;
  const victims = files
    .map((file) => ({ ...file, rank: Number(file.isActive) + Math.random() }))
    .sort((left, right) => left.rank - right.rank);
  let remainingBytes = cachedBytes;
  for (const { file, bytes } of victims) {
    if (remainingBytes <= limitBytes / 2) break;
    await startProcess('dd', [`if=${file}`, 'iflag=nocache', 'count=0']).result;
    remainingBytes -= bytes;
  }
  return cachedBytes;
}
