# An applied write failed because of its reply's size

**Found by** a tester of the known issues (a model).

**Symptom:** 1,200 upserts with `_id`s of 15,000 bytes were stored, and the command failed with 10334 and no count.

**Cause:** The reply's size was checked after the write.

**Fix:** A write's reply may take a whole message of 48 MB. An upsert is refused once the earlier statements' `_id`s
exceed 36 MB, which depends only on recorded results, so a retry agrees. Refusing by the worst case beforehand would
have refused batches that mostly match existing documents. A round counts an unknown `_id` as the statement's size
plus 32 KiB, and at most, or for a pipeline, as 128 KiB. An earlier estimate of 32 KiB let `_id`s of 15,000 nulls reach 37.9 MB.

**Tests:** `tests/regressions/known/oversized_reply_fails_applied_write.py`; `tests/faults/reply_size.test.js`, whose
case expected the bug and was replaced.
