# Deciding whether a disk may vote

## Problem

A member that returns with an old or empty disk can help elect a primary that lacks an acknowledged write. The design
names four ways out of the *recovering* state. Working through their interleavings showed five details that the rules
leave open. These were found on paper; none came from a failing run.

| Obvious implementation | What breaks | Chosen |
|---|---|---|
| The primary tracks each follower's recovery from its pulls | A delayed pull of the earlier process flips that state | A stateless request: confirm a quorum after it arrives, then return the last index |
| A member that granted a vote in a unanimous election recovers with the winner's first entry | It is wiped, a duplicate of the vote request arrives, and it grants again | Votes carry a random process identifier, and the primary offers the short cut only to that process |
| Count every grant toward a unanimous election | A wiped former primary gets repeated grants for the term that it already led | Only grants that raised the voter's term count |
| Any number of members | With five, the quorum that confirms the primary can exclude a candidate that holds the member's forgotten vote, and one term gets two primaries | At most four members. Three voters and one replacement fit. |
| Treat damage in the log specially | Damage in the last segment looks like a torn tail | No distinction: keep the intact run that continues the store, and let the marker say whether anything acknowledged is missing |

A new member cannot join as a voter. With one of three dead, a fourth voter raises the quorum to three, which needs the
newcomer, which cannot recover without a quorum that excludes it. So it joins as a learner.

## What was wrong

Followers were told the primary's commit index. The whole-cluster simulator failed 4 of its first seeds: with a slow
primary, a follower applied and served a write that a later read on the primary did not see yet. Followers are now told
the primary's *applied* index. The replica set's own random fault test had passed, because it checks writes and leases but
makes no reads.

## Evidence

`src/replication/recovery_test.cc` scripts the cases. `fault_test.cc` draws kills, power cuts, crashes inside disk
operations, pauses, one-way partitions, old and empty disks and transfers; 3,700 seeds passed, at about 0.15 s each.

## A member that returns to its former host

A marker speaks only for its host. A member that had moved, acknowledged a write and moved back found a valid marker beside its old
disk, and helped to elect a primary without that write.

| Obvious implementation | What breaks | Chosen |
|---|---|---|
| A random identifier in the data directory | A copied directory has the same one on both hosts | A number per recovery, the disk epoch, kept in the marker |
| The primary refuses an old epoch | The primary may be the member that is down | A recovery ends only when all other voters know the epoch. It needed their confirmation anyway. |
| They know it by committing the entry | A follower that is rebuilding stores no entry, so a reboot of the other one stopped all writes until the rebuild ended. My first version did that. | Heartbeats carry the epochs too, and the marker keeps them. A member that loses its marker recovers the whole log. |
| After a unanimous election, each member recovers with the first entry | A healthy voter that has not received it later votes with the old disk | Every recovery, also the winner's, waits until the trusted voters know that entry |
| The winner of a unanimous election recovers once it has synced its first entry | If it moves before another member has that entry, the next election assigns the same epoch to the new host, and the former host's vote counts. My first version did that, and seed 25025128 lost a committed entry. | The winner recovers only when a quorum holds that entry |
| Markers of the earlier release have epoch 0 | The former host's has too | They validate nothing, so the first election after the upgrade needs every member |

## Markers in a unanimous election

Three emptied members used to elect a primary at index 0, although their markers named acknowledged entries. Requiring the winner to
hold every marker's entry is too strict: a primary's last entry may have existed only on the disk that it lost, and one lost disk must not
need an operator. So the marker also records the commit index, and an election fails only if that, or the last entries of most markers, is
beyond the winner's log.
