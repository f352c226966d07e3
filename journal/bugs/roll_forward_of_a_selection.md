# A roll-forward of one collection invented others

Found by a tester of the operator's tools (a model). The result of `--collection`, rolled further, listed another collection with
only its later documents, and verified.

## Cause

The replay takes any change of an unknown incarnation for its creation, and the manifest did not record the selection.

## Fix

The manifest marks a selection, whose roll-forward keeps that collection alone. A selection has no users. One that commit 69cc460
wrote has no mark; the state of the changed record cannot replace it, because a whole backup omits a collection that is being
created.

## Test

`tests/regressions/operations/roll_forward_invents_partial_collection.py` fails on commit 69cc460 and passes with the fix.
