# An election timeout that adapts

This design is in commit b21c06d. [The progress rule](progress_rule.md) has replaced it.

## Problem

A failover may stall writes for 500 ms, which requires a timeout of 200 ms ([leases.md](leases.md)). On saturated machines
with round trips near 100 ms, that timeout caused 66 elections in a minute at 60 shards without any fault, and stalls of up
to 13 s ([multi_host.md](multi_host.md)). A new primary serves a backlog with a cold cache, so it is the likeliest to be late.

`src/replication/election_timeout_test.cc` reproduces this in simulation, with default options:

| Scenario | Fixed timeout | Adaptive |
|---|---|---|
| The primary stalls for 300 to 700 ms, with 1 s between stalls | One election per stall: 120 of 120 | At most 3 in 60 stalls |
| Round trips of 60 to 140 ms, a tenth of the messages delayed by up to 500 ms more, for 3 minutes | 6 to 12 elections | At most 5 |
| Round trips of 300 ms, and the primary is killed | No primary after 60 s | A primary within 10 s |

## Design

The timeout doubles, up to 16 times the configured value, in two cases:

- A deposed primary meets its successor within 6 timeouts of its last quorum contact. So it was only late.
- A term ends by timeout within 10 timeouts of its start.

A crash, a long pause or a long partition is neither, so the next real failure is detected as fast as the first. The
timeout halves after 30 s in which no follower saw a silence of half of it. Without that condition, a set that needs 800 ms
would hold an election every 30 s to learn it again.

The state is one number, the time until the backoff has decayed. Pulls, replies and announcements carry it, and a member adopts
a value that exceeds its own by a quarter of the 30 s. Without that margin each exchange would add its latency, and a busy
set would never decay. Nothing is stored: a restarted member learns the value from its first message.

I rejected a timeout derived from observed silences alone, as in an accrual detector, without building it. One follower's
scheduling delay would slow the set's next real failover, although the pre-vote had kept that delay from causing an election.

## Why leases stay safe

A lease is safe if no member of the quorum that granted it votes before it ends. That depends on two values: how long a
follower withholds its vote after a heartbeat or a restart, and the lease that the primary derives from that promise. Both
still use the configured `election_timeout_ms`. The adaptive value only decides when a member campaigns, grants a
pre-vote, or gives up on a quorum, and Raft is safe under any timing of those. So members may disagree about it, and a
restart may forget it.

A lease that grew with the timeout would save quorum exchanges on slow networks. But a restarted member would have to know
the longest promise of its previous process, which needs a sync, or wait for the maximum of 3.2 s at every start.

The simulator draws a backoff interval of 0, 1 or 30 s, and has a probe for each cause of a backoff. Its checkers and the
replica set's fault test, which looks for a lease beside a newer primary after every event, are unchanged.

## A dead process

A refused connection shows that the primary is not merely late, so followers then ignore the backoff. They still wait for
their promise, so a kill is detected after 200 ms and no sooner. Voting at once would assume that a refusal proves the
process dead, and a firewall can refuse the followers' connections while routers still read from the primary.

## What else was wrong

- A router's question "who is primary?" shortens an idle set's timeout to half. It also did so between a new primary's
  announcement and its first heartbeat, and restarted the pull, exactly when 200 routers ask. It now affects only idle sets.
- A pre-vote waited one configured timeout for its replies, so a longer round trip prevented every election. That wait now
  doubles with repeated failures, up to four timeouts. My first bound also capped the wait for real votes, so that no election
  could finish when a sync took 2 s. That wait now doubles with each lost real vote, which a partition does not cause.
- My first version still took 11 to 17 s and up to 19 terms at a round trip of 300 ms. The retry delay of 17 to 33 ms
  was far below the round trip, so two candidates split the vote again and again. A loser now adds up to three round trips.

## A slow disk

A primary that had handed over because of its disk won the next election, and had to hand over again. For a minute it now
campaigns 4 timeouts late. If it refuses a pre-vote because its own log is longer, no other member can win with its vote,
and it campaigns at once.

## A shorter backoff

The design above cost more than it saved in two cases. One avoidable election doubled the timeout for 30 s, and a real failure in
that time took 470 ms to its election alone. And both windows grew with the timeout, so a series of pauses raised it to 3.2 s, after
which failovers took 3 to 4 s.

The first avoidable election now changes nothing but is remembered for 30 s. The timeout stops at four times the setting, and a
deposition counts only within six configured timeouts. All scenarios of the first table still pass with their limits. The main
source of avoidable elections was [a primary's own backlog](failover_backlog.md), which no longer delays heartbeats.
