# A load that is resumed after a second loss undoes deletes (open)

**Found by** a tester of the recent fixes (a model).

**Symptom:** `restore --shard` was killed during its load, and the same keys were then lost again: with the same shard,
or with one to which their range had moved. The two losses were loaded by two commands, and documents that a client had
deleted between them returned.

**Cause:** A load records its backup and the losses that it covers only at its first start, so a resumed load and the
later loss's load both insert those keys.

**Fix:** None. The tester proposes to subtract, at every start, the keys of each later loss that the same backup can
serve. That was not attempted.

**Tests:** `tests/regressions/operations/resumed_load_undoes_deletes.py`, with and without `moved`; expected to fail.
