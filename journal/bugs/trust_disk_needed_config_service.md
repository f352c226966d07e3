# trust-disk could not find a shard's member while the config service was down

**Found by** a tester (a model), on real processes.

**Symptom.** A rebooted shard waits for the config service or for `trust-disk`. With `--settings`, that command failed on its connection to the config service.

**Cause.** Only the catalog supplied the addresses of a shard's members.

**Fix.** If the catalog does not answer, `trust-disk` takes the shard that its settings name, and otherwise says how to name one. The other commands do not, because
`replace-member` would change the set and then fail to register it.

**What remains.** The shard elects a primary, but serves only after the config service has confirmed its collections.

**Test.** `tests/regressions/replication/trust_disk_needs_config_service.py`.
