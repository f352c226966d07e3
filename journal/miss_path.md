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

## Batches, on a quiet guest

The decision against batches above was **wrong**: that host's load hid the cost of a wake-up. `ReadBatcher` now passes a turn's misses
to one thread, which submits them with one `io_submit` and direct I/O. A test program read 8 KiB at random from the table files of an
idle 4-core guest, 1,600 times per run. Cells are µs of CPU per read, as the range of three runs. The submitter sleeps until its batch ends.

| Method | 1 at a time | 4 | 16 |
|---|---|---|---|
| io_uring on the submitting thread | 28-30 | 9.4-11 | 5.0-5.4 |
| `io_submit` on the submitting thread | 28-34 | 10-13 | 5.4-5.8 |
| **`io_submit` on another thread**: both threads | 76-81 | 23-25 | 9.5-9.9 |
| Of that, the submitting thread | 24-26 | 5.9-7.6 | 2.1-2.3 |

io_uring and `io_submit` cost about the same, and the thread doubles either. The thread stays because it also takes RocksDB's
look-ups: the loop is 40 to 55% busy without them.

## The remaining gap

`benchmarks/large_data.js` on 11d1f0c gave 26 µs per operation cached, 54 at Zipf 0.99 and 75 to 98 at 0.7. That **misses** the targets
of 1.4 and 1.8 times. An operation makes 0.24 and 0.59 look-ups in the engine, of which 0.05 are the absent keys of inserts, so the targets
allow 54 and 38 µs for each of the others.

Profiles of the primary (cf2b860, 8 cores, `perf record -e cpu-clock`, 20 s each, no compaction), in µs per operation:

| | Cached | Zipf 0.99 | Largest additions |
|---|---|---|---|
| Loop, user | 10.8 | 17.2 | Compressing cache entries 1.0, copies 0.5 |
| Loop, kernel | 8.4 | 15.0 | Wake-ups and context switches 4.2 |
| Read threads, user | 0 | 8.9 | LZ4 1.1, filters 1.1, index search 0.6; the rest is spread over RocksDB |
| Read threads, kernel | 0 | 7.1 | Context switches 1.8, the device's doorbell 1.3 |

That is about 150 µs per disk read. The roofline at four reads per tick is about 25: 10 for the device, and 15 for the filters, the index
and one decompression. Compaction adds 0.4 to 7 µs per operation. Not built: a look-up of our own without RocksDB's two passes, and
finished reads that wait for the next tick instead of waking the loop. By the profile, neither reaches the target alone.

## The cloud volume

Through a full compaction and without bursts, cf2b860 had a read and write p99 of 18 and 33 ms in one run, and its files peaked at 1.47 times
the live data. On the same guest, 11d1f0c had 7.7 to 8.8 and 20 to 21 ms, and 1.25 times. It has smaller compactions with another
pacing rule, and the warm-up lasted 90 s instead of 60. I did not measure these apart.

On the busy 32-core guest of [rebuild.md](rebuild.md#at-16-gb), a later run gave no result. The budget stayed at its minimum of 32 MiB/s, and I
stopped the run after nine minutes, with about half of the files rewritten. By the router's histograms, 2.4% of the reads took more than
8 ms and 0.16% more than 16; 9.7% of the updates took more than 16 ms and 0.23% more than 33. The host withheld 0.2 of the run's 5 CPUs.

## The loop at Zipf 0.7

On 5 CPUs of a 32-core guest with a load average near 60, the loop was 54 and 55% busy in two runs of 40 s: 43 and 44 µs per operation.
Shares of its samples (`perf record -e cpu-clock`, 15 s):

| Item | % |
|---|---|
| Sending, of which 4.7 wakes the receivers | 13.6 |
| Sleeping in `epoll_wait` | 5.5 |
| Waking read threads | 4.9 |
| Compressing cache entries, and decompressing them | 4.3 and 0.8 |
| Searching the memtables, without the key comparisons | 3.9 |
| Probes of the engine | 2.1 |

No other function has more than 3.3%. Nothing was changed. Compression on another thread would leave the loop at 52%, by calculation.
Fewer wake-ups would make reads wait for a tick, and the other half of the target is their 99th percentile.

## With value files

Profiles of commit 3d34acb1 on 4 CPUs of a busy guest, in µs per operation of the three members, one run each:

| | Steady state: 400,000 documents, 195 MiB | Main job at Zipf 0.99: 500,000 documents, 256 MiB |
|---|---|---|
| Loops | 32 | 33 |
| Read threads, at 0.23 and 0.29 misses per operation | 10.5 | 10.3 |
| Write-backs, of which compression is three fifths | 7.2 | 6.0 |
| Compactions | 6.2 | 0.8 |
| Garbage collection | 2.4 | 3.7 |
| Log, purge and other threads | 9.5 | 10.3 |
| All | 68 | 65 |

On a quiet guest, commit 2c98954 took 72 µs in the steady state against 48 cached. That is 1.5 times, and **misses** the target of 1.3. The loops had 11 of the added 24 µs, garbage collection 6, the read
threads 4, and write-backs and compactions 3. I had guessed that a cached run has almost no write-backs; it had 5 µs of them. Outside compression, no function in user mode has more than 1.5% of the samples. What I examined:

| Candidate | Share | Result |
|---|---|---|
| A faster compression | 10% | [A fifth of it](compress_once.md#an-encoder-of-our-own); not adopted |
| The purge thread of a member with a small cache | 2 to 6% | It now keeps its file open, which was a fifth of its samples, and parses it without a stream. The gain was not measured. |
| Uncompressed upper levels | 1% | Not built; it costs a store of small documents space |
| Caching a block as it was read | 1.3% | Not built |
