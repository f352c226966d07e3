# `clusterAdmin` read global indexes' values through `explain`

**Found by:** A tester of the design (a model).

**Symptom:** `explain` scanned `config.globalIndex.*` on the shards, and a failing expression quoted the entries.

**Cause:** Only `open_source` treated `config` specially, and `explain` did not call it.

**Fix:** Every request to a shard passes a `Dispatcher`, to which collections of `config` now appear absent. Index look-ups and statistics opt out.

**Tests:** `tests/regressions/design/explain_reads_global_index_entries.py`.
