# `startAtOperationTime` continued from a history that old disks gave up

**Found by** a tester of elections and streams (a model), on real processes.

**Symptom.** Two members returned with older disks after a reboot. A consumer that continued from the `clusterTime` of a given-up insert got no error.

**Cause.** A time, unlike a token, does not say whether it was chosen before or after the recovery. It failed only if the election had needed
`trust-disk` or a majority of empty disks.

**Options.** Refusing every time between a set's last entry and its recovery would follow each power cut, and for an idle shard that interval can be days.

**Fix.** A vote reports the voter's last entry and commit index, and the recovery's first entry records what they show:

| Evidence | Meaning | Effect |
|---|---|---|
| A quorum lacks an entry that some voter knows to be committed | A disk was rolled back | As for empty disks: also a token from the last entry's second fails |
| One voter lacks such an entry, or its log ends a term or over a second earlier | It was absent, so the two others may have committed alone | A time after the last entry's second fails |

An empty voter of commit 69cc460 reports no index, and was not counted. It is now recognized by knowing no disk epoch. A winner of that commit marks no
recovery at all, so the guarantee needs an upgraded winner.

**Cost.** If a member was down before a power cut of the two others, a start time within the outage fails with code 286 although nothing was lost.
Tokens still resume, and so does a time before or after the outage.

**What remains.** If both copies end where the third member's log ends, every disk equals that of a power cut, and so does the request. No rule can
refuse one and serve the other (`equal-logs`, open). The same holds for a token from the last entry's second, unless a quorum lacks a committed entry.

**Tests.** `tests/regressions/streams/start_time_in_given_up_history.py`, also with `newer-copies` and `previous-release`;
`resume_from_given_up_history.py old-disks same-second`; `power_cut_breaks_stream_resume.py` for the false error; `src/replication/core/election_tally_test.cc`.

**Later.** [Gaps and closed times as log entries](../history_gaps.md) replaced this fix, and closed what remained.
