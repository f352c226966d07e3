# A stream's stage failed on a document at the size or nesting limit

**Found by** a tester of change streams (a model).

**Symptom:** `$project` failed with code 10334 on the insert of 16 MiB, and `$set` with code 15 on 180 levels.

**Cause:** Stages applied the limits of stored documents to events, which are larger and deeper.

**Fix:** A pipeline's result has the cursor's limit, 16 KiB more. If a stage's input is already deeper than a stored document, its
result may have the 200 levels of a command.

**Tests:** `tests/regressions/streams/stream_stage_fails_on_document_at_limit.py`.
