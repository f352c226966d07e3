# A damaged primary answered code 96 after an intact member had joined

**Found by** a sweep of fresh seeds (run by a model): 83001484 with `--emphasize empty_disk,host_move,power_loss,replace_member`.

**Symptom.** All three voters were damaged, and a successor was building an intact store from the log. A read failed with code 96, which is not retried, 130 ms before that successor served.

**Cause.** A damaged primary asks its peers once per election timeout whether they are damaged too. The answer stayed valid after the members had changed.

**Fix.** The answer holds only for the membership version that was asked. Until the next one, routers repeat the request.

**Test.** `RepairTest.PrimaryNoLongerClaimsTheLastCopyOnceALearnerIsAdded`, and that seed.
