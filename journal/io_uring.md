# io_uring for sockets and the log

## Problem

A [paced](pacing.md) router still makes 2.7 system calls per operation, and each log write passes to another thread and back.
The comparison for reads that miss the cache is in [miss_path.md](miss_path.md#batches-on-a-quiet-guest).

## Sockets

I added both uses to a copy of the floor program, where they would show most: 10 proxies, 3 servers, 37,500 requests per second and ticks
of 3 ms, on 5 CPUs of an 8-core guest. The rings used `SINGLE_ISSUER` and `DEFER_TASKRUN`. Median (range) of five alternating runs of 2 s:

| Proxies use | System calls per request | Their CPU, µs per request |
|---|---|---|
| **epoll, `recv` and `send`** | 2.68 | 31.1 (30.9-32.1) |
| A turn's sends in one `io_uring_enter` | 1.52 | 32.4 (31.0-33.5) |
| That, and multishot receives into a buffer ring | 0.27 | 32.3 (31.8-32.9) |

A tenth of the system calls saves nothing. In a profile of Waybill on 2 CPUs, `do_syscall_64` itself is 0.7% of the samples. `sendto` is
25%, and two thirds of that is the loopback device delivering the packet and waking the receiver, which io_uring does too.

## Log writes

A test program wrote 16 KiB with `O_DIRECT` and `O_DSYNC` every 2 ms. Cells are the CPU time of all threads of the host, kernel workers
included, in µs per write, for three runs. About 75 to 160 µs of each is the sleep and the measurement.

| Submitted by | First guest | Second guest |
|---|---|---|
| **A thread, with a semaphore and an eventfd** | 310, 284, 330 | 490, 639, 482 |
| The loop, through io_uring | 256, 249, 319 | 492, 465, 518 |

The median gain is 35 µs on one guest and about nothing on the other. A paced cluster syncs about once per 60 operations, so that is
under 1 µs per operation. The sync still runs on a kernel worker, and the device's doorbell, which is 2.3% of all samples, would move to the
loop.

## Decision

Neither is used. Many container runtimes also refuse io_uring, so both paths would have to exist.
