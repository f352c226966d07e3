# Damaged members were not repaired once both followers had halted

**Found by** the developer of the [merge](different_damage_on_every_member.md) (a model). Each member had another damaged document, and one command
updated the two that the followers could not read. All three stayed damaged, and scans failed with code 96.

**Cause.** The merge needed two peers with a snapshot of one position. A follower that halts at a patch never reaches the primary's.

**Fix.** Sources may have different positions. A halted peer offers the state that it has, and so does the merging member. The result has the newest
source's position. A key range that is unreadable there is read from an older source, and the log entries between the two positions are applied to that
range alone. That is exact, because an entry holds effects: a patch depends only on its own key, and a fragment is in the log. A halted member does not
trim its log.

If all three have halted there is no primary, and the newest source is a halted one. A member with damaged files therefore also accepts a state at its own
index, and then applies the entry that failed.

| Rejected | Why |
|---|---|
| Fetch the patch's predecessor from a peer | The member that halted first needs a version that both peers have overwritten. |
| Use the member's own files also if they pass their checksums | An entry that fails on such files may mean that their content is wrong. |

**Snapshot holds.** A merge held its peers' snapshots for 10 minutes, and a member holds at most four, so four interrupted merges blocked backups and
further merges. Two merges of one second also released each other's hold. A hold now names the merging member, replaces that member's earlier one, and
lasts four checkpoint timeouts unless it is renewed.

**Cost.** Each replayed range of up to 32 MiB reads the log between the two positions once. With 30 MB of documents, both followers' merges took under
4 s, and all three members were repaired 12 s after the first report, in one run.

**Not solved.** The config service's state machine has no replay, because it never halts at damaged files. A store that does not open is no source.

**Tests.** `RepairTest.HaltedFollowersRepairThemselvesFromADamagedPrimary`, `RepairTest.MembersThatAllHaltedRepairOneAnotherWithoutAPrimary`,
`RangeReplayTest`, two tests of `SnapshotHolderTest`, and `halted_followers_stay_damaged.py` and `halted_followers_replay_changes.py` in
`tests/regressions/storage`.
