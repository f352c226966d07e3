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

## A record layer after all

At the real fan-out nothing shares a record, and each session's state is cold. There TLS added about 28 µs to a router's 42, far more than the profile above
suggests. So `TlsRecords` now protects the records of TLS 1.3, as kernel TLS would. OpenSSL still does the handshake, the ciphers, HMAC and all of TLS 1.2. The
layer has framing, nonces, key updates, alerts and the skipping of session tickets, in about 300 lines. The traffic secrets come
from the key log callback, which is OpenSSL 3.0's only interface to them, and the `SSL` object is freed after the handshake.

| Router before 60 shards, with TLS and logins, one run on a quiet 32-core guest | µs per operation |
|---|---|
| Release 0.2.0 | About 86 |
| Point commands as [steps](router_steps.md), with OpenSSL's records | About 71 |
| **With `TlsRecords`**, and the owner index, which gains 0.4 without TLS | **55.2** |

A second round was discarded, because the hypervisor withheld 12 to 18 CPUs. The members use the same code, and were not measured. In a profile on a busy host
TLS still took about 7 µs of user time: 3 in AES-GCM, and 2 in the look-ups of parameters by name that OpenSSL's `EVP` interface makes for each record.

`security/tls_test.cc` runs the layer against OpenSSL's, in both roles and with each suite. My first version returned at most 64 KiB per read, although more had arrived. A stream
recognizes a large transfer by the size of its reads, so by my reading a paced router would have advanced one only once per tick. It also ignored the `max_fragment_length` extension, so a client that
used it failed on long replies. Such a connection now keeps OpenSSL's records.

## A review against RFC 8446

The layer had had three bugs, so I compared it with sections 4.6.3, 5 and 6. `tls_records_test.cc` and `tls_records_fuzzer.cc` use a second implementation of the record protection, which also seals what OpenSSL never would.

| Rule | Finding |
|---|---|
| Record and padding sizes, empty and fragmented handshake messages, no other record within a message, no message across a key change | Held |
| A key protects at most 2^24 records | Held, but had no test. The limit is now a parameter. |
| A violation ends the connection with an alert | The connection ended, without the alert. It is now sent unless other output is waiting. |
| Records without application data | Had no limit. One read of 64 KiB can hold 2,400 key updates of three HMACs each, before any login. More than 32 in a row now end the connection. |
| `close_notify` before closing | Not sent, as before with OpenSSL's records. Every message states its length. |
| The kernel must not encrypt with the same key | The fix had no test. One now loads a system configuration with `Options = KTLS`, and fails without the fix. |

The fuzzer found nothing in 670,000 runs. It finds at once a layer that keeps its key after announcing an update, and one that ignores padding.

In a paired profile with TLS, a router had 7 µs more user time: 2.5 in AES-GCM, 1.5 in first loads of OpenSSL's cipher contexts, and 1 in its look-ups of parameters. Calling the provider's
functions directly would avoid the last two. That was not built, since it would add to the security-critical code that is ours.

## The layer's own gain

One binary ran the router slice with TLS and logins on a quiet 32-core guest, twice for 5 s with each kind of records. Routers took **54.5 and 53.4 µs** per operation with `TlsRecords`, and
71.8 and 71.4 with OpenSSL's records. That is a quarter of a router's time, so the layer stays.

## One cipher context per thread

A connection had two contexts of about a kilobyte, each behind two pointers, and 62 requests a second leave them cold. It now keeps only its keys, and each record expands its key into the thread's
context. Two routers before 60 shards shared one CPU of a busy host, at 3,750 operations/s each.

| µs per operation | A context per connection | One per thread, with a prefetch of the keys |
|---|---|---|
| TLS functions in one profile of 5 s | 7.1 | 5.5 |
| The router, in five periods of 5 s | 32.5, 35.8, 34.9, 34.3, 34.4 | 32.0, 35.6, 34.0, 33.4, 33.2 |

So it gains about 0.8 µs, or 2%. I had expected 3. The key schedule and the table of GHASH take 0.7, and OpenSSL 3.0 looks up the key's length by name at each initialization. Such look-ups are now 1.4 µs. Calling the provider's
functions would save two thirds of that, and was again not built. Members and saturated routers were not compared.

## A client that closes only its own direction

A `close_notify` arrives in the same read as the command before it, so the connection closed before that command ran. Without TLS the same happened one turn later: of two pipelined inserts, the second was lost. Both
are the rule that a disconnection stops a command, and no server can tell the two kinds of close apart without writing.

| Option | Outcome |
|---|---|
| Report the end of TLS input one turn later | Not built. TLS would lose as many commands as plain TCP. |
| Finish every command that precedes the end of the input | Not built. A client that has given up would leave its `updateMany` running, and an overloaded router would serve nobody. |
| **A command survives the end of the input until it is 100 ms old**, unless the router is saturated | A client that gives up has waited longer. All of 54 sequences of pings and writes were answered or applied, with TLS 1.3, TLS 1.2 and neither. |
