# Readers that were behind at a lost majority omitted writes that had moved

**Found by** a tester of the operator's tools (a model), on real processes.

**Symptom.** Clients wrote to a range, the range moved, and the donor then recovered from a follower that had neither. An archiver that had been stopped logged
no gap, and `roll-forward` lacked 89 live documents. A stream that resumed from before the writes skipped them.

**Cause.** Readers failed only if their own position was in the history that was given up. From an earlier one they assumed that its writes existed nowhere, but a
migration copies them without change records.

**Options.** Failing at every lossy recovery would also follow one lost disk beside a lagging member, which loses nothing. The exact test is whether the donor's fence was
given up, but its time would have to pass through both shards and the catalog. I built neither.

**Fix.** At each recovery of a shard, a reader searches the config log between the last surviving entry and the recovery for a commit of a migration from that
shard. A commit alone may follow a power cut of a fenced donor. So it counts only if the recovery is lossy, or if the donor had confirmed the decision before it. A
stream then fails with code 286. The archiver keeps the changes up to the last surviving entry, and leaves a gap up to the recovery.

**Cost.** A reader needs the config service to pass a shard's recovery, also that of a power cut. The stream's collection is not considered. One lost disk and one
lagging member, with a power cut between a fence and the logged decision, cause a needless gap.

**What remains.** Nothing is detected if old disks look like a power cut and the donor also failed between its fence and its confirmation, or while the config
primary is of commit 69cc460. If the config log no longer holds the interval, only a lossy recovery counts.

**Test.** `tests/regressions/streams/lagging_readers_omit_moved_writes.py`, also with `old-disks`. With `previous-config` it is an open case, which shows the loss under a config service of
69cc460. No script shows the other two.

**Later.** [Gaps and closed times as log entries](../history_gaps.md) replaced this fix, and closed what remained.
