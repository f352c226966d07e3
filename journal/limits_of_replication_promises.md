# Where replication cannot promise more

A review of the manual against the brief (by a model) found four statements that promised less, or contradicted one another.

## A member that is rolled back with its memory

A snapshot of a running virtual machine restores the disk and the restart marker together. Take members A, B and C:

1. A and B acknowledge a write that C lacks. A is rolled back to before it, and B crashes.
2. A is paused, B logs the write alone and crashes, and A resumes.

A and C hold the same bytes in both runs. The second is a minority crash, after which they must elect a primary, so they do in the first too and lose the write. No
rule among three members separates the runs; it takes a fourth copy, or a counter outside the machine. The brief promises crashes, pauses and cut-offs, which a rollback
of memory is not. The manual keeps the assumption, and now says to reboot such a machine, which discards its marker.

## A running majority that waits

| State | Indistinguishable from | What proceeding would do |
|---|---|---|
| One member is gone and one has rebooted | The rebooted one has an old disk, and the missing one the only copy of a write | Lose that write |
| Two members run after a power cut, or after the upgrade from commit b21c06d | The same | The same |
| Two empty members at the first start | Two lost disks, and a third with all data | Form a second, empty set |
| A shard's majority has rebooted, and the config service is down | [Two old disks beside a removed member](bugs/removed_member_was_elected.md) | Elect the removed member |

Each has a majority with a fault, and the brief prefers a refusal to a guess. `trust-disk` lets an operator supply what the members cannot know. A single reboot delays nothing.

## A rebuild that does not end

A rebuild pulls entries into its own second log while it copies, so the source's window matters only if those pulls fall behind. The source then keeps up to its store's size,
or 1 GiB, beyond the window. A follower that stays slower than the writes cannot catch up under any retention, and keeping more would fill the primary's disk and stop
the shard for one slow follower. It starts again from a newer checkpoint, and reuses the chunks that it has. The changelog said that a rebuild always ends, and the
settings called `log_window_bytes` a maximum; both now state the rule.

## Options that weaken the promises

A `marker_directory` that is not on tmpfs or ramfs is refused at the start (`tests/operations/command_line.test.js` covers `--check`), so no setting weakens them. `trust-disk` changes nothing while
its set has a primary, and `reset-shard` refuses such a shard. Both exist for a lost majority, in which the only alternative is never to serve again. The manual now says
"no setting or request option", and lists both commands among its assumptions.
