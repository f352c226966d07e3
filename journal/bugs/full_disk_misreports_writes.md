# An exhausted disk made replies misreport writes

**Found by** a tester of the core (a model).

**Symptom:** The retry of an applied write without the shard key got a write error. A batch or `deleteMany` failed as a
whole with 14031 after another shard had applied its part.

**Cause:** The shard refuses a request before it reads the retry records. The router took that for one statement's
result in the first case, and discarded the other results in the second.

**Fix:** A refused look-up fails the command. A partly applied command without a `txnNumber` reports its counts, and
write errors for the rest. With a `txnNumber` a write error could be false: another attempt may apply the refused
statements, and a shard without space cannot log that it refused them. That command fails with 262 and `RetryableWriteError`, which
mean an unknown outcome, and its retry gets exact counts once there is space.

**Tests:** `tests/regressions/storage/keyless_retry_on_full_disk.py` and
`tests/regressions/storage/full_disk_error_after_applied_writes.py`.
