# A bulk write failed on a version that its own earlier statement had replaced

**Found by** a tester of the latest fixes (a model), on real processes.

**Symptom.** Statement 0 of an ordered bulk write corrected or deleted the only document on which the filter of statement 1 fails. A searching `updateOne` or
`deleteOne` as statement 1 still failed with code 241.

**Cause.** The search scans the applied state and then merges the pending writes. An error of the scan ended it before the merge.

**Fix.** If a batch fails while its range has changed documents, the search waits until all appended entries are applied, and begins again. It does so once, which
covers every earlier statement of its request and cannot loop. A later failure can stem only from a version that was current during the statement.

**Cost.** A search that does fail, beside other writes to its range, waits for one commit and scans once more. Other searches are unchanged.

**Test.** `tests/regressions/clients/filter_fails_on_superseded_version.py`.
