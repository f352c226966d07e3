# A dead shard blocked a write to the keys of two others

**Found by:** A tester of the clients (a model).

**Symptom:** `updateOne({_id: {$in: [0, 1]}})` failed with code 262 while the owner of `_id` 2 was down.

**Cause:** The look-up asked every owner of the collection, to find an earlier attempt's record and to void lower attempts.

**Fix:** It asks the owners of the filter's keys. That suffices:

- Those keys depend only on the filter and the shard key, so every attempt of every router has the same ones.
- An attempt records its result under one of them: the document's key, or the first key for "no match". The path for a single shard records it
  under their hull. A record moves with its key, and one that predates the shard key moves with every range, as a write by key also requires.
- A lower attempt can write only to one of those keys. Each owner has logged the higher attempt, which moves with every later range.
- An attempt asks the owners of all those keys, also where it keeps an earlier attempt's search of some.

For the same reasons a look-up waits only for a fence on those keys, unless it keeps an earlier search and so does not name them all.
An upsert that is refused for lack of the shard key still asks every owner: it may have inserted any key before the collection was sharded.

**Cost:** A delayed attempt that never applied is no longer refused because the session has since written to another shard. That holds for a write by key too.

**Test:** `tests/regressions/clients/dead_shard_blocks_unrelated_write.py`.
