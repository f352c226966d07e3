# A failed unique build lost its keyValue

Found by a tester of the commands' identities (a model), in that new code. Of 60 concurrent unique builds over a duplicate of 300 bytes,
3 to 7 failed without `keyValue`.

## Cause

A command's record truncated an error above 512 bytes, and relied on the collection's copy for the first reply. A queued build could
erase that copy before the waiting request read it.

## Fix

The records of the last 8 finished commands keep errors of up to 64 KiB. A later repetition still gets the code without the details.

## Test

`tests/regressions/routing/queued_build_loses_key_value.py`
