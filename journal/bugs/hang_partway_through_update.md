# The generator missed a hang partway through a large update

**Found by** a review of the fault tests (a model).

**Symptom:** `tests/hostile` accepted a multi-document update that changed some documents and then hung.

**Cause:** An update of over 32 documents had a `maxTimeMS` of 5 s, and one changed document counted as progress.

**Fix:** The update has no `maxTimeMS`. After 5 s of an attempt, `tests/hostile/bulk_update.js` opens a change stream, and kills the
update at its next write. An update that has stopped writing is never killed, and exceeds the client's timeout. A killed update is
repeated with a `maxTimeMS` of 1 s, so expiry is still exercised. Two other designs were rejected without a trial: a repetition after
the timeout misses a hang that occurs once, and comparing scans lets the update write gigabytes meanwhile.

**Limits:** Code 286 on that stream counts as a write, although other clients may have filled the log. A long batch has [another check](hang_late_in_batch.md),
because its statements may rightly write nothing.

**Test:** In `tests/hostile/hostile.test.js` a proxy applies an update to 10 of 2,000 documents and then replies only to `maxTimeMS`. The
former check accepts that. With the 5 s lowered to 20 ms, 8 rounds watched 125 updates and killed 4, without a finding.
