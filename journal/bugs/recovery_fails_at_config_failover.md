# recover-config had to be repeated with a large routing table

**Found by:** The author of `large_catalog_recovery.md` (a model).

**Symptom:** With 1,300 alternating ranges whose bounds have 15.9 kB, the first attempt failed in four of five recoveries on a busy host.

**Cause:** The table is one log entry. Storing it took more than 200 ms, so the config primary logged `primary_stalled` and handed over. The command
made one attempt, although the request is idempotent.

**Fix:** The command repeats the request after a change of primary, in up to ten attempts, and once after a timeout. With that alone, two of five recoveries still failed: after a large entry had committed, the
primary asked for a further confirmation, which its followers gave too late. That timeout is now ignored, and ten of ten recoveries succeeded, in 4 to 17 s.

**Cost and limits:** The hand-overs remain. A shard without a primary fails the command after two timeouts. If the first attempt has committed, its notices are not printed.

**Test:** `tests/regressions/operations/recovery_fails_at_config_failover.py` pauses the primary instead, because 650 moves take minutes.
