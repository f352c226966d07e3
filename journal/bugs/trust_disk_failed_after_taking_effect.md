# trust-disk exited with 1 after 30 s, although it had taken effect

**Found by:** A tester (a model), once. Random combinations of lost, old and rebooted members then showed it in 6 of 214 runs, all without the config service.

**Symptom:** The config service was down, and all three members of a shard were recovering. The first of the two necessary commands failed after 30 s.

**Cause:** With every member running, the command expected an election by all of them. A shard's recovering members wait for the config service before they
take part in one.

**Fix:** If too few members can vote at the end of the wait, the command names them and exits with 0, as it does at once when a member is down. The wait
remains, because a member's status does not say whether the config service is about to answer.

**Test:** `tests/regressions/replication/trust_disk_needs_config_service.py --all-members`.
