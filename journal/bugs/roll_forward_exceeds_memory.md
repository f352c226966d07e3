# A roll-forward took gigabytes beyond its bound

Found by a tester of backups (a model), in two forms. 5,000 updates of one 1 MB document took 2.2 GiB. One incompressible document of 15 MB before 6 million small ones took 1.8 GiB instead of 0.6.

## Cause

The replay kept every patch after a document's last whole value, and one document has one partition, so more partitions did not help.

The estimate of an archive decodes a sample of its frames, by a budget of bytes. One large frame used up the budget, and its low ratio was applied to the next 170 MB.

## Fix

Beyond a thread's share of the memory, the replay keeps only a patch's position in the partition's file, and reads it again when it is due. The estimate also decodes every sixteenth frame.

## Test

`backup/roll_forward_holds_all_patches.py` and `backup/roll_forward_underestimates_memory.py`, in `tests/regressions`. Each fails on commit ac39d7a7 and passes with the fix.
