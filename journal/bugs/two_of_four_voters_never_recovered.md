# The old member and its successor never recovered after both had rebooted

**Found by** a sweep of fresh seeds (run by a model): 81009736 on commit 791e679.

**Symptom.** A replacement was interrupted at four voters, and the old member and its successor rebooted. Both held the whole log and stayed recovering. The two retained voters served alone.

**Cause.** A recovery ends once three trusted voters of the four know the new disk epoch, so each of the two waited for the other. Before the
[retained voters were a quorum](successor_died_after_promotion.md), the primary stepped down, and an election by every voter ended both recoveries.

**Options.** The retained voters alone intersect every quorum of the present list. But a later request may remove one of them, and an absent voter that never learned the epoch could
then vote with the superseded disk.

**Fix.** A recovering voter counts as a witness if its process reports the epoch, provided that the retained voters have witnessed it too. That process writes the epoch to its marker when it becomes
trusted, and a later process needs a later entry. No message changes, and three voters are not affected.

**What remains.** While one of the two is down, the other recovers only after `replace-member` has been repeated.

**Test.** `InterruptedReplacementTest.OldMemberAndSuccessorRecoverTogetherAfterAReboot`. Other fixes have changed the seed's trace, so it no longer reaches this state.
