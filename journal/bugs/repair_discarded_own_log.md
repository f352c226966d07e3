# A repair discarded the only copy of the last writes

**Found by** a tester of other reports' leads (a model).

**Symptom:** A member's store did not open for 8 s while the primary's disk was lost. It copied a lagging follower and set its own log aside.
A third or more of 1,500 acknowledged documents were gone.

**Cause:** The repair took the oldest `.segment` for the start of the log, although condensed segments followed it and cannot be replayed.

**Fix:** The log starts after the last condensed segment. A corrupt entry makes the same gap, so the repair also scans the log from the offered state. It refuses
a state that costs entries beyond every peer's log, unless the set has a primary or every peer has a log. Refusing always would stop a set after a power cut
with one damaged member. The cost is that such a member waits until its peers return or an operator empties it.

**Tests:** `tests/regressions/leads/repair_discards_log_after_condensed_segment.py`, also with `--damaged-log`.
