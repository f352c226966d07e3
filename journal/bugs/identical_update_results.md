# Updates with an identical result were not counted

**Found by** the differential test; the manual listed it as a difference.

**Symptom:** `$unset` of a null array element gave `nModified` 0 and no event. MongoDB 7.0.34 gives 1 and an event. The same held for
`$inc` and `$mul` on NaN, and for `$push` with `$sort`, or with a `$slice` that removes what it adds.

**Cause:** A document counted as modified only if its bytes differed.

**Fix:** The update lists the values that such an operator wrote, also for `$currentDate`, which can repeat a millisecond. The write is then
logged, and its description names them.

The first version also counted the sort of an empty array, which MongoDB does not; a tester of this fix (a model) found that. It also missed that MongoDB counts an
identical replacement, or result of a pipeline, that does not begin with `_id`; its event is `replace`. `count_identical_replacements` shows that.

**Cost:** These updates write the document again.

**Tests:** `tests/regressions/clients/command_differences.py count_identical_results`, `clients/sorted_push_on_empty_array.py`. The differential test no longer accepts a lower
`nModified`; 200,000 commands from seed 1000 showed none.
