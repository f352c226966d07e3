# A hand-over repeated a failing successor

**Found by** a tester of replication (a model), with firewall rules on real processes.

**Symptom.** A primary that neither the router nor one follower could reach offered its role to that follower at every attempt.

**Cause.** The progress rule chose the lowest stall. A follower that cannot pull syncs nothing and so has the lowest, and a failure
was not remembered.

**Fix.** Followers are ranked first by whether their stream is silent, then by their last failed hand-over, and only then by stall.

**Tests.** `LivenessTest` in `src/replication/control/liveness_test.cc`;
`tests/regressions/replication/hand_over_repeats_failing_successor.py`.
