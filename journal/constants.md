# The number of tuning constants

## Problem

In commit b21c06d, many separate mechanisms kept heartbeats, point requests and bulk work apart, each with its own constants. They
were to be replaced by a few general ones, with fewer than 40 tuning constants in all.

**That goal is missed. The count rose from 301 to 319 in d44e604, and to 374 in c38f865.** By the [narrowest reading](#by-kind) it went
from 149 to 152.

## Method

A tuning constant is a timeout, interval, size, count or ratio that shapes scheduling, pacing, retries or failure detection. The script
approximates that. It lists each numeric `constexpr` and each nonzero default of the nodes' options in `src/`. It leaves out tests,
`bench`, the simulator, `cli`, the directories of formats and query semantics, and the files and names that denote formats, MongoDB's
limits, memory estimates and CPU prefetches.

```bash
FILES='_test|_benchmark|_fuzzer|testing/|fixture|src/(bench|simulat\w+|cli|checker|document|query|wire|security)/'
FILES+='|/(format|bytes|time|metrics|prefetch|patch|frame|table_tail|change_record|host_limits|layout|fail_point|setting_parser'
FILES+='|request|arguments|(user|handshake|operation|write)_commands|write_command|keyless_write|restart_marker|entry_sorter)\.'
NAMES='format_version|header|checksum|overhead|prefetch|reserv(ed|ing)|alignment|fanout|epsilon|unlimited|channel|per_document'
NAMES+='|max_(\w+_)?(name|document|payload|result|message|shape|path|hello|command|session|bound)_(bytes|length)\b'
NAMES+='|(metadata|footer|prefix|encoded|reply|nonce|slot|body)_bytes|_(id|flag|mask|port)\b|default_(shard|router|first|hashed)'
NAMES+='|(ms|incarnations)_per_second|_per_(minute|key)|(lane|pool|column|line|slot|member)_count'
list_constants() { # Argument: a commit. Prints the file, type, name and value of each constant.
  {
    git grep -E '^ *(static |inline )*constexpr [^(]*[={]' "$1" -- src
    git grep -E '^  \S+ \w+ = .*;' "$1" -- 'src/*/options.h' src/node/settings.h src/rpc/client.h
  } | grep -vE "^[^ ]*($FILES)" | sed -E 's/^[^:]*:src\///; s/: *(static |inline )*(constexpr )?/ /' |
    grep -E '^\S+ (Duration|LogIndex|double|int|unsigned|std::(size_t|u?int[0-9]+_t|chrono::\w+)) ' |
    grep -v '= 0;' | grep -vE "^\S+ \S+ \w*($NAMES)"
}
for commit in b21c06d d44e604; do list_constants $commit | cut -d/ -f1 | sort | uniq -c; done
```

It misses literals inside expressions, such as the 4 of `election_timeout / 4`, and tables of constants. It includes cache sizes and
resource limits, which a stricter reading would leave out. The goal was set against an estimate of about 115, whose method was not
recorded, so that figure and these are not comparable. The durations alone are three times the goal.

## Counts

| Directory | b21c06d | d44e604 | Change |
|---|---|---|---|
| `replication` | 67 | 50 | -17 |
| `router` | 54 | 58 | +4 |
| `shard` | 46 | 42 | -4 |
| `storage` | 44 | 56 | +12 |
| `config` | 37 | 39 | +2 |
| `runtime` | 13 | 22 | +9 |
| `backup` | 12 | 18 | +6 |
| `rpc` | 9 | 7 | -2 |
| `cluster` | 8 | 8 | 0 |
| `node` | 7 | 12 | +5 |
| `routing` | 3 | 3 | 0 |
| `messages` | 1 | 3 | +2 |
| `base` | 0 | 1 | +1 |
| **Total** | **301** | **319** | **+18** |

| Of the total | b21c06d | d44e604 |
|---|---|---|
| Durations | 107 | 120 |
| Defaults of options | 131 | 126 |
| In `router/changes` and `backup/archive` | 0 | 10 |

Users can change fewer of them: `waybill settings` lists 58 settings, against 60.

## By kind

`scripts/count_constants.py b21c06d d44e604 c305758 c38f865` also counts the formats' constants, and sorts all by patterns of their files and
names. I wrote those patterns after seeing the names, so the borders are a judgement; `--list` shows each. The balancer's constants
count as administration.

| Kind | b21c06d | d44e604 | c305758 | c38f865 |
|---|---|---|---|---|
| Format or protocol | 175 | 206 | 212 | 223 |
| Administration or monitoring | 87 | 111 | 119 | 119 |
| Memory, cache or disk layout | 59 | 68 | 77 | 78 |
| Limit or retention | 22 | 23 | 23 | 23 |
| **Tuning: scheduling, pacing, retries, failure detection** | **149** | **131** | **140** | **152** |

Up to c305758, the tuning constants fell in `replication` (54 to 37), `shard` (32 to 23), `router` (26 to 19) and `rpc` (9 to 6). They rose in
`runtime` (9 to 22, eight of them for [pacing](pacing.md)) and `storage` (16 to 26). Deriving each layer's slice and batch sizes from the
four of `base/work_sizes.h` removed 13 net. I read the remaining list for more. Several timeouts and sizes have equal values but unrelated
purposes; giving them one name would lower the count without removing a decision, so I left them. Reaching 40 needs fewer mechanisms.

## Mechanisms

| Deleted | Replaced by |
|---|---|
| Leases and the clock drift margin | [A quorum exchange](leases.md#without-leases) for each primary read |
| The adaptive election timeout, and the backoffs of elections and pull sessions | A fixed timeout plus the last round trip, on a control connection |
| The disk monitor and its penalty | [The progress rule](progress_rule.md) |
| Timeouts and repetitions of pull replies and checkpoint chunks | [Streams with a window](log_shipping.md) |
| `TurnQueue`, the limits on accepts per turn, and the slice durations of shards and routers | [Work classes and one quantum](scheduler.md) |
| The pauses of compactions and of the space reclaimer, the deletion rate, and the rebuild's rate limit | [One I/O budget](io_budget.md) |
| The migration's copy pacer, fence threshold and limit on catch-up chunks | A stream with a window in bytes |
| The router's drain timeout | Waiting for the running commands |

| Added, with no predecessor | Its constants |
|---|---|
| Fragments of large messages and [large writes](large_writes.md) | Fragment and window sizes, limits on unsent output |
| [The scrub](damage.md), the disk reserve and the ballast | An interval, and thresholds of free space |
| [Leveled compaction](compaction_style.md), the [policy for page cache probes](miss_path.md) | Level sizes, shares |
| [The agreed clock](agreed_time.md) | A tolerance and an interval |
| [Change streams and archives](change_log.md) | Poll intervals, fetch and file sizes |
| [`currentOp` across routers](router_operations.md), fair connection limits, `nearest` | Poll durations, sample sizes |
| The stall recorder, the log writer, and the status page's history | Thresholds, buffer sizes, retention times |

Most constants were never part of the replaced mechanisms. They belong to the balancer, the caches, the routers' limits and the
timeouts of administration calls, and were left as they were.
