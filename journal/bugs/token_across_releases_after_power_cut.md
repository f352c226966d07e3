# Tokens from within a power cut failed during an upgrade

**Found by** a tester of elections and streams (a model), on real processes.

**Symptom.** After a power cut that lost nothing, a token that a router of commit 69cc460 had issued within the outage failed with code 286 on an upgraded
router. The upgraded router's token failed with code 260 on the other.

**Cause.** The recovery's time was a suffix of `_data`. The older parser refuses it, and a token without it counted as one of the lost history.

**Fix.** `_data` is that of 69cc460 again. A second field, `_history`, which that parser ignores, holds the config service's identifier and the recovery's
time. A token without the field says nothing about recoveries, and is checked as a start time is. A router also omits the field up to the time that it has
read from a member of 69cc460, because such a member reports no recoveries.

**Cost.** Each event is 31 bytes longer. A consumer that stores only `_data` gets the weaker checks.

**Test.** `tests/regressions/upgrade/previous_token_fails_after_power_cut.py`, also with `previous-primary`.
