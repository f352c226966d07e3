# A stream failed with code 286 after a reboot with one empty and one lagging member

**Found by** sweeps of fresh seeds (run by a model): 73001907 and 81003333.

**Symptom.** No write was lost, but a token from the second of the set's last entry did not resume.

**Cause.** A primary closed a time within its last entry's reservation without logging it. After the reboot, two voters lacked a committed entry, so the
recovery counted as lossy. A token after the last surviving entry may then have seen entries that were given up.

**Options.** The disks at the election are the same with one lagging and one lost disk as with two old ones, so no rule for the tally separates them.

| Option | Why not |
|---|---|
| Call a recovery lossy only if two voters lack an entry that all three are known to have held | It misses a real loss if the lagging member caught up in that second |
| A digest of every set's last entry in the token | Each reply would need the times of all entries, and each token more bytes |
| Advance the clock past the reservation after a closed time | The step spreads, and every idle set then renews its reservation |

I built none of these.

**Fix.** The ambiguous token is no longer issued. A primary uses a reservation only while every voter holds its entry, and otherwise commits an empty entry after
the time. With one bad disk, a lossy recovery needs an intact voter that lacks a committed entry. If that is the last entry at the closing, the time was logged; if
it is a later one, its time is later. Either way the winner's log passes the token. The tally and the checks are unchanged, so two old disks still cause code 286.

Both seeds pass, but the new entries also change their traces, so the script is the evidence.

The argument holds for the four voters of a replacement too, where a successor may lag. Seed 7200041 once failed with code 286 during a replacement on
an intermediate build. It passes before and after this fix, so I cannot tell whether it had this cause or one of [two others](unknown_member_holds_history.md).

**Cost.** While a voter is down and a stream's time advances, an idle set commits up to 20 empty entries a second instead of one, each a batch of 4 KiB, and a poll may wait 50 ms
for the next. A healthy set may add as many, when a poll arrives before the slower follower's acknowledgement. Neither was benchmarked.

**Tests.** `tests/regressions/streams/lagging_and_empty_members_end_stream.py`; `src/replication/closed_time_test.cc`. There,
`SuccessorOfIsolatedPrimaryStartsAfterItsClosedTime` now lets the third member acknowledge before it isolates the primary.
