# Five differences for connectors were not listed

**Found by:** A tester of clients (a model).

**Symptom:** A transaction's event lacked `lsid.uid`. A rename between databases had one `rename` event on both sides, a stream that projects `_id._data` failed with 280,
and `explain` refused `$out`.

**Fix:** Events have `uid`: the SHA-256 of the user's checksum, which is all that the log holds. Without authentication it equals MongoDB's.

The others are listed in `compatibility.md`, because none is silent. Such a rename copies no document, so there are no inserts to report, and its event names both
collections. Accepting a token without `_history` would let a consumer give up the check of its cluster and of recoveries unknowingly.

**Test:** `tests/regressions/clients/connector_differences.py`.
