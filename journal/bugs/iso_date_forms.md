# `$toDate` refused forms of ISO 8601

**Found by** a tester of clients and queries (a model).

**Symptom:** `20240115`, `2024-W03-1`, `2024-015`, `2024-01` and `2024-01-15T10Z` silently gave `onError`.

**Cause:** The parser tried seven fixed formats.

**Fix:** `src/query/expression/iso_date.cc` parses the grammar, because Abseil's formats have no week or ordinal dates. Its cases
were recorded on MongoDB 7.0.34. That reads `T1030` as 10:29:50, and refuses `2024-032`
and `20240115T10:30:05.25`. None of that is copied, and the differential test omits those forms.

**Tests:** `tests/regressions/clients/command_differences.py convert_iso_8601_forms`, `iso_date_test.cc`, and the differential
test.
