# The read-only credential retired a shard

**Found by:** A tester of access control (a model).

**Symptom:** One `read_catalog` with `new_config_set_id` stopped the shard for good.

**Cause:** The method was permitted with all of its fields. Others had lists of fields to clear, which a new field would miss.

**Fix:** Each permitted request that has a field with an effect is rebuilt from its harmless fields.

**Tests:** `tests/regressions/access/read_only_credential_retires_shard.py`.

**Still open:** A request of that credential may carry any cluster time, and the highest one stops change streams (the script's argument `clock`). A backup must
advance the time a little, so a fixed bound per request could be applied repeatedly. It needs a bound on the rate, for frames, held snapshots and `through_time`.
