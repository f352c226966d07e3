# The cost of TLS records

## Problem

With TLS, every request and reply is encrypted on both hops. That added 32% to 48% to the CPU time of saturated routers.

## What it consists of

One profile of 3 [paced](pacing.md) shards and 10 routers at 37,500 operations/s with TLS, on 5 CPUs of an 8-core guest:

| Part | Share of the busy samples |
|---|---|
| AES-GCM itself | 4.9% |
| The rest of OpenSSL 3.0: its record layer, BIOs, and a look-up of cipher parameters by name for each record | 10.3% |
| `vfs_read` and `vfs_write`, because OpenSSL does not call `recv` and `send` | 1.3% |

## Options

| Option | Outcome |
|---|---|
| Pacing | Kept. The messages between two nodes now share a record. Those of clients cannot. |
| Training the optimized build on TLS traffic | Kept. BOLT had never seen OpenSSL's record code run, and laid it out as cold. Not measured by itself. |
| Kernel TLS | Could not be measured: the kernels at hand have no `CONFIG_TLS`. |
| A record layer of our own after OpenSSL's handshake | Not built. It could save at most the 10.3%, which removes one CPU in ten, and it would have to implement alerts, key updates and TLS 1.2. |
| A BIO on `recv` and `send`; AES-128 instead of AES-256 | Not built. About 1% each, by the profile. |
