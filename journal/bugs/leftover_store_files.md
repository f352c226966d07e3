# Leftover files blocked a start, or stayed for ever

**Found by** a tester of the storage layer (a model), by reading.

**Cause.** A failure to delete an old engine directory was an error at each start, and fatal after an install. That is likely just after a repair of a
damaged disk. Nothing deleted `staging/` if the member no longer needed its copy.

**Fix.** Such a failure is logged, and the directory's other files are deleted. A directory whose name is needed again is renamed. A member that knows
a primary deletes `staging/` once no attempt has run for a whole minute.

**Tests.** `RocksDbFaultTest.AFileThatCannotBeRemovedDoesNotPreventTheStart` and `RepairTest.FilesOfAnAbandonedCopyAreRemoved`.
