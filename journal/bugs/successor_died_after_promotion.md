# A set stopped when a successor died after its promotion

**Found by** a tester of operations (a model), on real processes.

**Symptom.** A dead member was being replaced, and its successor died between its promotion and the removal. Two of the three original members ran,
and no write succeeded.

**Cause.** Two of four voters are no majority.

**Options.** Exchanging the two members in one entry is unsafe, because the majorities of the two lists need not intersect.

**Fix.** The promotion names the two voters that stay. They are a majority of the old list and of the new one, so they count as a quorum for votes,
commits and read confirmations. This is Raft's joint consensus. Any three of the four remain a quorum, which is what members of commit 69cc460
count. Recoveries still need every other voter.

Removing one of those two instead would leave a quorum that excludes both, so such a request first commits an entry without the names. A primary of
69cc460 copies the names without knowing that rule. They are therefore valid only in an entry of the term that they state.

**Tests.** `tests/regressions/replication/successor_dies_after_promotion.py`; `InterruptedReplacementTest` in `src/replication/membership_test.cc`, whose
`RemovalThatWouldLeaveNoQuorumWaits` also reaches the check that a quorum of the next list is healthy.
