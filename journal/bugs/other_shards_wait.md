# Requests for other shards wait behind a stalled or slow one

**Found by:** A comparison of the manual's promises with its figures (a model). It gave three leads.

| Lead | What was run | Result |
|---|---|---|
| Requests behind a blocked drop get no code 462 | The promise check's stalled-shard test with `PROMISE_ROUNDS=18`, once | Passed in 374 s, with 83 drops, 30,423 replies of code 462 and no violation. `CatalogGate` was added after the failed run, and the manual had kept the caveat. `tests/cluster/stalled_shard.test.js` covers it. |
| `shard-without-writes` delayed the other shard by 3.5 s | That case three times, on six CPUs shared with other work | Not reproduced: read p99 of 4.7, 4.9 and 44 ms. The last misses the target of 10 ms. |
| A slow shard fills the pools | `tests/regressions/limits/slow_shard_fills_pool.py` | Reproduced: a read of the healthy shard took 8.0 and 8.9 s, and 18 ms with a sufficient pool. **Open.** |

**Cause of the last:** Each answer within 2 s counts as progress, so the gate never closes, and the queue is in the driver.

**Why it is open:** Only a reply frees a connection, so a router can help only by failing requests that would succeed. No new rule was built.

- Counting late answers as a stall was [tried earlier](../shard_isolation.md#probes-in-place-of-a-longer-timeout). It failed up to 21,500 writes on a throttled link, which
  must cause no error.
- Refusing only while nearly all client connections wait for one late shard would fail the same writes, and those of a client that uses only that shard. A
  router sees neither a pool's size nor what waits for it.

**No rule can avoid that.** Take one client whose pool of 40 is full of slow updates, in two runs: in one a read of the healthy shard waits in the driver, and in the other nothing does. The
router receives the same bytes in both, so it acts alike. To serve the read in time it must answer an update before the shard has, and the only true answer is an error. It then fails
that update in the second run too, although the shard would have served it.

| Way to free a connection | Why it fails |
|---|---|
| Acknowledge the write early | It is not yet on a majority |
| Refuse it with a label that makes the driver retry | Drivers retry a bounded number of times, and some writes never, so the application sees errors |
| Close the connection | The same, and drivers then clear the whole pool |
| Advertise further addresses, each with its own pool | A driver does not discover routers, and selects among them without regard to the shard |
