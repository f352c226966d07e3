# A causal follower read fails on an exhausted disk (open)

**Found by** a tester of replication and routing (a model).

**Symptom:** With a shard's ballast used up, a session wrote to another shard and then read an unchanged document from a
follower. The read failed with the retryable code 262. It succeeded on the primary, with `secondaryPreferred`, and
without the session.

**Cause:** A follower must know that no entry can still precede the session's time, and learns that from a committed
entry. None can be logged.

**Fix:** None. The primary could promise that time without logging it, but would forget the promise in a restart; a
later write could then precede a time that a read has covered, which is a wrong answer instead of a refusal.

**Tests:** `tests/regressions/storage/causal_follower_read_on_exhausted_disk.py`, expected to fail.
