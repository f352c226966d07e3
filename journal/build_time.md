# Build time

## Problem

`.ci/run` took 1,464 s on 32 cores. It processes about 400 files three times (release, ASan, clang-tidy) and half of them
again for the fuzzers, so the time per file decides it. Parsing a file took 1.2 to 3.7 s, but compiling it 6 to 21 s.

## Cause

Debian has no static archive of fmt, so the build used `FMT_HEADER_ONLY`. Every file that included `base/result.h` then
compiled fmt's formatting code. `src/base/fmt_library.cc` now compiles it once. CPU seconds, one run each:

| File | Release, before / after | ASan, before / after |
|---|---|---|
| `query/aggregation/accumulator.cc` | 6.0 / 2.9 | 15.8 / 3.7 |
| `router/write/multi_write.cc` | 9.3 / 5.6 | 20.7 / 14.0 |
| `shard/write/compiled_statement.cc` | 7.8 / 4.5 | 14.8 / 10.0 |

## Other options

| Option | Assessment |
|---|---|
| Run the downloads beside the release build, and the lint and the fuzzers beside the ASan tests | Chosen. The sanitized simulator tests use one core. |
| Run the lint beside the integration tests | Not done: those tests have real election timeouts. |
| Unity builds | Not tried: names in anonymous namespaces would collide. |
| Precompiled headers | Not tried: they can save only the parsing time, and hide missing includes. |

## The schedule of CI

A later run took 32 to 39 minutes. It built two old releases, then the release, ran the driver tests four at a time, the regression cases
eight at a time in the order of their list, and only then began the sanitized builds and the lint.

| Change | Reason |
|---|---|
| Only the previous release is built, through ccache | A release's binary takes 38 minutes of compiler jobs. Older releases' data is now 2.7 MB of fixtures. |
| All builds, the lint and the unit tests overlap | They need only CPU time, and each used to end with a few long jobs on an otherwise idle host. |
| `scripts/run_clang_tidy.py` caches each pass by the hash of its inputs | One file took 24 s, and takes 1 s again. ccache does not cover clang-tidy. |
| The simulator's tests run as 24 processes instead of 8, and those of `replication` and `shard` as 8 and 4 | Each took 12 to 30 s without sanitizers, and the slowest process ends the sanitized step. |
| `tests/run.py` runs driver tests and regression cases in one pool, longest first, and reserves 2, 4 or 6 cores by each test's recorded CPU usage | 373 of 450 tests used less than 0.8 cores, and 158 less than 0.15. |

The first `tests/costs.json` was recorded with 3 to 5 tests at once on 4 cores of a busy host, so it overstates the durations of CPU-bound tests.
The tests took 8,460 s and 6,046 s of CPU time. Four failed at that density: two reached their time limit, one its limit on a retry's duration,
and one an unanswered ping in its set-up. The whole run has not been timed for this entry.

The tests on real processes still start after all compilation has ended. Idle priority would protect them from the scheduler, but not from
shared cores and disks, and a starved test fails the run.

The fixture of `backup_during_key_conversion_duplicates.py` had 7.8 MB. With 8 index entries per document instead of 100 it had 0.9 MB, but the
case passed three times on 69cc460, which has the bug. With 100 entries and a third of the documents it has 1.8 MB, and failed three times.

No header was restructured. The slowest of 800 jobs took 24 s of 4,976 s, so no single file decides the time.
