# replace-member accepted a foreign successor, and had no way on after a dead one

**Found by** a tester of operations and one who followed up the leads of others (models), on real processes.

**Symptom.** Another shard's member became a learner for ever, and `cluster status` then listed that shard twice and hid this one.
After a successor died while it copied, every further command failed with "would have 5 members" or left four voters.

**Cause.** Nothing compared a member's reported set with the expected one, and no request removed another request's learner.

**Fix.** A status reply from another member or set counts as an error, and the command compares the set identifiers before it changes
anything. A replacement first removes a learner that answers no heartbeat for two election timeouts. One that answers is kept,
because two concurrent commands would otherwise remove each other's successors in turn.

**Tests.** `MembershipTest` in `src/replication/membership_test.cc`; `operations/replace_member_foreign_successor.py` and
`leads/dead_successor_blocks_replace_member.py` in `tests/regressions`.
