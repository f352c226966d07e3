# Evidence of a loss from outside the disks

## Problem

Two cases let a set resume without acknowledged writes and without a question. Both were known from reading the code, and then shown on real processes.

| Case | Lost |
|---|---|
| All members reboot, two on copies of their disks, and the third had been down | 20 of 20 inserts |
| One member reboots empty, one with a corrupt byte in its last batch, and the third had been down | 1 of 1 |

We had called both undecidable, because the three disks are those of a plain power cut. That is true of the disks only. The router that acknowledged the writes
was still running in the first case, and the damaged record was still in the file in the second.

## Who knows of a commit

| Witness | Knows | Survives a power cut |
|---|---|---|
| A follower that is behind | The commit index in the last heartbeat | No |
| A former primary | What each follower had acknowledged, and so that a disk is old | No |
| A router | The time of each write that it acknowledged, and the term of the last primary | No |
| A non-voting member | Its last entry, because it [gets only committed ones](recovery_identity.md) | Yes |
| The config service | The term and the applied time, polled and logged every 2 s | Yes |

All of them are lower bounds, so they travel as one message, `CommitEvidence`, in every vote. Only an election by every member consults it; any other has a quorum
of validated disks. A recovering shard member already had to ask the config service for its members before it votes, and now also asks for this.

| Option | Outcome |
|---|---|
| Routers attach their bound to the questions for the primary | An idle router asks none, and the election takes 200 ms. Added later beside the relay, for a router that is cut off from the config service. |
| A commit position in every reply frame | Exact, but costs bytes and time on every request. A write's reply already has its entry's time. |
| The time alone | A paused former primary appends one entry when it resumes, which is later than the lost ones. Hence the term. |
| The index alone | It falls after an accepted loss, so old evidence would stop the set for good. The term and the time rise. |
| **The config primary asks all routers through the relay of `currentOp`** | Chosen. It costs nothing until a majority reboots. A router that has died in the last 12 s delays that recovery by 2 s. |
| Log each write's position in the config service before acknowledging it | Closes the remaining case, but is a second replica set on every write, and ends service during a config outage. |

The config service's poll is a status request, because a question for the primary ends a shard's idle state. It logs nothing while no bound rises, and the entry is no version of the catalog, which
the shards would have to log in turn.

A non-voting member had no part in this, because it has no vote. The voters elected a primary without a write that the running copy held. A recovering member now asks its set's learners before it votes, for at most 1 s.

## A damaged last batch

A corrupt byte in the last batch and a torn write of that batch can leave identical files. A power cut can tear every member's last batch, so such a tail cannot count as
a lost disk. It counts beside one member whose disk is known to be lost, and only if the winner lacks the last entry of which the tail has a trace. So one lost disk, a reboot of the
majority and a torn write together now need `accept-loss`, although nothing is lost. We chose that over serving in both situations: an operator has just replaced a disk anyway. The simulator gives
that consent, and its checkers verify that no write is missing.

## What remains undecidable

Let a shard acknowledge a write through router R at time t, with its third member absent. Let R lose its memory, and the whole shard its power, before the config service has logged a later bound. Let both
other disks return as they were before t. Every disk and every process is then in a state that it would also have had if the power had failed just before t. In that history the set must resume by itself, and no
algorithm that is a function of these states can refuse in one and serve in the other. Only the client knows. The same holds for a last batch that is erased without a trace.

The window is 2 s while the config service has a primary that reaches the shard. A router that neither answers the config service nor calls the shard before the election is treated as a dead one, because routers are not registered and may be gone for good.
An inode number or a creation time would reveal a copied directory, but not a block-level snapshot, and a copy of a current disk is a documented procedure. We did not use them.
`docs/guarantees.md` states this as an assumption.

Four such cases are expected failures on real processes. Each has a control run in which the set must resume.

A second reader (a model) accepts the argument for old disks at the block level and for an erased batch, if the router's host has rebooted too. It does not hold for the scripts as they are, so these fixes remain to be tried:

- The scripts only restart the router's process. A marker of the router in `marker_directory` would survive that.
- With `memory`, a running router could refuse a primary whose log lacks its evidence, after the election and without a wait.
- The controls of `old-disks` and `memory` lose an earlier acknowledged insert themselves, and would fail under a real fix.

| Case in `tests/regressions/identity` | The control that no node can tell from it | What a fix would give up |
|---|---|---|
| `loss_without_witness.py old-disks` | A power cut just before the write | Resuming after a power cut, or writing while both a member and the config service are down |
| `loss_without_witness.py erased-batch` | One lost disk and a power cut just before the write | The same. A second record of the last index would cost a second sync per batch, on the disk that has just lost one. |
| `loss_without_witness.py memory` | [The primary's crash](limits_of_replication_promises.md#a-member-that-is-rolled-back-with-its-memory), after it has logged the write alone | Electing with two of three members |
| `old_disks_lose_catalog_change.py` | A power cut of every node just before the command | Resuming after a power cut |

The third also loses the write while a router or the config service knows of it, because an election by two members with valid markers asks nobody. Asking would make every failover
wait for nodes that may be gone, and no shard could fail over during a config outage. Using only the evidence that happens to arrive within the election's 25 ms would promise nothing.

## The config service's own disks

Its witnesses are the shards, which log the catalog's version and refute a catalog that lacks it. They did so within 100 ms, but after the acknowledgement. With the only shard stopped, a new user, a split and
`balancerStop` were acknowledged, and all three were gone after the config members had returned on old disks.

| Option | Outcome |
|---|---|
| Ask the routers, as for a shard | Needs a commit position in every reply, and covers nothing once that router has restarted. |
| **Acknowledge a command only once the shards have logged its version** | Chosen. The quorum is the one that a change already needed before it had an effect on a shard, so no new state exists, and the witness survives a power cut. |

It costs one entry on one or two shards before the reply, and a catalog command now fails with code 262 while no shard answers, or only one of three or more. The change is stored all the same. A command that finds
nothing to change waits too, because it may be the repeat of one that failed in this way. The balancer's switch, which had no version, now has one.

The shards can be on old disks too, as when all volumes are restored from one snapshot. A router that kept running then still knows more, so it is a [second witness](bugs/old_disks_lost_catalog_change.md).

A new shard is no witness of its own addition, since the old catalog would not ask it. For the first shard that leaves none, so a catalog without shards first listened for 2 s to the reports that the owners of ranges
send anyway. That missed a shard without a collection, a shard that was down, and the users of a cluster without a shard. Such a catalog now waits for `accept-loss config` after a reboot of the majority. Only a deployment that reboots between
`cluster init` and its first `addShard` needs that step for nothing.

A tester (a model) then removed one of three shards while a second was down. One witness sufficed for the two that remained, but the old catalog listed three and accepted any two confirmations, so an acknowledged insert was not found.
Additions had the same flaw from the next command on. This is the problem of a membership change, and has its solution: the catalog keeps the former list until a quorum of that list has logged the change, and until then no version counts as logged.
