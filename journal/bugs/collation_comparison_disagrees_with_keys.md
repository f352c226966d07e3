# With `numericOrdering`, 11 equalled 101 unless an index served the query

Found by a tester of libraries (a model), with Arabic, Persian, Devanagari and full-width digits.

## Cause

ICU's comparison skips a common prefix, even where that ends inside a number. It also disagrees with the sort keys under `alternate: "shifted"` and `backwards`, and, as random tests then found, at strength 5 and, once in 12 million pairs, under `normalization`.

## Fix

Under these five options, texts that are not both ASCII are compared by their sort keys. Such a comparison reads both texts to their ends. Stored keys are unchanged.

## Test

`tests/regressions/libraries/numeric_collation_matches_other_numbers.py`, and `ComparisonsAgreeWithKeysAfterACommonPrefix`, which was run once with 17 million pairs.
