# Streams differed for views, default collations and `$text`

**Found by:** A tester of streams (a model).

**Symptom:** `updateLookup` returned null after the `_id` "A" had been replaced by "a" under a case-insensitive default. The drop of a view had an
event. A stream with `$text` opened, and failed at its first event.

**Cause:** The look-up used the simple collation, and a view is stored as a collection.

**Fix:** A look-up that finds nothing is repeated under the default collation, and accepts only the event's shard key. Using that collation at once
would send every look-up with a string key to all shards. The drop of a view reaches only the archive, and keeps its ordinal, so resume tokens
stay valid. `$text` is refused when the stream opens.

**Tests:** `tests/regressions/streams/stream_events_differ.py` and `reports/views_and_merges_differ.py`.
