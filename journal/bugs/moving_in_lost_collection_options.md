# The procedure for moving in dropped validators and default collations

**Found by:** A tester of clients (a model).

**Symptom:** After the manual's steps the checksums agreed, but queries missed documents and invalid ones were accepted.

**Cause:** `shardCollection` created the collection without options, and `mongorestore` applies none to one that exists.

**Fix:** The procedure first creates each collection with the source's options, and finally compares options and indexes. The copy and the replay
bypass validation, because the source may hold documents that are older than its validator.

**Test:** `tests/regressions/clients/moving_in_loses_collection_options.py`, which now runs the script of the manual itself.
