# Replacing dead members without an operator

## Problem

With hundreds of machines, one dies about every month. Each of its members needed a new name, a settings file, a start, `replace-member`, and an edit of `members` on three hosts; a config member
also an edit on every host. Until then the set was one reboot away from a stop.

## Who drives a replacement

| Option | Outcome |
|---|---|
| The set's own primary | It knows the silence first, but sets would compete for spares, and none can see that a whole zone is down. |
| An external controller that calls `replace-member` | One more process to keep alive, with its own state. |
| **The config primary, from a record in the catalog** | Chosen. The record holds only the set, the dead member and the spare. The step follows from the set's membership, so a failover needs no further state. |

The membership change itself is the one that `replace-member` uses. A member counts as dead only if its primary and the config primary both miss it, so no single cut link uses a spare.
The clocks are in memory, and a config failover restarts them. Logging them would save at most one timeout.

Spares poll, and the config primary keeps them only in memory. A logged list would need an operator to remove a dead spare. The same poll gives a former spare its role back after it has lost its disk.

## Telling an outage from a death

| Rule | Outcome |
|---|---|
| Only require a spare outside the other members' domains | Enough with three zones, whose spares fail with them. A spare in a fourth zone is used up. |
| Hold when a whole domain is absent | The default domain is the host, and a dead machine is the main case. |
| **Hold for a named domain that is wholly absent, and for more than a quarter of all members on several hosts** | Chosen. The second rule covers partitions and zones without names. |
| Undo a replacement when the member returns | Not built. It would have to delete a spare's data automatically, and names cannot return to a set. |

A dead member cannot state its domain, and the config primary is often in the lost zone itself. So the catalog logs every domain that is set. While a rule holds, the clocks of its members
restart. Otherwise the first node of a returning zone would end the outage, and all slower ones would be replaced at once.

## Finding a config service whose members have all been replaced

Routers have no disk, so only their settings can lead them there.

| Option | Outcome |
|---|---|
| Treat every entry of `config_members` as a member | A spare would get catalog requests, and count in the majority that a client expects. |
| Cache the last list on disk | Helps members, but not routers or commands. |
| **Entries after the third are seeds** | Chosen. A client asks them at its start, and while most members fail. |

Asking only after a failure is not enough: the three first members may return with empty disks, and then form a set that answers. So a client asks until a seed has named a set that has a cluster UUID.
A seed answers only while it reaches that set, or it would lead clients away from a config service that `recover-config` is rebuilding. Config members first
answered only while they had a primary. A tester (a model) rebooted three former spares, one of them without its disk: the election needed that one, and it could not find the others.

## Telling a member that it is retired

A removed member used to learn that from a refused vote. That fails if its disk is empty, or its peers have been replaced too. The catalog now lists the last 64 retirements, and each member asks every 10 s, or every second while
it has no primary. The answer requires a primary of the set that does not list the member, because a set without one may still need that disk.

## A spare that runs but never catches up

On too small a disk a spare fails its copy and begins it again, so it always answers and always shows activity.

| Rule | Outcome |
|---|---|
| A deadline for the whole replacement | A terabyte takes hours, and a megabyte seconds. |
| Count `rebuild_failed` | Misses a spare whose link drops its pulls, or that pulls more slowly than the set commits. |
| **Only a new record is progress: more bytes copied, or fewer entries missing** | Chosen. A complete copy adds the time to verify it at 8 MiB/s, during which a member reports nothing. |

The cause may be the primary, whose every copy would fail, and a retired spare needs an operator. So at most two are given up per dead member, and only while another could take over.

We also suspected that trimming outruns a rebuild when the log holds 32 KiB. A scenario holds the copy for 3 s under writes, in which the log passes the checkpoint, and the spare still finishes, because it pulls the entries meanwhile.

## Cost

Without spares, the config primary asks each member for its status every 10 s; with them, every second.

## A former spare that loses its disk as primary

It restarts as a spare, which answered every request of its former set with `command_not_found`. A client takes that for the answer of a primary of an earlier release, and so never looked for another. The spare's own client could be one of them,
so it never got its role back. Two of 7,000 simulator seeds showed that. A node without a set now refuses as `recovering`.
