# Probing a silent member, not a slow one

## Problem

A call that waited 100 ms made its router ask all three members who is primary, every 100 ms until it ended. With 60 shards and 200 routers on one overloaded host,
those questions took 40% of the throughput. With TLS, primaries changed without a fault. On separate machines, one router's complaint deposed a primary 45 times in one run.

## Options

| Option | Assessment |
|---|---|
| A longer delay | It removed the loss, but failovers depend on it |
| Any data from the member counts as a sign of life | Not built. A follower with a hung disk still answers cache hits. |
| A delay that follows the calls' latency | Not built. A client of long polls would notice a failure last. |
| Check that member alone at 50 ms, and ask the others at 100 ms unless it passes | Chosen. Both times grow with the duration of its last check, which no request's own cost affects. |

The check must prove more than life. A primary that is cut off from its followers would pass until it steps down, so the answer says whether a quorum answers it and its disk is not stalled.
A member of release 0.2.0 never says so, and is probed as before.

## TLS

Two causes follow from the code, and both are removed. Neither was measured alone.

- A call that timed out sent a ping, and a second later the connection was replaced, although its handshake was only waiting in the member's queue. Each replacement added a handshake to that queue.
- A router whose handshakes with the followers ended first told them that the primary was silent.

On four busy CPUs, a cluster of cb28899 with 200 routers and TLS had no config primary after 120 s. With the changes it started in two of three runs; in the third, a command of the start timed out.
The one run under load had no election, but its first requests waited 26 s for their handshakes, which run at a low priority.

## Complaints

A complaint while other routers' requests arrive now needs 100 ms more for each such router, up to 2 s. With two routers, failovers are as fast as before. With 200, a
few lost packets of one router no longer cost all of them an election.
