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

**Second fix.** The first let a shard's member with a log vote after 3 s without the config service, and gave config members only their
setting. Two old disks, or an outdated setting, still elected the removed member: 0 of 100 documents. Two old disks beside a removed
member hold exactly the bytes of two rebooted members beside a current one, so no rule within the set separates the cases. A shard now waits
for the config service in both. Routers and shards already keep a request open at the config members; it now carries the list that they last
received under a primary, and a recovering config member listens for 2 s before it votes.

**Cost.** A shard whose majority has rebooted does not start while the config service is down, short of `trust-disk` on two members.
A config service whose majority has rebooted starts 2 s later.

**Why the config service cannot wait without a limit.** After a power cut of the whole cluster, no process remembers a list, and the shards
wait for the config service. That state is byte for byte the one in which a removed config member meets two old disks after every other node
has restarted, so the election must proceed in both. The shards' check of the catalog's version then refuses the removed member's catalog if
it lacks a change, as the `config` script showed before this fix, and the successor's disk is untouched. Storing the list on every shard member
would narrow this case further and was not built. A shard that an emptied config service does not list proceeds too, because
`recover-config` needs its primary.

**Tests.** `RemovedMemberTest` in `src/replication/membership_test.cc`; `tests/regressions/replication/removed_member_wins_election.py` and
`removed_member_wins_without_current_list.py`.
