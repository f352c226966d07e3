# After a restart, a write got a time that a causal read had covered

**Found by** a tester of the core (a model), on real processes.

**Symptom.** A consumer read a primary with `afterClusterTime`. The shard's members restarted within the same second, and the next insert got an earlier time. It was
neither in the copy nor in a stream from that time.

**Cause.** The read's confirmation [carries its time to a quorum](copy_then_stream_loses_writes.md), but only into memory.

**Options.** Logging the time would make reads wait for a commit, and for space on a full disk. Starting at the next wall-clock second would put cluster time ahead
of the wall clock, and fail if the router's clock leads. I built neither.

**Fix.** The restart marker gets a second record with an upper bound of the hybrid clock, 32,768 ticks ahead. A member writes it in the step that precedes its
confirmation, and continues from it if the marker validates its disk. Commit 69cc460 ignores the record.

**Cost.** One write to tmpfs per member whenever its clock passes the bound, which is about once a second. Not benchmarked.

**What remained.** A reboot loses the marker. A read now logs its time, or [stores it in the vote files](full_disk_reuses_time_of_causal_read.md).

**Tests.** `src/replication/closed_time_test.cc`; `tests/regressions/streams/restart_reuses_time_of_causal_read.py`, which shows the bug only in some runs.
