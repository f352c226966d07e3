# Valkey behind proxies as the peer for the main job

MongoDB costs twenty times as much as Waybill, so it shows no remaining headroom. Valkey with `appendfsync always`, `WAITAOF` and a proxy tier has the same
hops and syncs, and [does less](../docs/bench.md#valkey-behind-proxies).

Three runs of 8 s on a 32-core guest offered 187,500 operations/s to 3 shards through 6 pairs of proxies.

| Operations/s | CPU µs per operation | Read p99, ms | Cores withheld by the hypervisor |
|---|---|---|---|
| 197,300, with the warm-up's backlog | 56 | 1,040 | 0.4 |
| 117,700 | 75 | 4,980 | 3.8 |
| 178,000 | 58 | 1,917 | 1.6 |

Valkey met the latency targets in none of them; the cause was not examined. In single runs at that rate Waybill took 43 to 52 µs and missed them too, with a read p99 of 38 to 115 ms.

The load generator's check of reads failed as expected when its updates were changed to add 0 to the scan count.
