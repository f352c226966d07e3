# The cost of a cache miss

## Problem

With data four times the memory, misses saturated the event loop. It probed the page cache with `RWF_NOWAIT`, which submits the disk
read, then woke a thread, which repeated RocksDB's look-up.

## Roofline

A miss needs one look-up with a block's decompression, a few µs, and one read of about 8 KiB. A test program made 5,000 random cold
reads of a 2 GiB file, one or four at a time. The table has µs of CPU per read, as the median (range) of three runs, on a virtio disk
and a host with a load average near 90.

| Method | Submitting thread, 1 | All threads, 1 | Submitting thread, 4 | All threads, 4 |
|---|---|---|---|---|
| Blocking `pread` | 69 (44-70) | The same | 57 (54-59) | The same |
| Probe, then a thread | 49 (37-59) | 105 (87-124) | 27 (20-29) | 57 (42-61) |
| **A thread without a probe** | 9.8 (8.3-15) | 87 (67-99) | 6.8 (6.1-11) | 50 (44-69) |
| That, with one wake-up per batch | 13 (9.2-14) | 101 (71-115) | 4.9 (3.0-5.1) | 47 (33-49) |
| io_uring | 73 (65-84) | The same | 25 (21-33) | The same |
| io_uring with direct I/O | 57 (50-59) | The same | 19 (14-26) | The same |

A read from the page cache took 2 to 5 µs. So the device's submission and interrupt dominate a miss here, and the floor is 20 to 60 µs.

io_uring halves the total in batches, but the loop pays all of it: three to seven times its cost with threads. RocksDB 7.8 has no
asynchronous look-up either, so the loop would also look each key up twice. The loop is the scarce resource, so threads stay. One
wake-up per batch saves 2 µs of it, and was not adopted.

## In the store

`ProbePolicy` stops probing, except for one key in 32, while more than half of the probes fail. The thread's look-up is then the only
one. Nothing starts the read early, so up to 32 threads wait for the disk in place of 4.

```sh
DOCUMENTS=500000 OPERATIONS=200000 CACHE_MIB=32 EVICTION_MS=50 PROBE_FAILURE_SHARE=0.5 \
  build/release/store_benchmark --benchmark_filter=follower:0
```

| Policy | Loop µs per operation | All threads, with compaction | Reads on a thread per operation |
|---|---|---|---|
| Always probe | 20.9, 21.4, 20.2 | 88, 98, 70 | 0.30 |
| **Adaptive** | 10.8, 9.8, 10.5 | 83, 90, 97 | 0.37 |

The loop's time halves. The total does not fall; its spread follows whether a large compaction fell into the run. The adaptive runs
took longer on this saturated host, where every wake-up waits for a CPU. Neither was measured in a whole cluster.
