# trust-disk exited with 0 and had no effect

**Found by** a tester of replication (a model), on real processes.

**Symptom.** The set stayed without a primary after `trust-disk` on an emptied successor, or on the intact member whose status asked
for the command.

**Cause.** The emptied member took disk epoch 1, below the one that its peer knew, and learned better only by campaigning, which a
successor with an empty log never does. On a member that was not recovering, the command returned before it recorded anything.

**Fix.** The epoch jumps with the [term](reused_term_after_recovery.md), and a vote request also carries the known epoch. An intact
member records the acceptance too. The command first queries the set, refuses a member on which it would have no effect, and waits for
the election if enough members can vote. With too few it exits with 0 and says so, because two members may need it in turn.

**Tests.** `RecoveryTest` in `src/replication/recovery_test.cc`; `trust_disk_ignored_for_successor.py` and
`trust_disk_on_intact_member_does_nothing.py` in `tests/regressions/replication`.
