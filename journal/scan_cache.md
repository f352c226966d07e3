# A cache of contiguous segments for scans

## Problem

At 200,000 documents a scan cost 1.1 µs per document, against 0.6 µs on MongoDB and 0.27 µs at 20,000 documents, which
are still in the write buffer. The blocks were already in RocksDB's block cache. A 4 KiB block holds two or three
documents, and reaching it takes an index step, a hash lookup under a mutex and a new iterator, each of which misses the
CPU's caches. Nothing can be prefetched, because the next address is not known until the iterator has advanced.

## Options

| Option | Assessment |
|---|---|
| Larger blocks only | 16 KiB gained 24 to 39%, which leaves scans behind MongoDB. 64 KiB slows point reads; see [storage_layout.md](storage_layout.md). |
| Keep written layers as an ordered cache | Shares documents with the value cache, but every write-back would merge into it, scans or not. Not built. |
| **Copy the ranges that long scans read into segments of 256 KiB** | Chosen. The main job pays nothing, because no segment exists without a scan. |

A segment holds every entry of its range at one version of the engine, so a scan merges only the write buffers over it. A
write-back drops the segments that no scan has read since the previous one, and replaces those that it changes by merged
copies; dropping those too made every scan after scattered writes a cold one. The cache borrows up to a quarter of `cache_bytes` from the value cache. When full it admits one
segment in 16, so a larger scan keeps part of its range instead of none.

## Each change by itself

`benchmarks/queries.js` at 200,000 documents, server CPU ms. One run each, on a host that others were using, where equal
binaries differ by 20% between runs; a figure with * was taken under `perf`, which added 10 to 70%.

| Change | Job | Before | After |
|---|---|---|---|
| Scan cache | Scan that selects 0.1% | 218 | 61* |
| | Count of 50% by scan | 249 | 68* |
| | Group into 50 sums | 271 | 125* |
| `DocumentView::get` compares names in one pass; the cursor records its position only when it stops | Scan that selects 0.1% | 61* | 59* |
| Index scans read documents from the value cache, through `ValueCache::View` | Sum of 2% by index | 35* | 9.4 |
| Prefetches in the write buffer, and 128 in place of 64 entries on the loop | Range scan of 100 documents, µs | 728* | 569* |

## What failed

- **The compiler had removed the prefetches.** An earlier attempt to prefetch in the write buffer gained nothing and was
  dropped, and my first one gained nothing either. `objdump` showed no prefetch instruction: g++ 12 infers that a function
  whose only effect is `__builtin_prefetch` is pure, and deletes its calls. `storage/prefetch.h` adds an empty `asm`. The
  matcher's first access to a document then fell from 6.9% to 1.1% of a range scan.
- **Wrong guess: a faster field lookup matters.** Its gain is within the noise. A cached scan still costs about 220 ns per
  document, of which field lookups are a fifth, `memcmp` an eighth, and thread and process wake-ups 15%.
- **Wrong guess: a scan cache covers index scans.** They fetch by key, on a background thread, where the value cache was
  not usable: 8.8 µs per document in RocksDB. Running them on the loop in slices would have put expression evaluation
  there too. A mutex for each of the cache's 256 tables, which the loop takes only to change an entry, was simpler.

## Cold scans

One run each at 200,000 documents, in CPU ms. MongoDB took 647 for its first scan after a restart, and 521 beyond its cache.

| Change | Job | Before | After |
|---|---|---|---|
| Copy a range only when it is read again (`RangeHistory`) | First scan after a restart | 731*, 1,790 | 258 |
| A batch ends at 4 MiB of results, 16,384 entries or 50 ms, and no longer at 4 MiB examined | Scan that selects 0.1% | 39.6 | 28.6 |
| | Scan of twice the cache size | 294 | 241 |

The first change moves a cost and does not remove it: the second scan fills the cache, mostly with page faults, and is
slower than MongoDB's second scan. A scan that nobody repeats now evicts nothing. Cancelling a job blocks the loop until
the job ends, which is why the batch's time limit fell from 500 ms.

## Range scans of 100 documents

The reply has 200 KB and passes two sockets. A program that only sends 200 KB from cold memory, through a proxy that only
forwards it, took 128 to 136 µs for each request with 32 clients, and 170 to 194 µs when the host was as busy as below.
Twenty times MongoDB's speed is 137 to 161 µs, so that goal leaves nothing beyond the kernel's cost.

Three changes were measured only together: a batch travels as one string without sort keys if the router need not merge
it; the shard skips a filter that the key range implies; and the scan cache takes scans of more than 16 entries in place of
256. With 500,000 documents on 3 cores of a busy host, three alternating runs of `benchmarks/compare.js --workloads range_scans`:

| System | CPU µs per request |
|---|---|
| Before | 649 (624-682) |
| After | 486 (450-492) |
| MongoDB | 3,220 (2,100-4,190) |

The kernel is now 50% of the profile, of which wake-ups are 12%. The first read of the documents from memory is 10%, merging
the write buffer 6%, and all other copies in the shard and the router 9%. Passing buffers through the RPC layer by reference
could remove those 9%; I did not build it.
