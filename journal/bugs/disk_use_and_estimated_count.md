# `allowDiskUse` was ignored, and a large unfiltered `count` is an estimate

**Found by** a reader who compared the manual's promises (a model).

**Symptom:** The manual said that unsupported options are refused, and that `allowDiskUse` has no effect. One page called counts exact, and
another only below 1,000,000 documents.

**Decision:** The option permits spilling and does not change a result. Refusing it at once would break programs that follow the manual of
69cc460 and never reach the limit. It is refused where it would matter: the error 292 of a sort or a group now names it.

An unfiltered `count` is what drivers send for `estimatedDocumentCount`, which is an estimate in MongoDB too. Making it exact takes a scan, so
programs that poll it on a large collection would time out; or totals in every log entry, which a member of 69cc460 would not maintain. The second was [built later](../exact_counts.md).
`countDocuments` is exact at any size. The page of the promise check described only its own small collections, and now says so.

**Test:** `tests/limits/requests.test.js` checks the message.
