# A seed exceeded its CPU limit in the simulated storage engine

**Found by** a sweep of 2,500 seeds. Seed 71001741 of commit a4d1cbc did not end within 120 CPU-seconds.

**Cause.** It is no livelock. The seed drops collections for 30 s while half of all commands use a new session. Each incarnation inherits its
predecessor's session marks, and a shard keeps a dropped one's until they expire, so each member ends with about 80,000 keys. With a cache of 16 KiB it also
makes about 10,000 write-backs. For each, the simulator's engine copied a `std::map` of all keys, encoded it key by key, and parsed the result again.

**Fix.** The engine keeps its index encoded, and copies each run of unchanged entries as one block. The simulated disk moves a new file's bytes at its
sync. The files' bytes and the order of file operations are unchanged: six other seeds kept their trace hashes.

| Engine | CPU-seconds of that seed, on a busy machine |
|---|---|
| Before | Stopped after 200 |
| Runs copied as blocks | 122 |
| That, without reading the old index, and with the move at the sync | 61 and 83, in two runs |

The seed has no violation. A write-back still rewrites the whole file. Appending would end that, but would change what every seed does.

**Test.** `waybill simulate --seed 71001741` on that commit with this change. `StoreTest` compares the engine with a model.
