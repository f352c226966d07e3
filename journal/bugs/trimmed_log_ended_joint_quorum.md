# The two retained voters stopped being a quorum once the log was trimmed

**Found by** a tester of elections and streams (a model), on real processes.

**Symptom.** A replacement was interrupted at four voters, and the old member and its successor died. The two others served until their logs were trimmed
and both had restarted. Then they elected no primary.

**Cause.** The names of the retained voters are valid only in an entry of the term that they state. The stored membership does not record its entry's term,
so a member whose log no longer held the entry dropped the names.

**Fix.** Every term begins with a membership entry, so the last applied membership has the term of the last applied entry. No format changes.

**Tests.** `RetainedVotersElectAPrimaryAfterTheirLogsAreTrimmed` in `src/replication/membership_test.cc`, and
`tests/regressions/replication/two_of_four_voters_elect_primary.py`. `successor_dies_after_promotion.py` no longer stays at four voters, because the removal
follows at once; the new script pauses the command before the promotion, and asserts that no removal happened.
