# `$merge` matched `_id` under the pipeline's collation

**Found by:** A tester of the query features (a model).

**Symptom:** With a case-insensitive source and a simple target, the result `"xK7"` was dropped or added to the document `"Xk7"`.

**Cause:** Every update had the pipeline's collation, although only a unique index in `on` is checked to have it.

**Fix:** The function that checks `on` returns the collation under which its fields are unique. For `_id` and the shard key the updates have
none, so the target's default applies, also to a pipeline in `whenMatched`.

A sharded target with a default collation matches the strings of its shard key under that collation too. Comparing them by bytes was
rejected: the result would then be inserted beside a document whose `_id` and key are equal for every query of that collection.

**Tests:** `tests/regressions/reports/merge_matches_with_pipeline_collation.py` and `reports/views_and_merges_differ.py`.
