# A returning member overrode trust-disk

**Found by** a tester of replication (a model), on real processes.

**Symptom.** The survivor had missed two elections. After `trust-disk` and 100 new writes, the absent member returned with a higher
term and won. The two healthy members stopped, and after a restart truncated the new writes.

**Cause.** `trust-disk` left the term alone, so the history that it gave up could outrank the new one.

**Fix.** `trust-disk` first syncs a [recovery term](reused_term_after_recovery.md), and only then ends the recovery. In the other
order, a crash would leave a valid marker with the old term. The candidate jumps too if it needs that member's vote, which covers a
trusted member whose clock is behind. The operator's acceptance is not stored in the marker, because it would then cover a later
loss, or a former host's disk.

**Cost.** A jump would depose a healthy primary, so the command changes nothing while there is one.

**Tests.** `LostMajorityTest` in `src/replication/recovery_test.cc`; `tests/regressions/replication/returning_member_overrides_trust_disk.py`.
