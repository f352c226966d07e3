# A failed look-up counted as a missing file, or aborted a member

**Found by** a tester of disk faults (a model). One failed `access()` aborted the source of a checkpoint, or a starting member.

**Cause.** RocksDB's `FileExists` asserts on most errnos, and reports EACCES as "not found", which for `CURRENT` means a new, empty database. A
checkpoint asserts on the wrong variable after a failed look-up of `archive`. Waybill's own `path_exists` returned false for every errno, so a
member could overwrite `identity` or ignore its damage marker.

**Fix.** Both report a missing file only if it is missing. `archive` is never looked up. A failed look-up of the damage marker counts as damage until a
scrub has passed.

**Tests.** `PosixFileSystemTest.AFailedLookUpIsNotAMissingPath`. `RocksDbFaultTest`: `AFailedLookUpOrReadAtTheStartLosesNothing` and
`AFailedLookUpOfTheDamageMarkerCountsAsDamage`. In `tests/regressions/disks`: `lookup_error_in_checkpoint_aborts_source.py` and
`damaged_inode_aborts_member.py`.
