# A repeated replace-member failed in a mixed set

**Found by** a tester of upgrades (a model), on real processes.

**Symptom.** After one replacement under a new primary and one under a primary of commit 69cc460, repeating the second failed with "is not a member".

**Cause.** The command tells a repetition from a misspelled name by the list of removed names, and took any list that was not empty for complete. The old
primary does not extend it.

**Fix.** A new primary raises `recorded_version` with the version, as long as the two are equal. Once they differ, a name that is no member is accepted if
the successor already votes, which changes nothing.

**Test.** `tests/regressions/upgrade/mixed_replace_member_not_repeatable.py`.
