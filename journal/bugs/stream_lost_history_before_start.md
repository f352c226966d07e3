# A stream failed for entries before its start

**Found by** the simulator, once it required proof for code 286, and then reproduced on real processes.

**Symptom.** A stream resumed through a deposed primary that had been frozen, and then failed with code 286, although two logs held every change after its token.

**Cause.** A member whose log had not reached the reader's time answered with the index after its last entry. The reader then needed all entries from there,
also those before its time. A start time in the future has the same effect.

**Fix.** Such a reply has no index, so the next request searches by time again.

**Test.** `tests/regressions/streams/stream_loses_history_before_its_start.py`.
