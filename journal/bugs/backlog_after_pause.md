# Does a backlog sustain itself?

**Found by:** [A run at 15 shards](../multi_host.md#a-run-at-15-shards-that-fell-behind) that never caught up. The guess was that backlogged clients look like a
closed loop, routers stop pacing, and an unpaced primary then serves less than the load.

**Result:** Not reproduced on one host, and nothing was changed. An unpaced shard served about as much under a backlog as a paced one. The cause
at 15 shards remains unknown.

## Method

One shard and 8 routers, without TLS, with caches of 64 MiB and 5,000 shipments. The three members shared one CPU with a busy loop, and got about half
of it. Routers and `waybill bench` had five more. Other work loaded the host, so the capacity drifted by a factor of two. After 5 s of an open loop, the primary
and one follower were paused. `waybill_loop_paced` was read each second. The *capacity* is that of closed loops between the runs. Rates are per second.

| Mix, connections | Pacing | Capacity | Load | Pause | Latency below 250 ms again, after the pause | Without the pause |
|---|---|---|---|---|---|---|
| 20% updates, 600 | Default | 15,700-29,400 | 13,000 | 3 s | 7, 6 and 8 s | Kept up, 3 runs |
| The same | Off | 18,000-30,500 | 13,000 | 3 s | 8 s | Kept up |
| Main, 600 | Default | 15,900-19,000 | 11,000 | 3 s | 3 and 9 s | Not run |
| Main, 600 | Default | 7,300-16,100 | 11,000 | 3 s | 6 s; **not within 32 s** | Kept up, 2 runs, with delays of up to 2.2 s |
| The same | Off | 14,000-14,200 | 11,000 | 3 s | 6 s | Kept up |
| 20% updates, 200 | Default | 19,600-29,100 | 18,000 | 2 s | 17 and 9 s | Kept up, 2 runs |
| The same | Default | 17,300-38,600 | 24,000 | 2 s | **Not within 28 s**, twice | Fell behind, twice |

No run had an error or a wrong answer.

## Observations

- Routers stayed paced during most backlogs, contrary to the guess: on this host, few connections send 64 immediate requests in a row. The rows
  without pacing therefore stand for the guessed state, and they drained as fast.
- The run of the fourth row that did not recover was 1 s behind before its pause. Its rate varied between 3,300 and 18,600, and pacing stopped and returned
  with it, since a router needs 1,000 requests/s to pace. In later runs with CPU time by thread, dips to 7,000 coincided with RocksDB's threads taking up to
  a third of the members' CPU, and ended with them. That run has no such record.
- In the last row the limit was the pool, with or without the pause. Its 200 connections carried 17,000 to 22,000 while paced, and 38,600 in one closed loop that
  was not. So a busy host can hide a closed loop from the pacer, and a pool that is too small for the paced latency then stays behind.

## Not covered

Separate machines, TLS, several shards, and the 50 routers per primary of that run. With more routers, an unpaced primary shares fewer system calls between requests.
