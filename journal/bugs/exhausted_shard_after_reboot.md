# A shard without a free byte served no reads after a reboot

**Found by** a tester of the core (a model).

**Symptom:** With its ballast used up, a rebooted shard elected a primary but refused reads. With two shards, a reboot
of the config members instead stopped the listings of every database.

**Cause:** Both the shard's confirmation and its acceptance of the catalog's history needed a log entry.

**Fix:** The confirmation takes effect on the primary before it is logged. A config primary that verifies its catalog
first asks each shard only to check the history.

**Tests:** `tests/regressions/storage/exhausted_shard_reboot_refuses_reads.py`, with and without `config`.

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

## The followers lacked more than the ballast's share

**Symptom:** The case that must pass still failed now and then, after about 110 s, with "found no primary".

**Cause:** 275 plain runs did not show it. The duration gave it away: at 1.5 s per failed update, the primary had logged some 70 updates alone. That needs a follower
whose ballast is large and which still stores nothing. Pausing one follower at the start showed it, in 2 of 16 runs with pauses of 1 to 6 s. It falls off the
shrunken log, and its rebuild finds no space. The other follower is exhausted, so nothing commits, but the primary goes on logging until its own ballast is used up.
After the reboot it has the longest log, by 1.4 MB, and nobody can store its first entry. The first guess, that hand-overs had spent the share, was wrong:
none of the first 220 runs had two members without it.

**Fix:** The backlog is prevented. A follower reports how many unsynced bytes its ballast guarantees, and the primary appends an entry only while a quorum can store
it and all before it (`SpaceAdmission`). The guarantee keeps 512 KiB, the largest entry, above the last mebibyte, because the size of the next entry is unknown when it is admitted.

| Rejected | Why |
|---|---|
| Electing a shorter log | After a reboot, nobody knows that the longer one's end is uncommitted |
| A primary truncates its own uncommitted entries when it steps down | It is safe, but each refused write would cost an election, and a crash can come first |
| Serving the keys that the backlog does not touch | The busiest documents are the ones in the backlog |
| A follower acknowledges an entry's identity without its bytes | Reads would return values that one disk holds |
| A ballast that covers `max_pending_bytes` | 32 MiB more for every member of every test cluster, and write-backs take it first |
| Refusing only once a follower's write has failed | The entry that failed may need more than the share |

**Tests:** All forms of the case, and `SpaceAdmissionTest`.
After the fix, 350 of 350 runs passed: 100 plain, 50 of each other form, and 50 with a follower that was paused for 4 or 6 s.

## The winner itself had no space

Those runs were not enough: 1 of 75 further ones failed. A former primary had spent its whole share on catching up after a hand-over, and after the reboot it won with a log
as long as the others'. They could store its first entry, but a recovering primary must store that entry itself. It now steps down after two election timeouts, by when the
others have its log, and like a halted member it campaigns only if it has refused a shorter log. A longer election delay would not do, because the members start at different times.

**Test:** `SpaceAdmissionTest.AWinnerWithoutSpaceYieldsAfterAPowerCut`.
With it, 150 of 150 runs of the form `large` passed; at the former rate, that alone proves little.
