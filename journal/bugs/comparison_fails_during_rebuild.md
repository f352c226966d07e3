# `compare-members` failed for a member that had just restarted

**Found by** a tester of the promises (a model), twice after a restart or a rebuild.

**Cause.** A member refuses to hold a snapshot while it starts or rebuilds, and an install releases its holds. The command chose one cut, whoever held it.

**Fix.** Before any member hashes its data, the command checks that each running, undamaged member has the cut, and otherwise chooses a later one, for up
to 30 s. It does not wait for a member that is unreachable or damaged.

**Test.** `tests/regressions/storage/comparison_fails_during_rebuild.py`.
