# currentOp showed two large writes at one shard

Found by `tests/faults/large_writes.test.js`, and diagnosed by a tester of the storage fixes (a model): on a busy host it failed 2 of 23 runs, and
2 of 20 on commit 69cc460.

## Cause

A finished write released its permit, and then built its reply and freed its statement on a thread of low priority. The next write was sent
meanwhile. Only one was at the shard, but both held their memory and were listed.

## Fix

The permit of a command's last statement is held until then. The test is unchanged. The cost to the throughput of large writes was not measured.
