# A new stream returned writes from before it was opened

**Found by** a tester of the core (a model), on real processes.

**Symptom.** A shard's primary was paused, and its successor acknowledged a delete. A stream that was opened afterwards through another router returned that delete.

**Cause.** A stream without a start position starts at the latest applied time of the primaries. A deposed primary reported its own without asking a quorum.

**Fix.** A primary confirms its role before it reports that time. Later requests need no confirmation, because a closed time binds every successor.

**Cost.** One quorum round trip per replica set when such a stream opens, and a second for the config service. Not benchmarked.

**Test.** `tests/regressions/streams/stream_starts_at_deposed_primary_time.py`.
