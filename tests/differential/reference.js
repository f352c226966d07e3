// The MongoDB server whose answers count as right.
import { mkdtemp, rm } from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { MongoClient } from 'mongodb';
import { reservePorts } from '../harness/ports.js';
import { getPeerProgram, startProcess } from '../harness/process.js';

/** Starts a standalone mongod: its answers do not depend on how data is divided among shards. */
export async function startReference() {
  const directory = await mkdtemp(path.join(os.tmpdir(), 'waybill-reference-'));
  const { basePort: port, release } = await reservePorts(1);
  const { child, result } = startProcess(getPeerProgram('mongodb', 'mongod'), [
    ...['--port', port, '--bind_ip', '127.0.0.1', '--nounixsocket', '--quiet'],
    ...['--dbpath', directory, '--logpath', '/dev/null', '--logappend'],
    ...['--wiredTigerCacheSizeGB', 0.5],
  ]);
  const client = new MongoClient(`mongodb://127.0.0.1:${port}/`);
  const stop = async () => {
    await client.close();
    child.kill('SIGKILL');
    await result;
    await rm(directory, { recursive: true, force: true });
    release();
  };
  return { port, client, stop };
}
