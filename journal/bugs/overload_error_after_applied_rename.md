# Error 462 for a rename that was applied

Found by a tester of limits (a model). Under overload of the config service, 21 of 69 renames that failed with 462, "nothing was
applied", had been applied. Drivers repeat a command after 462.

## Cause

The router returned the error of its last attempt, and forgot that an earlier one had started. The same held for a command of several
requests, such as `createUser` and the refresh of the users after it.

## Fix

`CommandProgress` keeps the doubt of every attempt. A catalog command reports 462 only if its first request, which changes nothing, is
refused. Any later refusal becomes 262, also when nothing was applied.

## Test

`OverloadedConfigScenario.AppliedRenameIsNotReportedAsRefused`. `tests/regressions/limits/overload_error_after_applied_rename.py`
passes too, but its load no longer overloads the config service.
