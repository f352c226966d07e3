# A stream resumed from before the config service's history

**Found by:** Testers of change streams and of clients (models).

**Symptom:** After `recover-config`, a resumed stream skipped a drop. In a restored cluster, a token of the former one skipped a
delete.

**Cause:** A log that starts at index 1 counted as complete for any earlier time.

**Fix:** The recovery's entry marks a loss, and the config service refuses a resume token that precedes its first entry. Both give
code 286. That left a token that is later than the start of the other cluster, so a token's `_history` field now holds the config
service's identifier, and the router refuses another. A token without that field, such as one of commit 69cc460, gets only the first check.

**Test:** `tests/regressions/streams/stream_skips_drop_after_recover_config.py`,
`tests/regressions/streams/restored_cluster_accepts_old_token.py`, `tests/regressions/streams/token_of_another_cluster.py`.
