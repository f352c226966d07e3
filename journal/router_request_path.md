# The router's path for one request

## Problem

The router is the largest cost of the main job, and the floor allows it about 17 µs, nearly all kernel.
The first profile showed 11.7 µs of user time beside 17.1 µs of system time per operation.

## What was built first

- The connection copies a request once, validates it and reads its fields in place. Documents go to and
  from shards as bytes.
- `find` by document key has its own path: one `GetRequest`, no cursor, no compiled filter.
- One statement of a write takes the same code as a batch, with its containers inline.

## Measurements

One router, 3 shards, 128 connections, 5,000 documents, 3 s per run, on a host with a load average of 40
to 100 and without hardware counters. Absolute times drifted by 25% between runs, so the figure compared
is user time divided by system time, which the changes below do not affect.

| Version | User µs | User / system |
|---|---|---|
| First | 14.9, 14.8 | 0.71, 0.76 |
| + `Error` boxed on the heap (`Status` of 8 bytes instead of 88) | 13.2, 14.3 | 0.69, 0.77 |
| + one coroutine and one timer per shard call instead of seven and two | 12.0, 10.8 | 0.58, 0.60 |

| `findOne` by a shard key other than `_id` (one run each) | User µs | User / system |
|---|---|---|
| Through the general scan and a cursor | 20.0 | 0.98 |
| One `ScanRequest` from the point path | 12.4 | 0.71 |

## What was wrong

- I expected BSON parsing and Protocol Buffers to dominate. They took about 10% and 6% of user time. The
  profile is flat, and the samples sit on the first load from a resumed coroutine frame: after a hundred
  other connections' system calls, a request's frames are no longer in the cache. The number of suspended
  frames matters more than the instructions in them.
- I therefore expected smaller frames to help, since g++ gives every temporary `Status` its own slot.
  Boxing the error gained nothing beyond the noise, so this change was not made on that evidence.

## Decision

`ReplicaSetClient` sends to a known primary directly and enters its discovery coroutines only if the
answer is late or an error. `find` with `limit: 1` on a whole shard key uses the point path. Without a
limit it does not, because a shard key with many documents would read its first batch twice.
