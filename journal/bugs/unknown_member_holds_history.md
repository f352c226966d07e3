# A stream lost its history although a new member held it

**Found by** the simulator, in one of 900 seeds with a stream, once code 286 needed proof.

**Symptom:** During the replacement of a member, a stream failed with code 286. The successor's log started at index 1.

**Cause:** The router asked each member that it knew. A refusal for a trimmed log did not carry the membership, so it never learned of the fourth.

**Fix:** That refusal carries the membership, as other role refusals do, and `fetch_changes` goes on until it has asked every member. The
archiver uses the same function. A member of protocol version 2 sends no membership, and a router of that version ignores it here.

**Test:** `ChangeHistoryScenario.MemberThatTheReaderDoesNotKnowMayHoldTheChanges`.

## While the addition is uncommitted

**Found by** seed 87000730, in a sweep run by a model. The refusal carries only the committed members, so a learner that had been added 13 ms earlier was not asked. That one was still
empty, but a learner pulls entries before its addition commits. A member whose log has a newer membership now answers with a resumable error. The check is unchanged.

**Test:** `ChangeHistoryScenario.MemberWhoseAdditionIsUncommittedMayHoldTheChanges`.
