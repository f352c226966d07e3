# Checking every answer in the load generator

## Problem

A throughput figure counts only if the answers were right. The generator has to detect a stale read, a lost or doubled
scan and a changed byte at hundreds of thousands of operations per second, for ten minutes, from several machines.

## Options

| Option | Assessment |
|---|---|
| Record a history and check it afterwards | Strongest, and what the simulator does. Not built here: ten minutes at 750,000 operations per second is 450 million records. |
| A counter per shipment | Misses a lost scan that is hidden by a doubled one, and says nothing about the other 2 KB. |
| A counter per generator inside each shipment | Lets generators share hot keys, but grows the document with their number. Not built. |
| **A shipment is a function of its number and its scan fields; generators own disjoint shipments** | Chosen. |

Each scan adds 1 to a counter and a pseudo-random token to a sum. A read is checked by regenerating the document from
the counter, the sum and the events' sequence numbers, and comparing bytes. Per shipment, the generator keeps 24 bytes: the
scans sent, the scans acknowledged with their sum, the highest counter seen, and whether it exists. The counter read must
lie between the value known when the request was sent and the scans sent when it returned. That is the check for
linearizability of a counter, without a history.

The price of disjoint shipments: with N generators there are N sets of hot keys, each N times cooler.

## Cost

At 93,000 operations per second the generator used 23.7 µs (22.6-24.5) of CPU per operation, checks and kernel included.
Against MongoDB, at a tenth of the rate, it used 60 µs.

## Decisions that affect the figures

- In an open loop, a stalled shard soon holds every connection, and then latency from the scheduled time shows every shard
  as stalled. Stalls per shard and per moving range are therefore timed from the send; the percentiles per operation are
  timed from the schedule.
- A Zipf law over age alone moves the hottest key with every insert, so no shipment stays hot. 80% of requests count age
  from the end of the load instead, and 20% from the newest insert.
- Retries continue until a deadline, so that almost no write has an unknown outcome and the final check is exact. That
  would hide errors from drivers that retry once, so commands that needed a second retry are counted separately.

## Wrong guesses

- 10,000 connections to one `mongos` were expected to fit under a limit of 20,000 open files. It accepts 8,000.
- 26 driver specification cases first failed on MongoDB itself. 22 came from the Node driver and the runner: the driver
  omits `bypassDocumentValidation: false`, replaces `_id: null`, wraps GridFS filters in `$eq`, and with a streaming monitor
  is slow to recheck a server. The other 4 are real: MongoDB refuses the corpus's binary subtype 7 and accepts three invalid
  lengths of subtype 2. Running every test on MongoDB first kept these from being blamed on Waybill.
