# The reset of a format 1 shard recorded no loss

**Found by** a developer (a model), in one run of `tests/operations/backup_fixture.test.js` on a busy host.

**Symptom.** `reset-shard` exited with 0, and `restore --shard` then failed with "has not been reset".

**Cause, by reading.** The config primary keeps trying to claim a shard whose record has no identifier, and accepts any set that has its collections. The reset
creates those collections just before it commits. A claim in between registered the empty successor, and the reset then found nothing to replace.

**Fix.** The successor that a reset has recorded is registered only by that reset.

**Test.** `OnlyItsResetRegistersTheSuccessorOfAShardWithoutIdentifier` in `src/config/commands/collection_plans_test.cc`. The race did not repeat in four more runs.
