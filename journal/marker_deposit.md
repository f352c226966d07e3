# A clean reboot while another member is down

## Problem

With member B down, a clean reboot of C stopped the set until an operator ran `trust-disk`, although A and C ran with intact disks. During the outage of a zone, every kernel update or new container had that effect.
We had concluded that no safe way to resume exists, because a record of the clean shutdown on C's disk is in an old copy of that disk too. The record has to be where the reboot does not reach it, and A's memory is such a location.

## Options

| Option | Outcome |
|---|---|
| A vouches for C from the acknowledgements that it has seen | Unsafe. A may have been cut off while B and C committed more. |
| C sends A a copy of its marker at the shutdown | Unsafe. C can restart with its own copy, commit with B while A is cut off, and then reboot on a disk that matches the copy. |
| **C moves its marker to A** | Chosen. C stops voting, removes its own copy and sends it once. A returns it to one process only. That process is then in the state of a restart with a marker. |

A deposit that C never withdraws is like the marker of a former host: C's next recovery raises its disk epoch, which A must know. A keeps deposits in its own marker file. So they outlast its process, and the procedures that delete the markers need no further step.

A primary raises the epoch as soon as a recovering member answers a heartbeat, which would supersede the deposit after a fast restart. So a member without a marker answers heartbeats only once it has asked each voter.

## What it costs

No rule gives both of these results:

1. A and C resume after C's reboot, while B is down.
2. B and C resume after a restart of C's process, while A is down.

If both held, let C stop, restart with B as in 2, commit a write, and then return to A as in 1 with the disk of its first stop. A and C cannot tell that from a plain reboot, and would lose the write. So a shutdown must choose.
C deposits only while exactly one other voter answers, when case 2 needs a failure of that last member too. It keeps its marker if B has announced its own shutdown within a minute, so any two members resume after a whole set was stopped in turn.

A crash or a power loss deposits nothing, and still needs `trust-disk`, which `cluster status` names.

## Evidence

`marker_deposit_test.cc` scripts both unsafe options. `fault_test.cc` cuts shutdowns short at random, among old disks and moves to former hosts. `tests/regressions/replication/clean_reboot_stops_degraded_set.py` failed before the change.
