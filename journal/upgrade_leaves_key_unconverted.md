# The upgrade left a key at a range's bound unconverted

**Found by:** A tester of the known issues (a model).

**Symptom:** With a bound at 0.1, the document with the `_id` 0.1000000000000000055511151231257827 was not found after the upgrade
from b21c06d, and that `_id` could be inserted again.

**Cause:** Its new key lies in another shard's range, so the conversion kept the former key and only logged `key_not_converted`.

**Fix:** The shard sends the document to the owner of the new key, and then removes it. Only a bound with a double that needs more
than 34 digits can be crossed, so only a shard with such a bound keeps the collection fenced until every owner has sent its
documents.

Cost: such a collection needs the config service and all its shards once, at the upgrade. Not covered: a document that 69cc460 has
already left under its former key, and a backup whose cut falls between the adoption and the removal, which holds the document
twice.

**Test:** `tests/regressions/known/upgrade_leaves_key_unconverted.py`.
