# A hung disk went unnoticed under scans, and on a follower

**Found by** testers of the storage layer and of replication (models). Reads by shard key failed with 262 while the primary's disk hung. Follower
reads took 2 to 20 s while one follower's disk hung.

**Cause.** Only the callers that read by key reported their wait. A follower measured its stall, but did not act on it.

**Fix.** The engine times every blocking read of a table file, except those of compactions and scrubs. After twice `election_timeout_ms` without a
completed read, a follower refuses reads. It also refuses the question for the primary that a waiting router sends, so that router repeats its
pending reads on another member. That needs no new message, and works with routers of 69cc460 by the code; it was not run with one.

**Cost.** Two clock reads per disk read.

**Tests.** In `tests/regressions`: `storage/hung_disk_under_shard_key_reads.py` and `replication/follower_with_hung_disk_keeps_reads.py`.
