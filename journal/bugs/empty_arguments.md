# An empty argument counted as an absent one

Found by a tester of open leads (a model). With an unset shell variable, `roll-forward --before ""` applied the mistaken drop, and `restore --collection ""` restored everything. Both exited with 0.

## Cause

Each command tested its strings with `empty()`. Only `--directory` refused an empty value.

## Fix

One loop adds the check to every option of every command, so a new option cannot lack it. No option gives an empty value a meaning.

## Test

`tests/regressions/leads/empty_arguments_count_as_absent.py` fails on commit ac39d7a7 and passes with the fix.
