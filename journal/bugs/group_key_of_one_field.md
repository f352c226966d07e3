# `$group` by a document of one field separated missing from null

**Found by** a tester of clients and queries (a model).

**Symptom:** `_id: {hub: "$hub"}` gave an additional group `{}`, and the mistaken `_id: {hub: 1}` silently gave one group.

**Cause:** The key was parsed as an ordinary object expression. The differential test generated only key documents of two fields.

**Fix:** An empty key of a one-field document becomes that field with null. `$ifNull` around the field was rejected, because it
would also replace undefined. Numbers and booleans at the first level fail with code 17390.

Another tester (a model) found that a router of 69cc460 then split the group, if only some shards were upgraded. A shard now keeps the empty key
for such a router. Replacing it only on the router was rejected: `$last` and `$push` would see the two partial groups out of order.

**Tests:** `tests/regressions/upgrade/mixed_group_splits_key.py`, `tests/regressions/clients/command_differences.py group_by_one_field_document group_by_inclusion_style_key`,
`src/query/pipeline_test.cc`, and the differential test, which now generates that form.
