# Joins of a view differed from joins of its pipeline

**Found by:** Two testers of queries (models).

**Symptom:** `$lookup` with several local values returned equal documents of a view once. `$graphLookup` returned one document of a view without
`_id`. Each subquery had its own `$$NOW`. All input documents of a batch shared one result of `$rand` or `$sample`.

**Cause:** A join removed duplicates by their bytes. It pinned the time, and decided whether to share results, from the command's text alone.

**Fix:** Rows count by their position in the first subquery that has them, and `$graphLookup` fails with 40271. Any pipeline with a subquery
pins its variables. The expansion of a view that draws random numbers tells every enclosing join, which starts its batch again with one
document at a time. Reading the definitions beforehand would cost every join a call, and would have to follow nested joins.

**Cost:** A join of such a view runs its subqueries in sequence.

**Tests:** `tests/regressions/reports/join_drops_equal_view_documents.py`, `reports/views_and_merges_differ.py` and
`queries/join_of_view_differs_from_its_pipeline.py`.
