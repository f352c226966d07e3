# Updates ordered and indexed names with digits differently from MongoDB

**Found by** a tester of clients and queries (a model).

**Symptom:** The new field `10` preceded `09`, and `a.01` was no array element.

**Cause:** Only canonical array indexes were compared as numbers, and they sorted before every other name with a digit.

**Fix:** As observed on MongoDB 7.0.34, two names that start with 1 to 9 compare by length first, and all others bytewise. An
array index of an update may have leading zeros. Two names of one element are a conflict; MongoDB aborted on that update.

**Tests:** `tests/regressions/clients/command_differences.py order_zero_padded_fields`, `src/query/update_test.cc`, and the
differential test.
