# The shard key cache exceeded a member's memory bound

**Found by** a tester of the storage layer (a model). With 50,000 shard keys of 12 KB, a primary took 594 MiB against a bound of 322.

**Cause.** The cache limited its slots, and not the size of their keys.

**Fix.** Its keys take at most 64 bytes per slot, 8 MiB in all. An insertion evicts other slots in turn until they fit.

**Cost.** With longer keys, fewer of them are cached.

**Test.** `tests/regressions/storage/shard_key_cache_exceeds_memory_bound.py`.
