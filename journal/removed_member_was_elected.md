# A removed member was elected

**Found by** a tester of replication (a model), on real processes.

**Symptom.** A replaced member's host returned. Two members restarted with empty disks before the successor did, and elected the
removed member. Routers served its 1 document in place of 101.

**Cause.** A removed member's log lists it for ever, and an empty voter granted any candidate.

**Options.** A tombstone alone fails if the removed member starts just before the disks are lost, as it does in the script. A
membership version in the handshake protects only routers that know the new version; the others would get acknowledgements from the
wrong history. So the election itself must not happen, which needs a source outside the three disks.

**Fix.** A vote request carries the candidate's membership. A voter that knows a newer committed one refuses and sends it, and the
candidate uses it for elections until its log has it. A removed member stores it. A shard's recovering member gets that knowledge
from the config service. The config service's own members have `config_members`, which operators update after a replacement;
`ReplicaSet.removed_names` tells which of two lists is the newer.

**Cost.** A shard's member with an empty disk does not vote while the config service is down, short of `trust-disk`. One with a log
waits about 3 s for it, so that a shard can still start by itself after a power cut.

**Not covered.** A removed member that no peer has ever answered can still win if both other voters have disks from before the
replacement and, for a shard, the config service does not answer in those 3 s. In the config service it can also win with two empty
voters whose `config_members` was never updated.

**Tests.** `RemovedMemberTest` in `src/replication/membership_test.cc`; `tests/regressions/replication/removed_member_wins_election.py`.
