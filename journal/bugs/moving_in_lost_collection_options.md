# The procedure for moving in dropped validators and default collations

**Found by:** A tester of clients (a model).

**Symptom:** After the manual's steps the checksums agreed, but queries missed documents and invalid ones were accepted.

**Cause:** `shardCollection` created the collection without options, and `mongorestore` applies none to one that exists.

**Fix:** The procedure first creates each collection with the source's options, and finally compares options and indexes. The copy and the replay
bypass validation, because the source may hold documents that are older than its validator.

A second tester found that the replay script could omit all writes during the copy. A stream of a busy `mongod` has no resume token until an event
has been read, and `resume_after=None` means "now". The script now reads until it has one.

**Tests:** `tests/regressions/clients/moving_in_loses_collection_options.py` and `clients/moving_in_script_loses_writes.py`, which run the
manual's own scripts.
