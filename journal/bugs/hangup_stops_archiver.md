# A closed terminal stopped the archiver

**Found by:** Reading the fix `hangup_stops_node.md` (a model).

**Symptom:** The archiver ended at SIGHUP without a message. The package has no unit for it, and `Restart=on-failure` in an operator's unit would not restart it.

**Cause:** Only nodes ignored the signal. By reading, its next warning would also have ended it, because `fmt::print` throws on a closed terminal.

**Fix:** It ignores the signal and a failed write to standard error.

**Test:** `tests/regressions/streams/hangup_stops_archiver.py`.
