# Three members with three different damaged blocks were never repaired

**Found by** a tester of the documented issues (a model). Every block had two intact copies, yet all members stayed damaged and scans failed with 96.

**Cause.** A repair copied table files, so it needed a peer whose files were all intact. Members' files differ, so blocks cannot be exchanged.

**Fix.** Without an undamaged peer, a follower has its peers hold a snapshot of one hybrid time, as a backup does. It scans one of them, changes to
the other at each failure, writes the keys to a new engine and installs that like a checkpoint. A scan's reply now ends before damage and names its
position. The other members then copy the repaired one.

Patching only the damaged key ranges would transfer less. But the member's own state is at another index than its peers', and may not open at all.

**Measured.** With 95 MB of documents and an index under updates, the merge took 6 and 7 s in two runs, and all three members were repaired 17 s after the
first report. `compare-members` then agreed.

**Remainder.** The two peers had to reach the snapshot's time, which [halted followers](halted_followers_stay_damaged.md) cannot. A peer of 69cc460
cannot be a source.

**Tests.** `RepairTest.MembersWithDifferentDamageRepairOneAnother`, `RepairTest.StoreThatDoesNotOpenIsMergedFromDamagedPeers` and
`tests/regressions/known/three_different_blocks_stay_damaged.py`.
