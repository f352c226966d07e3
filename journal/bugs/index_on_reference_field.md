# An index on `owner.$id` was refused

**Found by** a tester of clients and queries (a model).

**Symptom:** `createIndexes` failed with code 67. MongoDB indexes the fields of a DBRef.

**Cause:** No component of an index's path could start with `$`.

**Fix:** `$ref`, `$id` and `$db` are accepted after the first component. A member of 69cc460 could not apply a log entry with such an index, so
the config primary first checks the protocol version of every member, and refuses while one is old or silent. A router of 69cc460 is not checked;
its index commands fail on that collection.

**Tests:** `tests/regressions/clients/command_differences.py index_on_reference_field`, `tests/regressions/upgrade/mixed_index_scans.py`.
