# A burst of updates of a large document ended `updateLookup` streams

**Found by** a tester of change streams (a model).

**Symptom:** 64 increments of a 15 MiB document made a stream hold 960 MiB and fail with code 146.

**Cause:** The number of concurrent look-ups followed the size of the previous events.

**Fix:** The 64 concurrent look-ups accept only documents of up to 256 KiB. Those without a result are repeated two at a time,
when their events are next. Looking up each key once was rejected, because it does not bound 64 different documents. The look-up
of a large or deleted document now takes two requests.

**Tests:** `tests/regressions/streams/update_lookup_burst_ends_stream.py`.
