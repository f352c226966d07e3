# A backup with given-up writes was rolled forward

**Found by** a developer (a model), by reading, and then reproduced on real processes.

**Symptom.** The archiver was stopped while a shard acknowledged a write and a backup was taken. The shard lost two disks, and the write with them.
The roll-forward of that backup exited with 0, and held the given-up document beside the later ones.

**Cause.** The archiver continued from a position that had survived, so the archive had no gap. A backup named only a time, not a history.

**Fix.** An archive's frame lists the recoveries that its set passed, each with the times of the last surviving entry and the next. A manifest holds
the time of each set's last entry. A roll-forward fails if that time, or that of a change that it has applied, lies between the two.

The backup's own time alone would do for a backup of the cluster, and stands in for older manifests. The result of a roll-forward may have any time,
also one within a harmless power cut, and would then be refused. An archiver of commit 69cc460 records no recoveries.

**Test.** `tests/regressions/streams/roll_forward_of_given_up_backup.py`, which also requires that an earlier backup still rolls forward.
