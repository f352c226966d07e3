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
