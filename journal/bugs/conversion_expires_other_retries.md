# The conversion of one key fails the retries of other documents

**Found by** a tester of the recent fixes (a model).

**Symptom:** A retryable update on b21c06d changed a document on each of two shards. The upgrade sent a third document
from one shard to the other, and the retry then failed with code 217. Nothing was applied twice. Commit 69cc460 returns
the first reply, but [misplaces the third document](retry_after_key_conversion.md).

**Cause:** The sender's marks arrive as expired, because their retry records stay with the sender. For an equal
transaction number that also voids the receiver's own records.

**Decision:** A stated limit of the upgrade from b21c06d, which stops the whole cluster anyway. The receiver cannot tell from a mark whether that transaction
changed the document that it adopts, so it refuses. Answering would need the sender's retry records, with their keys converted.

**Tests:** `tests/regressions/upgrade/conversion_expires_other_retries.py`.
