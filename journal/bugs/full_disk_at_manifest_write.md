# A full disk at a MANIFEST write, or an exceeded quota, stopped a member

**Found by** a tester of the storage layer (a model). After ENOSPC on RocksDB's MANIFEST, a later write-back aborted on `number > 0`. EDQUOT on a
table file was a fatal error.

**Cause.** The engine called `DB::Resume`, which in 7.8.3 clears the error but not `is_db_stopped_`. RocksDB classifies only ENOSPC as a full disk.

**Fix.** The listener clears a MANIFEST error that is a lack of space before RocksDB records it. The record is incomplete then, and RocksDB starts
a new MANIFEST by itself. `convert_status` recognizes EDQUOT.

Reading that code showed two ways to lose a store at the next start:

- After a failed sync the record may be durable, but the failed ingestion deleted the file that it names. Now nothing is deleted after such a
  failure, and the member stops.
- After a failed switch to a new MANIFEST, RocksDB deleted the one that `CURRENT` still names. The file system now refuses that.

**Tests.** `RocksDbFaultTest`: `AWriteSucceedsOnlyIfItsKeysAreReadable`, `TheEngineReopensAfterAFailedSync` and
`AFailedSwitchToANewManifestKeepsTheCurrentOne`. In `tests/regressions/storage`: `full_disk_at_manifest_write_aborts.py` and
`exceeded_quota_stops_member.py`.
