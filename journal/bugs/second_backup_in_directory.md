# A second backup damaged the first

Found by a tester of the operator's tools (a model). Two `backup` commands with one `--output` both passed the check for an empty
directory, and the second overwrote files of the first, which had exited with 0.

## Cause

Nothing was written to the directory until the cut, two seconds after the check.

## Fix

`backup` and `roll-forward` create a claim file with a random name and list the directory again. Of two commands, at least one
sees the other. A claim is removed at the end, also after a failure, so a command that could not reach the cluster can be
repeated.

## Test

`tests/regressions/operations/repeated_backup_damages_first.py` fails on commit 69cc460 and passes with the fix.
