# The tests of limits counted freed memory

**Found by** a run of the whole test suite, and traced by a developer (a model).

**Symptom:** A primary of `tests/limits/queries.test.js` aborted with `bad_alloc`, in 1 of 24 repetitions too.

**Cause:** The tests limited each node's data segment to 1 GiB. That counts thread stacks and address space that
jemalloc has freed but keeps mapped. The primary's resident peak was 485 to 496 MiB in every run that passed, while its
data segment was between 840 and 992 MiB.

**Fix:** Each test now checks that no node's resident peak exceeds 640 MiB, which the former limit allowed. The limit on
the data segment, now 1.5 GiB, only ends a node that runs away. An allocation between the two limits that is never
touched no longer fails a test.

**Tests:** With a limit of 400 MiB the check fails for that primary.
