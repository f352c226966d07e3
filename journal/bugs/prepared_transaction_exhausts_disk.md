# A prepare used up the followers' disks, and its commit then blocked reads

**Found by** a tester of all promises (a model).

**Symptom:** With two full followers, an acknowledged commit stayed prepared on that shard. Reads and the drop of its collection failed with 262.

**Cause:** The limit of 64 KiB on open transactions applied only if the primary's own disk was full.

**Fix:** It also applies once every quorum has a member that limits its log. A larger transaction that was prepared before the disks filled can still have to wait for space.

**Tests:** `tests/regressions/transactions/prepared_transaction_exhausts_disk.py`.
