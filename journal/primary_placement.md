# Spreading primaries over hosts

## Problem

A primary costs about four times the CPU of a follower, and handles ten times its packets. Elections ignore hosts. At a first
start the member that comes up first in rank wins: on three machines with three shards, all three primaries landed on one. At 60
shards, a transfer away from a slow disk put two primaries on one 4-core machine, and the cluster fell behind for a minute.

## Options

| Option | Result |
|---|---|
| A script that steps down each primary which shares a host | Used at first. A step-down picks the most current follower, so it needed repeats, and it does nothing after a later failover. |
| Election priorities per member | Not built. A returning member would take its shard back even where the spread is already even, and a set cannot see the other sets. |
| The config service plans transfers to named successors | Chosen. It already knows every member's address. |

## Design

- Only a difference of two primaries between hosts causes a transfer. Each plan lowers the sum of squared counts, so plans end.
- Direct moves can be stuck at counts of 2, 1 and 0 when the fullest and the emptiest host share no shard. The planner therefore
  searches breadth-first for a chain of transfers, and runs it from the far end.
- The config service sees a follower's state and lag, but an idle follower with a slow disk looks healthy. So the primary has
  the successor sync three empty entries before it stops serving. A refusal costs clients nothing.
- The disk monitor may revert a transfer. Each transfer of a shard, failed or not, doubles the time for which its next successor
  must have been healthy: from 15 s up to about an hour.
- A transfer request names its term and succeeds at once on the successor, so a retry after a lost reply does not move the
  primary a second time.

The first planner took the first host that was two primaries lighter. It needed 9 transfers instead of 8 to spread 12 primaries
over three hosts; it now takes the emptiest host at the least depth.

Counts ignore each shard's load, which the range balancer evens out, and the size of each host.

## Elections after a failure

When a domain failed, its primaries' followers campaigned in the order of the member list, so all of them could land in one other
domain until the balancer's next transfers, 15 s later at the earliest.

| Option | Assessment |
|---|---|
| Rank a follower in the lost primary's domain last | Not enough. With one member per domain it never applies. |
| Rotate the ranks by the set's identifier | Not built. Even only on average, and blind to the other primaries. |
| Transfer right after the election | Not built. It adds a second stall to every failover. |
| The config service names a successor, which heartbeats announce | Chosen. It plans for the loss of each domain separately, with the data that it already polls. |

A rank alone cannot decide an election under load: the deferred follower has the shorter log, and its pre-vote is refused. So the
successor is the follower that gets every batch at once, until the other has acknowledged first eight times in a row. A slow
successor thus costs no latency, and loses the election, which is the better outcome. `successor_test.cc` covers both cases, and
`FailureDomainScenario` the loss of a domain. The config service's own set has no successor.

## A host that has just lost a primary

[On separate machines](multi_host.md#a-quarter-of-the-peak-beside-slow-machines), each failover was followed by a transfer of another shard's primary, and one such primary
returned after 0.4 s. The logs are gone, but the balancer cannot have made both transfers: one leaves its shard without candidates for six rounds. Its
evidence was per shard, though, while most faults are a host's. The host that has just lost a primary has the fewest, and its other followers look healthy
under a slow CPU, a slow disk or a cut from the routers. So the next round sent it a primary, which had the same reason to hand over.

A host now gets no primary for six rounds after it has lost one other than by the balancer's transfer, and for twice as long after each repetition. A shard
without a known primary counts for its last host; before, an election made that host look empty. `HostThatLosesAPrimaryGetsNoOtherForADoublingTime` covers the back-off.
