# No loss without consent

## Problems

1. Two members that started on empty directories after a reboot elected a stale third. None of 1,000 acknowledged documents remained, and
   nothing was logged above `info`. The original disks, put back, truncated their copies too.
2. After `reset-shard --with`, former members that were cut off together with a router acknowledged 8 of 8 writes that no other router saw.

## When an election needs consent

| Rule | Outcome |
|---|---|
| Whenever a quorum lacks a committed entry | One lost disk beside a lagging member would need an operator after a power cut, although nothing can be lost. |
| Whenever a quorum is empty | Also stops a set whose restart markers prove that the third member has everything. |
| **When each member of a quorum may have acknowledged an entry that the winner lacks** | Chosen. A member may have if its marker is ahead of the winner's log, or if it has neither a marker nor a log. |

The first version of this rule failed its own simulated test. The third member was still primary when the other two returned. In the 400 ms before it noticed
its lost quorum, it sent them its log, so they were no longer empty at the election. That primary could have been deposed long before. An empty member now pulls
nothing until it has its admission, which needs a quorum.

A tester (a model) then hid a lost disk in two more ways: the second disk was lost while the first member was still catching up, which lost 514 of 600 inserts, and a corrupt
byte cut a log short, which lost 200 of 200. In both, the member had known of its loss and forgotten it. It now stores a bound: its admission entry, or the last entry beyond the
damage. A flag would have had to be cleared durably before the recovery ended. A bound needs no clearing, and also shows when the winner has everything.

Padding between two intact batches shows that earlier damage is no torn write. Damage within a log's last two batches, or without direct I/O within its last segment, looks like a torn write, and to their own set two *old* disks without markers look like a power cut. [Other evidence](commit_evidence.md) covers those.

`accept-loss` has no protocol of its own. It describes the loss, asks, checks that the description still holds, and calls `trust-disk` on the winner.

## Which entries a returning disk saves

A member cannot know which of its last entries were acknowledged, and every power cut truncates some that were not.

| Rule | Outcome |
|---|---|
| Every truncation after a recovery | False alerts after plain power cuts. |
| Truncations after an election that was marked as lossy | Misses two old disks, and a rebuild, which truncates nothing. |
| **Entries that outrank the last entry of the recovery's winner** | Chosen. It is the election's own comparison, so a member that voted never meets it. |

The follower asks the primary for that entry once, before its first pull, and only if a recovery lies between their terms. Heartbeats stay as they were.
A member that has applied such entries stops instead, because its log may no longer hold them. Before, it stopped only if the primary's log reached back far enough, and was otherwise rebuilt.

## Retiring a set

Without a clock, nothing can stop members that nobody reaches, so `reset-shard` refuses unless all but one are accounted for or the operator
vouches for them. A lease would have needed no operator, but would stop a small cluster during a config outage.

An address that now serves another set counts as retired, so the usual reset in place needs no flag. We first meant to retire a member by sending it
a membership without members, which reuses the file of a removed member. But a removed member passes its membership on to clients, and forgets it when a
primary serves without it. So retirement is a flag of its own.
