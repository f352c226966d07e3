# Starting, stopping and restarting node processes

## Which process is a node?

`cluster stop` must signal paused and crashed nodes without ever hitting a reused PID. A node holds a POSIX lock on
its PID file, and the tools ask the kernel who holds it. A stale file has no owner, and neither has a zombie.

## Small nodes

Threads start on first use, connections open on first call, and RocksDB runs without preallocation and statistics threads.
With 330 shards, 3 config members and 7 routers (1,000 nodes), on a 32-core guest at a load of 80 from other work, one run:
`cluster start` took 10.9 s and `cluster stop` 1.5 s. Idle, a node had 2.5 MB PSS on average (5.9 MB at most), 6 threads and
22 open files, and all together used 0.28 cores and 137 MB of disk. The limits that `cluster start` checks first are about
three times the memory and open files seen here.

## Rolling restart

The first test of restarting every node under load failed in two ways, both at routers; leadership transfer gave no error.

1. A write that needed a new connection failed in the handshake with "shutting down". The Node driver retries a write only
   for the label `RetryableWriteError`, which the reply to `hello` lacked. With the label, 5 of 12 runs still failed.
2. The tool restarted the second router 400 ms after the first. A driver looks for a lost router only every 10 s, so a request
   could spend its one retry on the second router as that stopped too, and in passing runs the driver knew of no router for 450 ms.
   `/ready` cannot show this, because the state is in the clients. `cluster restart` now waits 11 s between routers.

## When a node counts as stopped

`cluster stop` waits for the lock of each PID file, which a node released when `run_node` returned. BOLT's instrumented binary writes its profile
after that, so `make package` read a half-written one and failed. The lock now ends with the process.
