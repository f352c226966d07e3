# The event loop, the allocator and the compiler

## Problem

The `baseline` commit cost 66.9 µs per operation against a floor of 28.2. A profile on an 8-core machine put 20% of all
server CPU in `sendto`, about 9% in context switches, 5.5% in page faults and 35% in the loop threads' own code. On
separate machines at 3,750 operations per second per router, a router cost 80 µs per operation.

## Options

Every variant was built from the same commit and run in turn on a 32-core AMD EPYC virtual machine: 3 shards and 2
routers on 12 cores, 500,000 documents, a move every 5 s, every answer checked. The first two columns are 7 s in a closed
loop on 256 connections, the third 2 s on 16. Each cell lists rounds 1, 2 and 3. The host took CPU time from the machine
in rounds 2 (342 s of waiting) and 3 (69 s), against 1 s in round 1, so only round 1 separates small differences.

| Variant | µs per operation | Thousand operations/s | The same, 16 connections |
|---|---|---|---|
| **epoll, huge pages (chosen)** | 46.6, 58.3, 65.6 | 114, 88, 75 | 28.2, 5.8, 27.0 |
| Boost.Asio `async_wait` behind the same interface (`296dd31`) | 49.8, 94.6, 51.1 | 102, 39, 101 | 27.1, 3.5, 25.8 |
| Paced polling (`2023986`) | 47.0, 73.3, 57.8 | 96, 63, 85 | 11.1, 10.8, 10.0 |
| Paced, a turn's sends in one `io_uring_enter` (`375f7aa`) | 49.4, 107.3, 49.1 | 95, 36, 94 | 11.1, 6.5, 10.9 |
| Paced, without huge pages | 53.7, 80.6, 61.8 | 93, 64, 83 | 11.0, 11.4, 10.6 |
| Paced, LTO | 48.4, 54.6, 56.8 | 96, 89, 88 | 11.3, 10.9, 10.4 |
| Paced, LTO and PGO | 47.5, 45.8, 46.5 | 97, 100, 97 | 11.3, 11.3, 11.1 |

## Decisions

- **epoll stays.** Neither Asio nor io_uring was cheaper in the quiet round, and the other rounds are noise.
- **Paced polling was a wrong guess, and was removed.** A busy loop slept 0.5 ms between polls so that several events
  would share one wake-up. It saved no CPU, cut the throughput of 16 connections by 60%, and raised the median read at
  40,000 operations per second from 0.4 to 1.6 ms. On separate machines, one run each, routers used 3.02 cores with it
  and 2.99 without. It [returned later](pacing.md), with a longer period and only for open loops.
- **Huge pages for large heaps stay.** They were 6% to 12% cheaper in all three rounds. jemalloc's own `thp:always` was
  not tried, because it would also apply to small, idle nodes.
- **LTO and PGO were off at first.** Neither gained in the quiet round. PGO had the lowest cost in the two disturbed rounds, so I
  repeated it on `6257eed`, on a shared host, three alternating runs each. Saturated, it gained nothing: 63.2 µs (55.1-66.5)
  against 62.1 (56.4-70.2). At 3,750 operations per second per router, where every request finds cold CPU caches, it
  gained 3% to 7%: 171, 173 and 175 µs against 185, 181 and 181. On separate machines at that load, routers cost 57.4, 58.9 and 60.9 µs against
  64.6, 65.4 and 61.9, and all nodes 124, 148 and 133 against 142, 140 and 140. So `scripts/build_optimized.sh` offers it,
  and the default build stays a single pass.
- **Boxing `Error` inside `Result`** (`b3a7d1f`) shrank `Status` to one word. The router's ratio of user to system time was
  0.69 and 0.77 with it, and 0.71 and 0.76 without, so it was reverted.
- **A first attempt at prefetching in the value cache gained under 1%.** A lookup is five dependent cache misses, and
  `find_entry` is the largest user-mode symbol (3.4%). I prefetched the table slot, the document, and the keys of a
  follower's next entries. The first measurement showed nothing because g++ 12 had deleted the prefetches. With them in
  the binary, the shards' user time was 1.82 and 1.76 times the routers', against 1.84 and 1.84.
- **Larger thread caches in jemalloc** cut the allocator's share of server CPU from 4.7% to 3.1%, in one profile each. By
  default it trims a cache after every 64 KiB allocated, which is 30 documents. A longer interval alone gave 4.0%.
- **Requests to other nodes are sent before replies to clients**, so that shards work while the router makes its system calls. The
  gain is inside the noise: 42.8, 51.1 and 50.8 µs against 45.9, 49.2 and 61.9 in arrival order.

## Measuring small gains on a noisy host

Equal runs differ by 20% on a shared host, which hid several of the gains above. Three methods resolve more:

| Method | Resolves |
|---|---|
| Keep both clusters running, alternate runs of 5 s, and divide each thread's CPU time by the routers' system time, which no user-mode change affects | About 3% of the total |
| Run two routers of different builds in one cluster, and compare their ratios of user to kernel samples | About 2% of a router's user time |
| `valgrind --tool=callgrind` | Instructions: about 20,000 per operation in a router and 15,000 in a primary |

A dependent load takes 40 ns from a working set of 4 MB on this host, and 160 to 320 ns from one of 16 MB or more. So most of the
loops' user time is cache misses, spread over hundreds of lines. With 2,048 connections, primaries woke half as often and their
user time did not fall, which disproved my guess that cold caches after each wake-up were the cost.

| Change | Gain by itself | Kept |
|---|---|---|
| PGO and LTO | 39.1 → 35.3 µs in loops and log threads, median of six; this reverses the conclusion above | Yes, in the package |
| With it, `-mstringop-strategy=libcall`, `-fno-plt` and a contiguous `.text.hot` | None: 35.3 and 35.4 µs | No |
| Prefetching the value cache for a whole batch, stage by stage: table slots, entries, values | Primaries' user time 10.0 → 9.2 µs, followers' 3.7 → 3.1, median of five | Yes |
| Prefetching the next socket and the next coroutine frame | 1% to 7% of a router's user time, six runs | Yes |
| Boxing `Error` again | 4% to 6% of a router's user time, three runs | No: under 1% of the total, and a moved-from `Result` would hold a null pointer |
| 80 events per turn instead of 256, on 6,000 connections | Routers' user time 10.9 → 8.7 µs, but smaller batches cost the shards 4.5 µs more | No |
| Pinning each node's loop and log thread to one core | Primaries about 15% cheaper, relative to routers; two runs, one with a write p99 of 20 ms | No: a pinned loop cannot avoid a busy core |

The first prefetching attempt had failed because it overlapped only one miss of a look-up's four. The second suspended each request
until the end of the turn, which bypassed a connection's limit on unsent replies. Now `rpc::Server` parses up to 32 requests and
previews their keys before it starts the first, and discards the ones that the limit stops.

## Code layout

Alternating runs could not resolve the next gains, so I ran two clusters of 2 shards at the same time, on four cores each, and
swapped their cores after every 6 s. Both then see the same host. Each figure is the median ratio of 6 to 10 such pairs against the
g++ build with PGO; single pairs ranged by up to 20%.

| Change | Routers' user time | Primaries' | Followers' | All loops and log threads | Kept |
|---|---|---|---|---|---|
| Huge pages for the code and the whole heap, and Reno instead of BBR | 0.99 | 1.00 | 0.97 | 0.99 | No |
| Clang 19 with PGO and ThinLTO | 0.99 | 1.00 | 0.97 | 1.06 | |
| The same, reordered by BOLT | 0.90 | 0.86 | 0.79 | 0.95 | |
| That, with `Error` boxed and the prefaulter repaired | 0.87 | 0.90 | 0.89 | 0.94 | Yes |
| The last row against g++ with PGO, BOLT and the same source | 0.92 | 0.94 | 0.90 | 0.95 | |

- I had blamed data misses and the TLB. Huge pages changed nothing, while BOLT, which removed 41% of the taken branches, did. So a
  good part of the stalls is instruction fetch. BOLT also reaches protobuf, jemalloc and RocksDB, which come as Debian's archives.
- I expected Clang's smaller coroutine frames to gain by themselves. They did not.
- The second row's 1.06 was a bug. Clang reduces an atomic `fetch_or(0)` to a load, so the prefaulter touched nothing and the loops
  took the page faults.
- `Error` is boxed inside `std::optional` and `std::variant` this time, so a moved-from failure still is not `ok()`.
- GNU strip corrupts BOLT's output. `--use-gnu-stack` avoids that by overwriting the header that makes stacks non-executable, so the
  package uses `llvm-strip` instead. mold 1.10 crashes on `--emit-relocs`, so that build links with LLD.
- The two compilers give the same simulator trace for a seed, so a seed that fails on the package can be replayed with `make build`.

On an idle guest, three alternating runs of 10 s gave 36.7, 31.7 and 48.5 µs for commit 4a9c4da, and 32.0, 29.0 and 43.9 for 728e514.
That gain of 9% to 13% includes the [transport without copies](large_messages.md). The ratio to MongoDB stayed at 30. The earlier 30
had cold followers, and the earlier 32 came from a disturbed guest, with MongoDB running for 35 s instead of 180.

A longer group commit interval while the routers are saturated would save about 5% ([measured](group_commit.md)). It would do so only
in the benchmark's state, and on the shards, which are not the limit then. I did not build it.

## Short runs flatter the write path

Once write-backs were uncompressed, a run of under a minute contained no compaction. Runs of 8 s cost 33.9 and 36.1 µs on a guest
where runs of 180 s cost 37.0 to 40.5, so the manual's headline now uses 180 s. Likewise, the latency targets at 70% load held in two
of three runs of 5 s, and in none of three runs of 25 s until the [stalls](tail_latency.md) were removed.

## Why not 40 times MongoDB

Of 35 µs in the loops and log threads, 20 are in the kernel: 12 in the routers' receives and sends, and 8 in the members' messages,
syncs and wake-ups. Forty times MongoDB is about 25 µs on that scale, so all user code and storage together would have to take 5.

Not built:

- **Log writes submitted by the loop through Linux AIO.** That saves one wake-up of four per sync, and moves two to kernel threads,
  which the comparison does not count. `io_submit` can also block on the file system's journal.
- **A load generator that never sleeps.** A fifth of the routers' kernel time wakes the client on loopback. That would change the
  measurement, not the product.
- **Skipping the primary's wake-ups for the batch timer and for its own sync.** I estimate 1% each.
