# One host's clocks expired live documents

Found by a tester of streams and expiry (a model), in three forms:

- All clocks of a primary jumped 2 h ahead, and TTL deleted 100 of 100 documents. A follower's jump moved the cluster time for good.
- Clocks that ran 50% fast were never corrected, and a TTL of 60 s ended after 40 s.
- The first request after a host's pause got a stamp that was 15 s old, and its document expired at once.

## Cause

The agreed time is an offset from the monotonic clock, so between two rounds it trusted that clock alone. A correction needed two rounds, 5 s apart, that agreed within 1 s.
A request trusted its router's time, although the router can share the paused host.

## Fix

- A *check* (`runtime/clock_checks.h`) asks the peers for their agreed time, and succeeds at the first that is within 2 s. Each TTL pass and each request that uses the time waits for one that began after it. Callers share a check, and at most one starts per millisecond.
- The hybrid clock and the log's trimming use the wall time only within 7 s of the last agreement. A jump ends that interval at once.
- A pipeline without a collection reaches no shard with its `$$NOW`, so its router first runs a round with the config members. The first fix missed that, and a tester of the fix (a model) showed it with `--documents`.
  If the config members do not answer, the router still trusts a time that no message has contradicted.
- A host that is outvoted starts its second round at once.

| Option | Verdict |
|---|---|
| A whole round before each use | It waits for every peer, so one paused follower would add 1 s to each `$currentDate`. |
| The read confirmation, and its gossip | It reveals only a pause, to within the 5 s by which an idle follower's hybrid time lags, and a follower has none. |
| Check after the commit | The old stamp is then already stored. |

It costs a request with `$$NOW` or `$currentDate` one round trip within its set. The main job uses neither. With one member down and all clocks of another wrong, nothing expires until the third returns.

## Test

`clock_jump_expires_documents.py`, also with `follower`, `fast_clock_expires_documents.py`, and `first_request_after_pause_expires_early.py`, also with `--now`, in `tests/regressions/streams`. Each fails on commit ac39d7a7 and passes with the fix.
