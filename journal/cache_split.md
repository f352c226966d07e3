# The value cache against the page cache

## Problem

With a quarter of the memory as `cache_bytes`, the page cache held most of the cached data. A full compaction replaces every file, which
doubled the misses, and a volume of 3,000 IOPS fell behind. A cached block also holds about eight documents, of which one is busy.

## Options

`benchmarks/large_data.js --members 2` with 8 million documents and 3.8 GiB per member, on one 4-core guest, one run of 90 s each.
The first option is `--set cache_bytes=1GiB`. CPU time excludes compaction, which fell unevenly into the runs.

| Option | Zipf | Engine look-ups/s | CPU µs per operation | Of that, read threads | Read / write p99 ms |
|---|---|---|---|---|---|
| A quarter, and buffered reads | 0.99 | 2,950 | 58 | 17.4 | 6.3 / 11.3 |
| **2.5 GiB, and direct reads** | 0.99 | 2,790 | 51 | 15.4 | 4.7 / 9.5 |
| A quarter, and buffered reads | 0.7 | 8,060 | 81 | 40.5 | 9.1 / 15.5 |
| **2.5 GiB, and direct reads** | 0.7 | 7,260 | 72 | 31.7 | 9.0 / 15.9 |

The large value cache saves an eighth of the CPU time. Its look-ups fell by only 6 to 10%, less than I expected. Each run began 45 s
after a restart, so that cache was probably not in its steady state. At Zipf 0.7 the page cache read less from the disk: 44 MiB/s, against
60 to 64 in other runs of the default with little compaction.

## Decision

The default is three quarters of the memory above 512 MiB. Its misses do not depend on compactions: 2,700 to 2,830 look-ups per second
through eight full compactions, against 2,830 to 3,040 without one. A full value cache also compresses its entries with a shared
dictionary, which takes a 2 KB document from 2.8 to 1.3 KB. That was not timed alone.
