# Events reported the `$set` of a subdocument as dotted paths

**Found by** a tester who followed earlier leads (a model).

**Symptom:** A `$match` on `updatedFields.address` dropped the event of `{$set: {address: {...}}}`.

**Cause:** The description came only from a comparison of the two versions.

**Fix:** The update reports the offsets of the containers that it assigns, and the comparison does not descend into them. The
log's format is unchanged. A patch now holds all of such a value, and not only its changed parts; that cost was not measured.

**Tests:** `tests/regressions/leads/unlisted_reply_differences.py subdocument`, `src/query/update_test.cc`.
