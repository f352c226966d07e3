# A restarted non-voting member proved nothing

**Found by** a tester of replication (a model).

**Symptom:** Two voters rebooted on old disks, and the set resumed without 20 inserts that the running non-voting member held. With two lost disks,
`accept-loss` gave them up instead of naming that member.

**Cause:** Both used the time of its last applied entry, and a restarted member applies nothing without a primary.

**Fix:** It [gets only committed entries](../recovery_identity.md), and its last one is the evidence. The voters and the commands wait while it reads its log, for 20 s and 30 s at most.

**Tests:** `tests/regressions/replication/restarted_copy_is_no_witness.py`, also with `--reboot`, and `accept_loss_ignores_restarted_copy.py` beside it.
