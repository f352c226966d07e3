# A damaged winner blocks its set's recovery from a power cut (open)

**Found by** simulator seed 94023064, and traced by a developer (a model).

**Symptom:** After a power cut of all config members, one won the election by every voter and crashed 1 ms later. Its
store was then corrupt and did not open. The set had no primary for the rest of the run. No write was lost.

**Cause:** By reading: the other two knew of the new history but had not stored its first entry, and such a member
refuses to be the source of a repair (`serve_checkpoint`), because its state may have been given up. A member whose
store does not open joins no election before its repair, and an election needs all three.

**Fix:** None was attempted. On real processes, a reboot with one store that does not open recovered in both runs, since
it lacks the crash in that interval.

**Tests:** `tests/regressions/storage/damaged_winner_blocks_recovery.py`, expected to fail.
