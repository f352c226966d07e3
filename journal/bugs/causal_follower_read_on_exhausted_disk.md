# A causal follower read failed on an exhausted disk

**Found by** a tester of replication and routing (a model).

**Symptom:** With a shard's ballast used up, a session wrote to another shard and then read an unchanged document from a
follower. The read failed with the retryable code 262. It succeeded on the primary, with `secondaryPreferred`, and
without the session.

**Cause:** A follower must know that no entry can still precede the session's time, and learns that from a committed
entry. None can be logged.

**Fix:** While no quorum has space for an entry, the primary only advances its clock and confirms its role, which carries that time to the restart markers of a
quorum. The follower then waits for the primary's last entry. A causal read on the primary has the same protection. It had first been rejected for fear that a
restart would forget the time, which the markers prevent; only a reboot of a majority with earlier wall clocks can.

**Tests:** `tests/regressions/storage/causal_follower_read_on_exhausted_disk.py` and `SpaceAdmissionTest.ACausalFollowerReadNeedsNoEntry`.
