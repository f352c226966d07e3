# A stream with a future start time missed a shard that was added before that time

**Found by** a tester of change streams (a model), on real processes.

**Symptom.** The stream returned no event of the new shard, and no error. A shard that was removed in that interval stalled it.

**Cause.** The [previous fix](stream_lost_history_before_start.md) gave a reader no cursor until the log reached its start. The router lists the shards once,
and learns of later ones from the config service's changes, so it skipped those between the listing and the start.

**Fix.** The router lists the shards at every poll until it has done so with a cursor on the config service, and releases no event before that. Only a request
that permits it gets a reply without a cursor, so routers of commit 69cc460 keep theirs.

**Cost.** One more listing for each resumed stream, and one per poll while the config service's log has not reached a stream's start.

**Test.** `tests/regressions/streams/future_stream_misses_added_shard.py`, also with `removal` and `previous-router`.
