# replace-member shrank a set

**Found by** a tester of replication and one of operations (models), on real processes.

**Symptom.** With a voter as the successor, the command removed a member and exited with 0. Twice left one copy, and `cluster status`
showed no problem.

**Cause.** A voting successor was taken for an interrupted replacement, and one voter was a valid set.

**Fix.** `check_member_change` computes the final number of voters before each step. The command runs it too, because a primary of
69cc460 does not. An interrupted replacement has four voters, so it still finishes. A name that was never a member is refused.
`cluster status` reports other than three voters, and `replace-member SET` adds one to a set that has already shrunk.

**Cost.** A set that was deliberately started with fewer than three members is reported as critical.

**Tests.** `MembershipTest` and `SmallSetTest` in `src/replication/membership_test.cc`;
`tests/regressions/replication/replace_member_shrinks_set.py`.
