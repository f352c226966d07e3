# Shipping the log as a stream

## Problem

A shard's writes stalled for 15 s on separate machines, long after any trigger. The cause was a loop. A follower that had no
whole reply for 150 ms started a new session and ignored the replies in transit. The primary then queued the same MiB again, behind
them. Once a reply needed more than 150 ms, none was ever accepted.

The reproduction gives one shard 12,500 operations/s, which need 44 Mbit/s per follower, on links of 55 Mbit/s that fall to
35 Mbit/s for 5 s. The host was shared, with a load average of 70 to 130.

| Design | Recovery after the links return | Longest write | Errors | Elections |
|---|---|---|---|---|
| Replies of 1 MiB, a window of 2, a timeout per reply (8e007cf, one run) | 19 s | 12.5 s | 14,863 | 1 |
| **Fragments of 60 KiB, a window of 32, no timeout** (before change records, two runs) | 4 s, 4 s | 1.1 s, 14.7 s | 0, 17,413 | 0, 0 |

The deficit is 45 Mbit and the spare bandwidth 11 Mbit/s, so 4 s is the least possible. In the run with errors, writes
were normal again from the fifth second, and reads and writes then stalled together for seconds while simulations loaded the host. Its logs
were not kept, so I do not know the cause.

Change records later made each write about 9% larger, which leaves too little spare bandwidth on those links: two runs at a load
average near 150 had no election or error, and did not return to a p50 of 100 ms. With 60 and 38 Mbit/s, the same use as before, one
run recovered in 4 s with a longest write of 1.2 s.

## Choices

- **Pulls stay.** Pushing would be slightly simpler, but a pull is acknowledgement and flow control in one message, and only
  replies are sent without a copy. A pull that is sent again only after its entries are durable makes one window bound both the
  network and the follower's disk queue, so the former "saturated" flag is gone.
- **60 KiB, not 64.** The RPC layer splits larger messages and lets small ones overtake them.
- **Large entries are sliced by the stream**, not by the RPC layer, so that a new connection continues within the entry.
- **Fragments count as contact.** When the primary's whole link is congested, heartbeats share its queue whatever their connection.

## What failed

- A new session first reused the connection. One seed in 1,000 then never converged: the session's first pull was lost, and the
  ping that should have revealed it counted the 31 abandoned pulls of the earlier session as running. Each session now has its own
  connection, which also drops the bytes that nobody will accept.
- The deferred follower never received the last batch after writes had ended. Heartbeats used to be pull replies and had flushed it.
- Several recovery tests made a follower lag by isolating it and healing the link later. With 32 open pulls, the held replies then
  delivered everything, and the follower did not lag. They now stop it.

`src/replication/shipping/stream_test.cc` counts the bytes on a slow link.
