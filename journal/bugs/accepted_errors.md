# Checks accepted errors without their cause

**Found by** a review of the fault tests (a model).

**Symptom:** The simulator, `tests/hostile` and `tests/promises` accepted every code 286 and every gap in the archive. One damaged
store permitted code 96, and one full disk 14031, for a whole seed. `tests/hostile` ended each multi-document update after 5 s, and
compared no retry in which a statement had failed or matched nothing.

**Fix:** `simulation/log_trim_monitor` and `tests/harness/log_retention.js` read the members' segment files at the moment of a refusal.
A reading at the end of the run would excuse nearly everything, because short logs are all trimmed by then. `simulation/disk_error_monitor`
watches the members' replies, and permits a code only to the operations in flight when an entitled member reports it.

First versions raised three false alarms:

- A large write's entry needs the earlier entries with its fragments, so a log can reach back to a position and still lack a later change.
- A new primary answers a retry with the 14031 that its predecessor recorded.
- The message tap did not see requests that are sent in fragments, nor their replies. It now assembles them. A fault of one method
  still cannot drop or delay such a message.

With a window of 4 KiB the archiver may lose the idle config log at every poll, so only larger windows must let it catch up.

**Found with them:** `unknown_member_holds_history.md`, `archiver_spins_at_trimmed_fragments.md`, `claim_report_during_rebuild.md`, and
upserted ids beyond their limit (`oversized_reply_of_applied_write.md`).

**Tests:** Seeds up to 307 catch the mutations `followers_history_ignored`, `archive_gap_after_any_failure`, `damage_reported_early` and
`free_space_noticed_late`. A build that refuses some reads of changes fails `tests/promises` and `tests/hostile`, and one that records no
failed or unmatched statement fails `tests/hostile`.

**A second review** (a model) narrowed two of these checks. A position without `_history` could get code 286 at any time after a recovery
with an outdated voter; it must now lie between the last surviving entry and that recovery. The roll-forwards had come to follow up to 30 s
of archiving, and again follow 2 s. A router that refuses every such position fails 3 of 256 seeds, and an archiver whose every second
start takes 3 s fails 3 of 40; the former checks accept those seeds.
