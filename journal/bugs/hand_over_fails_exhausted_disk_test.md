# A hand-over failed the test of commits on an exhausted disk

`tests/faults/full_disk_transactions.test.js` got code 251 instead of 14031 once in a run of all tests, and then in 3 of 148 runs with 12 to 14 copies at once. A tester (a model) had seen that code on 0.3.0 too.

In all three logs, the primary logged `primary_stalled` about 200 ms after the update that exhausts its disk, and handed over. A failover aborts open transactions, so 251 is the right answer, and the test was wrong to exclude one.
It now repeats an attempt that got 251 only if the shard has had an election during it, and still requires 14031 in the end. One of 140 further runs met the hand-over in a snapshot read, which is now repeated in the same way.

Why the disk stalls is open. With `election_timeout_ms=3000` and 18 copies at once, 6 of 144 runs still failed, four by a failover and two without a commit that failed, and the others took 12 s or more instead of under one. So the
log probably waits for room instead of being slow, although a shard should refuse a write before that. That set-up was not run on 0.3.0.
