# Requests did not notice that a view had replaced their collection

**Found by:** A tester of routing (a model).

**Symptom:** A snapshot read a collection, and after its drop the documents of a view of that name. A transaction's `updateMany` got the
internal code 169. The retry of an applied insert got 166, which means "not applied".

**Cause:** A view's definition was read outside the snapshot's checks, and a write refused a view before it looked for earlier attempts.

**Fix:** A snapshot first checks the view at its shard, as it does a collection. Only if the view is newer than the snapshot does it ask all
shards whether the name has been dropped since, so other views do not depend on them. A transaction's search starts again after 169. A write
that is in doubt, or whose session has a mark under that name, fails with 175.

**Cost:** One more call for each view that a snapshot reads.

**Tests:** `tests/regressions/routing/view_replaces_collection.py` and `reports/views_and_merges_differ.py`.
