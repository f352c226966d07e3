# A rebuild waited two minutes for a frozen source

**Found by** a tester of replication (a model). The primary was paused while a follower rebuilt from it. The new primary needed that follower's
acknowledgement, so the shard stopped for 128 s.

**Cause.** A copy gave up only after 120 s without a chunk, which is meant for a source with a slow disk.

**Fix.** It also gives up when the source is not the current primary and has answered nothing, not even an update, for 3 s.

**Cost.** A copy from a follower starts again after such a silence. It keeps the chunks that it has.

**Test.** `tests/regressions/replication/rebuild_waits_for_paused_source.py`.
