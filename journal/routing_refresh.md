# Refreshing routers' maps

## Problem

A migration makes every router stale for two shards, and under load nearly all of them notice within a second. With 200
routers and 50,000 ranges, the way in which they catch up decides whether a migration is an event for the whole cluster.

## Options

All three are in the code. `use_carried_deltas` and `use_incremental_refresh` select them; both are on by default.

1. **Full map.** A refused router fetches the whole map. It is already coalesced per router and encoded once per config
   member, so this is the cheapest form of the naive design.
2. **Delta from the config service.** The router asks for the ranges changed since its version.
3. **Carried delta.** The migration decision holds the last 256 changed ranges. Both shards log them, and a refusal
   includes the part after the router's version.

`benchmarks/scale.js refresh`: 60 shards, 200 routers, 50,000 ranges, 10,000 operations/s open loop, one migration per
second, three alternating rounds of 15 migrations. Costs are per migration, for the three config members together.

| Option | Map requests | Reply bytes | Config CPU ms | Read p99.9 ms, rounds 1 / 2 / 3 |
|---|---|---|---|---|
| Full map | 167-170 | 200-204 MB | 168-197 | 50 / 117 / 236 |
| Delta from the config service | 165-167 | 14.4-15.0 KB | 28-32 | 15 / 52 / 145 |
| Carried delta | 2 | 76-81 B | 11-13 | 12 / 125 / 193 |

Deltas alone remove 99.99% of the bytes and 84% of the CPU. Carrying them removes the remaining requests, and about 60% of
the remaining CPU. What is left includes the migration's own log entries. The two requests are consistent with the router
that runs `moveRange`, which confirms its map before and after the command; they were not traced.

The latencies show less than intended. Other work raised the host's load average from about 60 to 160 on 32 cores during
the run, which is the trend from round to round. The full map was the slowest in rounds 1 and 3, and the two delta options
cannot be told apart. One round on a separate 8-core machine gave 14 ms for deltas from the config service, and 1,409 ms for
carried deltas in the first measurement after the bulk load. An earlier run on the 32-core host also had its worst figure
in that position (229 ms, then 38 and 98 ms), but the round above did not, and the cause was not isolated.

## Choice

Carried deltas, with the config service as the fallback.

- **A delta is a query, not a log.** Every range records the version that last changed it, and the config service indexes
  ranges by that version. No history is kept or trimmed, and a router is never too stale for a delta.
- **A carried delta covers more than one migration.** A router refreshes only when refused, so it has usually missed moves
  between other shards. A delta of only the latest move would not be contiguous with its map.
- **The table is a B-tree changed in place.** One migration costs 1.2-2.0 µs at 50,000 ranges and 2.7-3.4 µs at 500,000,
  against 8.3-8.7 ms for parsing and building a whole table. A persistent tree or copy-on-write pages were not built: one
  thread owns the table, so a request only has to read it without suspending.
- **Keys of up to 24 bytes are inside the tree's nodes.** As `std::string`, each comparison was a CPU cache miss. In three
  alternating runs at 50,000 ranges, a look-up took 246, 267 and 323 ns instead of 307, 403 and 349, and the table 2.8 MB
  instead of 4.4.
- **Large replies leave one per turn of the loop,** so that 200 cold routers cannot delay a config member's heartbeats. This
  was there from the start, and its effect alone was not measured.

## Known cost

A split into many ranges refuses nobody, so running routers do not learn of it until the next migration. If more than 256
ranges have changed by then, each router asks the config service once. The same holds for one migration that covers more
than 256 ranges.
