# Members that `force-members` had removed stored index entries

**Found by** a tester of replication (a model).

**Symptom:** After the network had healed, look-ups missed 8 of 20 acknowledged documents, and a unique key was accepted twice.

**Cause:** The former primary ignored the survivor's refusal, and served for up to 10 s. The documents' shard reloaded its list of members only after a failure.

**Fix:** The refusal carries the new membership, and the former primary steps down. Every shard [uses the new list before the index is rebuilt](../recovery_identity.md).
A shard's client of the config service had the same mistake. A former config primary did not know a new index, so the shard took it for dropped, and the build
succeeded without an entry. The logged list now has the config members too. The node's own poll of them would usually have sufficed, but nothing orders it before an instruction.

**Tests:** `tests/regressions/replication/forced_out_members_accept_index_entries.py`, also with `--inbound`, `forced_out_config_members_answer_shards.py` and `ForcedMembersScenario`.
