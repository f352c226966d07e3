# A value file that the primary had lost blocked every rebuild

**Found by** a tester of storage (a model).

**Symptom:** 331 rebuilds failed in 75 s with `NotFound: link`, and the intact follower was never asked. Each left a directory in `store/checkpoints`. Even one failed `link()` kept
the space of a dropped collection until the next restart.

**Cause:** An open file stays readable without its name, so only the daily scrub would have found the loss. The follower changed its source only after `corruption`.
`create_checkpoint` left its directory on every failing path.

**Fix:** A checkpoint that fails for a missing or damaged file starts a scrub, which marks the source as damaged. A follower also changes its source after an I/O error. A failed checkpoint
is removed. A scrub after any failure was rejected, because the next checkpoint waits for it, which takes hours on a large store.

**Tests:** `tests/regressions/storage/missing_value_file_blocks_rebuild.py` and `failed_checkpoint_keeps_disk_space.py`.
