# A duplicate key that is not UTF-8 made an undecodable reply

**Found by** a tester who followed earlier leads (a model).

**Symptom:** PyMongo raised `InvalidBSON` instead of code 11000.

**Cause:** `keyValue` copied the stored bytes, for `_id` and for other indexes.

**Fix:** One function builds both errors. It gives a value with invalid text in hexadecimal and adds `hexEncoded`. Unlike MongoDB,
it does so for text inside a subdocument too.

**Tests:** `tests/regressions/leads/unlisted_reply_differences.py key_value`.
