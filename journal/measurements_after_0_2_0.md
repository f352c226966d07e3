# Measurements after release 0.2.0

Superseded runs and missed goals of the development of release 0.3.0. [The manual](../docs/performance.md) has the current figures.

## The real fan-out

```sh
benchmarks/fan_out.js --binaries NEW,OLD --warmup 3 --duration 7 --documents 100000
```

This is the server CPU time per operation at 60 shards and 200 routers, measured in two slices on a 32-core AMD EPYC KVM guest. The
100,000 shipments are cached, there is no TLS, and the hottest keys are flattened. Figures are the median (range) of three alternating runs of 7 s, which
omit most compactions.

| | Commit 7012350 | Release 0.2.0 |
|---|---|---|
| Routers, µs | 41.9 (41.8-43.5) | 66.7 (66.2-67.8) |
| Members, µs | 46.5 (45.2-51.2) | 59.5 (58.0-63.9) |
| **Both, µs** | **88** | **126** |
| Read p50 of the two slices, ms | 4.8 and 5.4 | 4.1 and 4.7 |
| Read p99 of the two slices, ms | 7.9 and 8.5 | 6.9 and 7.7 |
| Write p99 of the two slices, ms | 17 and 18 | 16 and 19 |

That is 1.43 times less, which **misses** the goal of 1.5 times. A program that only moves the bytes takes 52 µs. Guests differ by about 15%, so compare only runs on one guest.

## Backup and restore

The goals were 200 MiB/s per shard for `backup` and for `restore`, and 25,000 changes/s per shard for `roll-forward`. All three were **missed**, at 108 MiB/s, 65 MiB/s and 24,200 changes/s.

## Simulator seeds

Commit 02ef731 ran six ranges of 300 seeds from 101000000, and commit ffe88bb eight ranges of 500 from 102000000. The ranges begin 1,000 apart:

```sh
waybill simulate --seed S --seed-count 500
```

One seed failed its check of the goodput, probably for [a cause](admission_control.md#a-queue-behind-the-queue) that has since been removed. The others passed.
