# `recover-config` failed on a very large catalog

**Found by:** Reading the fix `large_catalog_breaks_listing.md` (a model).

**Symptom:** With 34 collections of 63 indexes of 65 kB, the command failed with "internal message of 139449692 bytes exceeds the
limit", so the cluster could not be recovered.

**Cause:** A shard sent its whole catalog in one reply, which holds 128 MiB. By reading, a smaller catalog failed too, and only after
the shards had been taken over: the result was one log entry, which holds 96 MiB, and it had each index twice. `reset-shard`,
`addShard` and a shard's repair asked for the same reply.

**Fix:** The config primary reads pages of 4 MiB, and the other callers read one collection. It plans on a background thread. A result
above 4 MiB is logged in several entries under a `staging_id`. Those collections are stored, but kept outside `Catalog::collections`
until the last entry adds the shards. `addShard` is refused meanwhile, and a repeated command first removes them, because it may
number the shards differently.

**Cost and limits:** The primary holds several copies of the catalog in memory. A shard of commit 69cc460 still sends one reply. A
config member of that commit applies the same entries, but does not hide the collections of an interrupted attempt. A shard that
stops answering now fails the command after 11 s instead of 1 s.

One map is still one entry. On six CPUs of a busy host, with maps of 17 to about 22 MB, the first attempt failed in three of four recoveries, because the
config primary stalled or was replaced. Where the command was repeated, the second or third attempt succeeded, and all four catalogs then served every document.
Maps that together exceed 96 MiB were not tried, nor were these maps before the fix.

**Test:** `tests/regressions/limits/large_catalog_recovery.py`, and `ChunkedRecoveryScenario` for an interruption and for a move
between pages.
