# The cluster's UUID and version

## Problems

1. Empty config members formed a cluster by themselves, so a loss of their disks looked like a first start
   ([the bug](bugs/emptied_config_with_stopped_shards.md)). Reports from running shards hid that only while such a shard ran.
2. Release 0.3.0 adds log entries and records that 0.2.0 would misread, and a cluster must upgrade one node at a time and be able to roll back.

## Telling a first start from a loss

| Option | Outcome |
|---|---|
| Wait longer for the former shards' reports | They can be down for longer. |
| `cluster init` without an output | A deployment script repeats it, and the case returns. |
| A UUID that the operator chooses | A script passes the same one again. |
| **`cluster init` prints a random UUID, which the other nodes require** | Chosen. A repeated `init` is refused if the settings have a UUID, and otherwise prints one that no former node accepts. |

The config *replica set* still elects a primary on empty disks, and only its catalog has the flag `lacks_cluster`. Refusing the election
instead would have needed a second way to start one for `recover-config`.

An upgraded cluster has settings without a UUID, and its routers have no disk in which to remember one. So the handshake must know whether a
cluster may omit the setting. A logged flag would have had to travel with the UUID in five messages. The UUID's own version digit says it
instead: 4 for `init`, and 8 for one that `finalize-upgrade` derives from the config set's identifier. Deriving it also makes a repeated or
concurrent `finalize-upgrade` agree with an interrupted one.

A server checks the caller's UUID again whenever its own changes. Otherwise a router that had connected to empty config members would keep
that connection after a second `init`.

This deleted the first `addShard`'s wait of 2 s, its exemption for `cluster start`, and the verifier's judgement of the shards' reports. We had
planned to delete the reports too, but they have one use that the UUID does not cover. If a second shard is added while the first is down,
and the config service is then lost, only the second shard's report tells `recover-config` that the operator has omitted it. `init` also refuses while such a report arrives, which helps an upgraded cluster without the setting.

## Where the version is logged

| Option | Outcome |
|---|---|
| Only in the config service's catalog | A shard could not know it during a config outage, nor at a given index of its own log. |
| A record of each role's state machine | Two implementations, and the replication layer could read neither. |
| Each peer's protocol version | It says what runs now, not what may run after a rollback. |
| **A field of the membership entry** | Chosen. Both roles get it in log order, checkpoints carry it, and 0.2.0 copies unknown fields. |

The shards log it before the config service, and routers learn it from the config service. So a router that sees the version can rely on
every shard having it.

`finalize-upgrade` asks each member for its release. Routers are not registered, but every node and archiver polls each config member, so the
primary finds old ones among its own connections. One that is cut off at that moment is refused from its next request on.

Release 0.2.0 already refuses a data directory whose identity file has another format number, so a member rewrites that file when it applies the
version. It does so in the background: a full disk must not stop the log.
