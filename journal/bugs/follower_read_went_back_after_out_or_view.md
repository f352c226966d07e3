# A causal follower read went backward after `$out` or a read of a view

**Found by:** A tester of streams and follower reads (a model).

**Symptom:** A session ran `$out`, and a follower then returned the replaced collection. Another read a view's new definition, and then the old one.

**Cause:** `operationTime` was that of the inserts into the temporary collection, or that of the view's source.

**Fix:** `$out` reports a time after its rename, and a query includes the time at which the definition was read. Raising the time after every
call to the config service was rejected: a command that reports no time gets the router's clock at its end, which is later still.

**Tests:** `tests/regressions/streams/follower_read_misses_own_out.py` and `streams/follower_read_of_view_goes_backward.py`.
