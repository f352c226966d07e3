# A roll-forward of small documents took 3 GiB

Found by a tester of change streams and the archive (a model). The manual promises about 1 GiB.

## Cause

Partitions were sized by bytes alone, and by a guessed compression ratio.

## Fix

Each document and change counts 400 bytes more, and a first pass over the archive counts the changes. That pass also finds a gap
before anything is written.

## Test

`tests/regressions/streams/roll_forward_memory_with_small_documents.py` fails on commit 69cc460 and passes with the fix.
