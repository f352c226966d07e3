# Streams and the archiver skipped writes after a lost majority

Found by a tester of change streams and the archive (a model). After two members lost their disks, an open stream and the archiver
missed as many new writes as the log had been shortened, without an error.

## Cause

Readers continued by log index alone, and the new history reused those indexes.

## Fix

A reader sends the time of its last entry with the index. A member whose entry has another time, or a confirmed primary whose log
is shorter, fails with code 286. The time was chosen over the term because a member knows that of its last applied entry without a
read. A reader that is behind costs one more entry read per call.

After such an error the archiver leaves a gap of at least one tick, so that no roll-forward joins the two histories. It continues
with the oldest readable entry and not with the present, so a backup taken just after the recovery can be rolled forward.

A resumed stream or a restarted archiver has only a time. A set closes no time beyond the reservation of its last entry, so a time that
it once closed, and that now lies past the reservation of the entry before a recovery's term jump, proves a loss. Failing at every
jump was rejected, because a power cut of the whole set causes one too. A position within that reservation, which is at most the rest of
the surviving log's last second, proves nothing; such a reader continues with every later write.

I first applied that test to every set of a resumed stream. A tester of this change (a model) showed a false code 286 after a plain
reboot: the new primary completes the whole outage, so the tokens of other sets' events fall there too. Restricting it to the set of the
token's own event left every other token unchecked, and drivers mostly resume from a batch's token.

## Second fix

A reply now lists the recoveries among the entries that it read, and the reader decides.

| Case | Evidence |
|---|---|
| A token within an outage, issued after the recovery | It carries that recovery's time as a suffix, which is the same on every router. A token without it was issued by the lost history. |
| A token within the last entry's reservation | The recovery's first entry says whether it needed `trust-disk` or a majority of empty disks. This is the common case, because a follower is usually milliseconds behind. |
| The token of an event of that set | No event lies between the two entries, so the test is exact. |
| `startAtOperationTime`, and its first token | No set need have closed that time, so only the flag counts. |

The flag alone would miss two old disks, and the suffix alone the last second. After `trust-disk`, a token later than the last surviving entry fails even
if nothing was lost. [start_time_in_given_up_history.md](start_time_in_given_up_history.md) extends the flag to old disks and states what remains, and
[token_across_releases_after_power_cut.md](token_across_releases_after_power_cut.md) moves the suffix to a field of its own.

## Test

`tests/regressions/streams/readers_skip_writes_after_lost_majority.py` fails on commit 69cc460 and passes with the fix, also with `--resumed`
and `--batch-token`. `resume_from_given_up_history.py` covers old disks and the last second, and `power_cut_breaks_stream_resume.py` the false error.
