# A new stream of a busy collection had no resume token

**Found by:** A tester of clients (a model).

**Symptom:** Beside four writers, `watch().resume_token` was None in 99 of 100 opens. A consumer that saved it, copied the collection and resumed
started at the current time, and omitted the writes during its copy.

**Cause:** The reply to `aggregate` held the events that had arrived while the stream opened. Drivers expose `postBatchResumeToken` at once only after an empty batch.

**Fix:** The first batch is empty unless the client has passed a token. A `mongos` always returns an empty one.

**Cost:** A stream that starts at a time gets its first events one round trip later.

**Test:** `tests/regressions/clients/new_stream_lacks_resume_token.py`, in which every second stream now starts at a time.
