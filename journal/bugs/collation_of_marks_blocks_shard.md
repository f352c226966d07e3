# One string under a collated index stopped its shard

Found by a tester of libraries (a model), with 80,000 times U+0F71. The test of the fix then found four characters for which ICU 72 never returns under `normalization`: U+0438, U+0301, U+1D165, U+0344.

## Cause

ICU orders a run of combining marks by insertion, and searches the rest of the run for each mark that can begin a contraction. Its iterator also loses its position at a mark above U+FFFF.

## Fix

`src/document/combining_marks.h` orders the marks of such texts itself, and ends a run after 64 marks that begin contractions. Every comparison and key passes through it.

| Option | Why it lost |
|---|---|
| Refuse long runs | Comparisons cannot fail, and a stored document would have become impossible to delete |
| Unicode's stream-safe format, which ends every run after 30 marks | Changes the stored keys of all longer runs under `normalization` or at strength 5 |
| Decompose the whole text | In Swedish, ICU gives `a` with U+0344 another key than its decomposition |

Keys can still differ from those of release 0.3.0 in two cases: a run of marks with more than 64 of U+0F71, U+0F7A, U+0F7C or U+0307, and unordered marks around one above U+FFFF under `normalization`, for which ICU's key was wrong.
No language has either. Keeping the first would keep the quadratic time.

## Test

`tests/regressions/libraries/collation_key_blocks_shard.py`, and three cases of `src/document/collation_test.cc`, one of which compares the keys with ICU's own.
