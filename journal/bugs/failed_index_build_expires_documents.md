# A failed createIndexes deleted documents

**Found by:** Testers of routing and of the storage layer (models), independently.

**Symptom:** One `createIndexes` asked for a TTL index and a unique index. It failed with 11000 on one shard, and the other shard
had deleted its 1,000 old documents.

**Cause:** A shard started expiry when its own part of the build ended. The config service decides later, and may roll the build
back.

**Fix:** The build sends each TTL index with `is_expiry_suspended`. The change that lists the index clears the flag under the next
index version, and a second round sends that. The flag is part of the metadata that a member of 69cc460 stores whole, so no shard
keeps a stale one. A config primary of 69cc460 leaves the flag set; the next newer primary finds it and runs the second round, as
it does after `recover-config`.

Rejected on paper: sending the index without `expireAfterSeconds` in the first round, because an older config primary would make
that final; and asking the config service before each pass, which would stop expiry while it is down.

Cost: one more config entry and one more round to the owners per TTL index operation.

**Test:** `tests/regressions/routing/failed_index_build_expires_documents.py`, `IndexPlansTest`.
