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

Commit 6aaca88 took 81 µs (routers 43.7, members 37.6) against 126, and commit 72115c1 took 78 against 123 on another guest: 1.55 and 1.57 times less. The members' gain of 13% on a busy host
did not show there. The aim of 2 times is **missed**.

On a guest whose hypervisor withheld 6 to 10 CPUs, commit a2d9e45 took 135 µs (60.8 and 73.8) against 153 (69.5 and 83.8), only 1.14 times less. Both had a p99 above 100 ms, and the new members had
started I/O threads, which took 15 µs. The dense quarter reached only 142,000 operations/s there.

## The goals for the main job's cost

The ratios are to release 0.2.0, with both built by `make build`. [The manual](../docs/performance.md#the-real-fan-out) has the commands.

| Measure | Goal | Result |
|---|---|---|
| The slices, cached | 1.5 times less; the aim was 2 | 1.57, with 91 µs against 142. One of three runs of the router slice had a read p99 of 58 ms. The aim is **missed**. |
| The slices with TLS and data of 4 times the memory | 1.8 times less | **Missed**: 1.57, with 183 µs against 287. With a later commit's members, from another guest, it would be 1.67. The read p99 was 13.2 and 11.9 ms. |
| The dense quarter | 1.5 times less than 0.2.0 and than Valkey | **Missed**: 1.24 and 1.25. An earlier guest took 40 µs instead of 43.9. In runs this short, the one-time conversion of a member's heap to huge pages can fall into the measured period. |
| 12 shards and 40 routers at 150,000/s | Confirms the slices | **Not confirmed**: 88.7 (88.3-89.6) µs against 109 (107-112), or 1.23. The hypervisor withheld 4 to 8 CPUs, and the read p99 was 86 and 143 ms. |
| One saturated router | 40,000/s | 48,600 |
| One key through 200 routers | 100,000 reads/s | Reached. The same run then tried 150,000 and reported the lower rate, so that missed the targets. |
| The package's optimized build | | Not built or measured on this release. Its training has paced routers and members with TLS, but neither disk waits nor I/O threads. |

## Other runs

Each is one run. Where two figures are given, the second is of release 0.2.0.

| Commit | Measure | Result |
|---|---|---|
| 787f015 | 150,000 reads/s of one key through 200 unpaced routers | A p99 of 2.7 ms, and 31 µs per read |
| 39c8a3f | A range move before the I/O budget tolerated it | 50 MiB/s; the goal of 200 is still **missed**, at 129 |
| a2d9e45, on the slow guest | Steady state at 4 times the memory: members' µs per operation | 128 against 277. Cached, it took 67, so the goal of 1.3 times that is **missed**. Each run had a read p99 of 61 to 104 ms. |
| The same | Disk bytes per write; file bytes per document | 4,220 against 22,000; 1,030 against 1,770 |
| The same | µs per cold document of a scan, an index build and a backup | 4.8, 13.7 and 17.8 against 6.3, 17.1 and 26.7 |
| The same | 45 workloads through the Node driver, with one client | The release took 0.95 to 1.06 times the CPU time for 37 of them. Projections (0.88) and range scans (0.86) of large documents were **slower** in this run. [Neither reproduced on a quiet machine](driver_workloads.md#projections-and-scans-of-large-documents): 1.01 to 1.02, and 1.43 to 1.49. |
| 6a9bd73 | Steady state at 4 times the memory, on a quiet guest | 73 µs, with a p99 of 5.8 and 10.5 ms. Cached, it took 36, so the goal of 1.3 times that is **missed** there too. |
| 6a9bd73 | 1,000 idle nodes without data | They started in 22 s and used 2.0 cores. The later phases exceeded the run's time limit. |
| 6a9bd73 | A zone is lost at 45% of the capacity | No failed request; the longest took 280 ms. The read p99 was 10.5 to 11.3 ms before, during and after, which **misses** 10. |
| 72115c1 | 10,000 clients reconnect with TLS and SCRAM | All logged in within 5.0 s. Established clients had a p99 of 6.6 and 15.9 ms. |

## Backup and restore

The goals were 200 MiB/s per shard for `backup` and for `restore`, and 25,000 changes/s per shard for `roll-forward`. All three were **missed**, at 108 MiB/s, 65 MiB/s and 24,200 changes/s, with commit 6aaca88 and three shards on one guest.

## Simulator seeds

Commit 02ef731 ran six ranges of 300 seeds from 101000000, and commit ffe88bb eight ranges of 500 from 102000000. The ranges begin 1,000 apart:

```sh
waybill simulate --seed S --seed-count 500
```

One seed failed its check of the goodput, probably for [a cause](admission_control.md#a-queue-behind-the-queue) that has since been removed. The others passed.
