# A roll-forward silently omitted a collection whose drop was unfinished

Found by a tester of open leads (a model). A roll-forward of a roll-forward, to just before the drop, had 0 of 30 documents and exited with 0.

## Cause

A backup omits a collection whose drop has begun, and lists it in `unfinished_drops`. Only `--before` read that list, the result did not inherit it, and backups of 0.2.0 have none.

## Fix

The result inherits the list. The roll-forward also reads the config service's archive past its end time: a drop of a collection that the input never had was unfinished. That covers the
backups of 0.2.0 and the results that 0.3.0 has already written, except for a rename that replaces its target.

Without `--before`, refusing was the first plan. It lost, because an operator whose cluster died during the drop would get none of the other collections' later writes. The command
writes the result, names the missing collection and exits with 1.

## Test

`leads/roll_forward_output_forgets_unfinished_drop.py`, also with `first-command`, and `streams/roll_forward_omits_collection_before_drop.py previous-backup`, in `tests/regressions`. Each fails on commit ac39d7a7 and passes with the fix.
