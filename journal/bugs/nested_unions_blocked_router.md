# Nested unions blocked a router

**Found by** a tester of extreme requests (a model).

**Symptom:** Other clients' pings took 1 to 2 s for as long as a query with tens of thousands of `$unionWith` stages ran.

**Cause:** Each union of a chain asked the whole chain below it whether it was exhausted, so one fetch was quadratic and never yielded.

**Fix:** Consecutive unions share one source with a list of subqueries. Remembering that an input is exhausted would not have helped while the first input has documents.

**Tests:** `tests/regressions/inputs/nested_unions_block_router.py`, and `limits/requests_at_limits_stop_no_loop.py pipelines`.
