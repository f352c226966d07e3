# The upgrade left a key at a range's bound unconverted

**Found by:** A tester of the known issues (a model).

**Symptom:** With a bound at 0.1, the document with the `_id` 0.1000000000000000055511151231257827 was not found after the upgrade
from b21c06d, and that `_id` could be inserted again.

**Cause:** Its new key lies in another shard's range, so the conversion kept the former key and only logged `key_not_converted`.

**Fix:** The shard sends the document to the owner of the new key, and then removes it. Only a bound with a double that needs more
than 34 digits can be crossed, so only a shard with such a bound keeps the collection fenced until every owner has sent its
documents.

Cost: such a collection needs the config service and all its shards once, at the upgrade. Not covered: a document that 69cc460 has
already left under its former key.

A backup whose cut fell between the adoption and the removal held the document twice (4,001 of 4,000). A backup now repeats its cut
while any shard has an unconverted collection. `tests/regressions/upgrade/backup_during_key_move_duplicates.py` shows it.

**Test:** `tests/regressions/known/upgrade_leaves_key_unconverted.py`.
