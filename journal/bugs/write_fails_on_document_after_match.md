# A single-document write failed on a document after its first match

**Found by** a tester of the clients (a model).

**Symptom:** `updateOne`, `deleteOne` and `findAndModify` failed with code 241 when the filter failed on the second
document, although the first matched. MongoDB writes the first.

**Cause:** The search reads up to four matches ahead, for queues, and reported any error of that batch.

**Fix:** After such an error the search starts again and stops at the first match, so a failing write reads its
documents twice. `count` with `limit` still evaluates its filter on every document.

**Tests:** `tests/regressions/clients/write_fails_on_document_after_match.py`. Its `count` case is expected to fail.
