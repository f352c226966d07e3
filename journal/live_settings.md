# Changing settings and credentials on running nodes

## Problem

Every setting and certificate was read once. With 400 nodes, lengthening the history or renewing a certificate meant editing every host and restarting every node, three times for a new authority. Nothing
showed a host that had been missed. A backup host held the key that can act as any node.

## Where a changed setting lives

| Option | Outcome |
|---|---|
| Reload the files on SIGHUP | Still an edit on every host, and the hosts can differ. |
| Send the value to each running node | Misses nodes that are down, and routers accept no internal connection. |
| The catalog alone | A member would start with its own `log_retention_ms`, and delete history before it reached the config service. `recover-config` would do the same to all members. |
| **The catalog, and a copy in each member's data directory; the highest version wins** | Chosen. The version is a hybrid time, and a config primary adopts a higher one from a poll, so `recover-config` needed no change. |

Each node keeps a poll of 10 s open on every config member, which also carries the values that it uses. So `cluster status` asks one member, instead of 200 routers through the relay, where a dead one costs 2 s.

The table of settings already pointed into option structures, so a node parses a value straight into the running structure. That works for a field that is read at each use, on the state loop. The list has only those. Sizes of caches and
pools, and `election_timeout_ms`, which must change on a whole set at once, stay out.

## Reloading certificates

A node compares a checksum of the files every second. inotify misses the swap of a parent's symbolic link, which is how container platforms update secrets, and SIGHUP also comes from a closed terminal. The files must be equal in two
checks, the key must match, and the node's own authorities must accept its certificate. The last check catches the likeliest slip, a new certificate before its authority.

## A read-only credential

| Option | Outcome |
|---|---|
| Backups through a router, as a user | A backup would pass through one core, and lose its snapshot of all shards. |
| A flag on each method's declaration | Scatters the list that a reviewer must read. |
| **A certificate with its own common name, and one list of permitted methods** | Chosen. An unlisted method is refused. |

Three requests that look like reads had effects. The question for the primary carries complaints that make it hand over, and a membership that a recovering member adopts. A snapshot's hold can name a member's repair. The relay's broadcast can kill
sessions. The server clears those fields. The certificate is valid only for clients, and may not offer a reverse stream, or its holder could answer as a member.
