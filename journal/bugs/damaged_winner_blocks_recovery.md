# A damaged winner blocked its set's recovery from a power cut

**Found by** simulator seed 94023064, and traced by a developer (a model).

**Symptom:** After a power cut of all config members, one won the election by every voter and crashed 1 ms later. Its
store was then corrupt and did not open. The set had no primary for the rest of the run. No write was lost.

**Cause:** The other two knew of the new history but had not stored its first entry, and such a member
refuses to be the source of a repair (`serve_checkpoint`), because its state may have been given up. A member whose
store does not open joins no election before its repair, and an election needs all three.

**Fix:** Such a member now serves a peer that has not started, and marks its checkpoint. The peer installs it only if its own log holds the checkpoint's entry, which
proves that both have one history. Ending the refusal when the primary falls silent would have been one line, but would let a damaged member replace its log with a history that
was given up.

**Tests:** `RepairTest.WinnerOfARecoveryIsRepairedByPeersThatLackItsFirstEntry` scripts the interleaving, which a seed keeps only until the code changes.
