# compare-members did not name damage

Found by `tests/faults/corruption.test.js`, which failed in one whole run and in 2 of 4 repetitions. Two members had reported checksum mismatches,
but the last line said only that the third "could not be compared".

## Cause

Each member's error replaced the previous one, and the third had just restarted, so it held no snapshot.

## Fix

Damage outranks other errors. That test then passed 6 of 6 times. A member that is still starting at the cut is still not compared.

## Test

`MemberComparisonTest.DamageOutranksAMemberWithoutASnapshot`
