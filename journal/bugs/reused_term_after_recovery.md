# A term was used twice after a recovery

**Found by** a tester of replication (a model), on real processes.

**Symptom.** One member misses an election and some writes, and the other two lose their disks. After a unanimous election or
`trust-disk`, the survivor won a term that the lost history had already used. A member that returned with that history matched the
new log by index and term and diverged silently. Once it was primary, about 20 of 100 writes that were acknowledged after the
recovery were gone.

**Cause.** Raft's log matching needs voters that remember their terms. A recovery counts voters that have forgotten them.

**Fix.** An election without a quorum of intact disks takes its term from `Core::choose_recovery_term`: the time in microseconds,
at least 100,000 above the known term, plus a random part. A random jump alone would not order two recoveries that know nothing
of each other. An identifier beside the term would change the log format and every message that names an entry. A real vote that
turns out to be such an election, in an ordinary term, does not count. A set's first election does not jump, because its
identifier is new. Disk epochs were reused in the same way, and now jump to the term.

**Sibling.** A returning member whose log was trimmed beyond the end of the new log skipped every entry as already committed,
acknowledged it, and served follower reads from the old history. The first fragment of a session is now compared with the commit
index. A follower without an entry since the recovery serves neither reads nor checkpoints.

**Cost.** A power cut of a whole set cannot be told from two old disks, so it also gives a term of 16 digits. Each step of the core
reads the wall clock; that was not measured.

**Tests.** `LostMajorityTest` and `LostHistoryTest` in `src/replication/recovery_test.cc`; `unanimous_election_reuses_term.py` and
`trust_disk_reuses_term.py` in `tests/regressions/replication`.
