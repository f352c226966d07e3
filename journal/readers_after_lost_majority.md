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
reboot: the new primary completes the whole outage, so the tokens of other sets' events fall there too. It now applies only to the set of
the token's own event, and to the archiver, whose position is each set's own. A stream that resumes from any other token still misses the
loss (`--resumed --batch-token`, open); that needs the recovery's entry to say whether entries may be lost.

## Test

`tests/regressions/streams/readers_skip_writes_after_lost_majority.py` fails on commit 69cc460 and passes with the fix, also with `--resumed`.
