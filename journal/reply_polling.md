# Routers poll their replies

## Problem

At 60 shards and 200 routers a link carries 62 requests a second, so every reply is a message of its own. A [paced](pacing.md) router read new requests
only at ticks, but each reply woke it at once: about seven times in a tick of 3 ms. A wake-up costs the router a context switch and cold caches. It also costs
the sender, whose `send` wakes the other CPU: a profile gave that 12 of a primary's 36 µs for a read.

## Method

`benchmarks/fan_out.js` on an idle 32-core guest, one round of 10 s per run, the binaries alternately. Its two slices add up to the real topology.

The slices need both roles paced, and a node is paced only from 1,000 requests a second. An earlier measurement forced that with a patch, which a released
binary does not have. So the router slice has enough routers to pace 60 shards, and the shard slice adds `ping` commands to pace 200 routers. Two first attempts were wrong:

- With 24 routers and all 180 logs on one disk, the router slice was overloaded: its read p99 was 0.5 to 2.4 s. It now has 20 routers, and keeps the members' files in memory.
- The generator kept one stack of idle connections, so it used only as many routers as it had requests in flight. It now chooses a random router, as drivers do.

## Options

Each cell is one run. The first two rows differ only by the polling and by fixes off the point path. In the later pairs of that comparison the hypervisor withheld one to
three cores, which raised every cost by a third or more and hid any difference between routers; members still took 69 and 75 µs against 79.

| Replies are read | Router slice (overloaded), µs | Shard slice: members, µs | Of that, primaries | Read p50 / p99, ms |
|---|---|---|---|---|
| At once | 65.0, 62.4 | 62.6, 56.0 | 47.2, 43.6 | 5.0 / 9.1, 4.7 / 7.9 |
| **Twice per tick** | 56.5 | 46.3 | 33.0 | 5.6 / 8.8 |
| Three times per tick | 57.4 | Not run | | |

Once per tick was not tried: it would add 1.5 ms to the median, and the read p99 has less than 2 ms to spare. Three polls showed no advantage in cost, and their
latency could not be compared in an overloaded slice.

The chosen form, with everything else of its commit (02ef731, which has the first admission control and the recovery mechanisms), beside cb28899:

| µs per operation, three runs | cb28899 | 02ef731 |
|---|---|---|
| Router slice | 65.9, 64.6, 67.3 | 45.1, 42.4, 46.5 |
| Shard slice | 58.2, 53.3, 53.3 | 42.6, 41.5, 44.1 |
| **Sum of the medians** | **119** | **88** |
| 12 shards and 40 routers at 150,000/s | 103, 102, 99 | 77.1, 76.7, 75.9 |
| Its read p99, ms | 61, 319, 8.0 | 14, 8.3, 37 |
| The slices' read p50, ms | 4.0 to 4.8 | 4.8 to 5.4 |

That is 1.36 times less, for 0.8 ms of a read's median. I had expected 18 µs at most, and got 31. The polling was not measured alone in the corrected router slice, so some of
the routers' 21 µs may be due to the new probes and the removed stall detector. The whole cluster of 12 shards missed the read target in two of three runs with either binary; the
cause is not known.

**A second comparison gained less.** Commit 4b98cdf, on another guest from which up to one core was withheld, took 54.4, 58.2 and 55.0 µs in routers against
65.9, 67.3 and 66.5, and 47.6, 47.0 and 45.8 in members against 58.4, 57.5 and 60.0: 102 against 125, or 1.22 times less. I have not separated the guest from the commits in between, of which
d110030 changes the router's point path. Compare 02ef731 with 4b98cdf on one guest before any further work.

The primaries' gain is partly one of loopback. Over a real network the receiver's interrupt handler does the waking, so there the routers' machines would gain it instead.

[An earlier trial](pacing.md#further-steps-that-gained-too-little) rejected this for a gain of 3% at 3 shards, where a tick's replies come in three batches anyway.

## Details

- The loop sleeps in `clock_nanosleep`, on no descriptor, so a sender finds nobody to wake.
- Members do not poll. Their replies are a follower's confirmation or acknowledgement, which every waiting request needs.
- After a read of 64 KiB or more, the next wait ends as soon as input arrives. Otherwise a large reply would advance by one socket buffer per poll.
- A router that is not paced, as with a lone client, is unchanged.

## What stands in the way now

The floor for this topology is 52 µs, so 88 to 102 is 1.7 to 2 times the limit. A primary's profile is flat: no function of its own has more than 2.2%. About half of its
time is cold user code, spread over coroutine frames, protobuf messages and allocations. Removing those is the remaining 25 to 30 µs.

## One poll per shorter tick

With point commands [as steps](router_steps.md), a third poll per tick cost 5.7 µs per operation (47.8 against 42.1) and lowered the read p50 by 0.2 ms. That suggested
64 µs per wake-up, so I tried fewer: one poll of requests and replies together, at a shorter period. Members keep their period.

| Router slice, the undisturbed runs on a slower guest | µs per operation | Read p50 / p99, ms |
|---|---|---|
| Ticks of 3 ms, and a poll between them | 48.1 | 4.93 / 8.06 |
| Ticks of 2.25 ms | 47.6 to 48.3 | 5.12 / 7.9 |
| **Ticks of 2 ms** | 47.2 to 47.7 | 4.80 / 6.9 |

I had expected 2 µs less, and there is no gain beyond the noise: the request's code is now also cold at every wake-up. Ticks of 2 ms were chosen because they lower the
latency and remove the second kind of poll. A router whose ticks are already shorter, above 8,000 requests/s, now polls half as often; that case was not measured.
