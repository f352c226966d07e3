# What the fixes after release 0.3.0 cost the main job

The memory budget, the check of time and the error labels all touch the path of a point request. One comparison of commits ac39d7a7 and 5b29c4b9 ran on a quiet 32-core guest: three alternating runs of
`waybill bench --rate 50000 --duration 24 --move-interval-ms 4000`, on 3 shards and 3 routers with 100,000 cached documents on tmpfs.

| CPU time of the whole guest per operation, in µs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| ac39d7a7 | 140 | 128 | 154 |
| 5b29c4b9 | 131 | 138 | 158 |

The runs resolve no difference, and would miss one below about 15%. They are rough in two more ways. The figure includes the set-up and the generator, because the script's reading of the nodes' own CPU time failed.
And neither commit reached the offered rate: both served 40,000 to 45,000 operations a second, with the generator's CPU time near one core. Every answer was right.
