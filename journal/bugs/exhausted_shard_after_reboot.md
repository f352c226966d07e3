# A shard without a free byte served no reads after a reboot

**Found by** a tester of the core (a model).

**Symptom:** With its ballast used up, a rebooted shard elected a primary but refused reads. With two shards, a reboot
of the config members instead stopped the listings of every database.

**Cause:** Both the shard's confirmation and its acceptance of the catalog's history needed a log entry.

**Fix:** The confirmation takes effect on the primary before it is logged. A config primary that verifies its catalog
first asks each shard only to check the history. **Still open:** If the followers lack more of the primary's log than
the ballast's 512 KiB for elections, no quorum can store the first entry of a term. Electing a shorter log instead could
lose writes, since a rebooted member cannot know what was committed.

**Tests:** `tests/regressions/storage/exhausted_shard_reboot_refuses_reads.py`, with and without `config`. Its `backlog`
case is expected to fail.

A reviewer (a model) found that the set-up took any failed update for exhaustion, so that some runs tested nothing. It now
also requires two ballasts of at most 1 MiB.

With updates of 200 kB, 3 of 414 runs then ended without a primary. In the two whose logs were read, the primary had handed over during the last
update, and both followers had spent their 512 KiB on its successor's entries: the open bug. That form is the open case `large`. The case that must
pass uses updates of 20 kB.

A second reviewer (a model) showed that the restart then often freed room for the confirmation's entry, so the binary from before the fix failed only
1 of 7 runs. With `config` it failed 6 of 7. The case `trimmed` also removes the spare segments and shrinks the ballasts, with which that binary failed 10 of 12.
It is open, because 2 of 70 runs of the fixed binary ended without a primary; their logs were not read.
One set-up in 270 timed out on a busy
host, for an unknown cause; it now also ends at a refusal with code 14031, and may take 180 s.
