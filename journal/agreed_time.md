# One wrong wall clock

## Problem

Each node believed its own clock. On b21c06d, `tests/faults/wrong_clock.test.js` shows a primary two days ahead deleting
unexpired documents, a router's `$$NOW` off by 400 days, a backup tool moving cluster time an hour ahead for good, and a
backup that holds a session's write without its predecessor.

## Options

| Option | Assessment |
|---|---|
| Ignore steps of the wall clock against the monotonic clock | Misses a clock that is wrong at start-up, and never follows a correction. Not built. |
| Cap the hybrid time that a node observes by its own clock | A node whose clock is behind then breaks causal order. Not built. |
| Stop a node whose clock disagrees, as CockroachDB does | Turns a wrong clock into a lost member, and the damage precedes the check. Not built. |
| Clock readings in replication messages | Reaches no router, and ties time to the consensus code. Not built. |
| **Every node polls a set's clocks, and `Runtime::get_wall_time` returns the median** | Chosen. No caller can reach the wrong time by accident. |

A node uses its own clock while that is within 1 s of the median, so a healthy host's `$currentDate` has no network error
in it. The cost is two calls per member and three per router every 5 s.

With one member down, the first design took the lower of the two remaining clocks. That never expires a document early,
but a clock that is two days behind then stamps `$currentDate` on the healthy member, and TTL deletes those documents once
the third member returns. Two clocks that disagree now decide nothing, and the last agreed time is carried forward.

## The backup's cut

The clock only exposed this fault. While cluster time was ahead of a router's wall clock, the router ignored a write's
`$clusterTime` as implausible, so the write could get a lower hybrid time than its predecessor on another shard. The backup
pushed shards past its cut one by one, and so opened that gap. Now such a write first asks the primaries for their time,
and the backup moves all sets past the cut at once.

## Testing

libfaketime deadlocks at start-up with the statically linked jemalloc, so the tests preload a 30-line `clock_gettime`.
