# On full disks, a reboot forgot the time of a causal read

**Found by** reading the code.

**Symptom.** A session read with `afterClusterTime` while no majority had space for a log entry. The members then rebooted with earlier wall clocks, and a later write
got a time that the read had covered. It was neither in the read's answer nor in a stream from that time.

**Cause.** Without an entry, the time reached only the restart markers, which a reboot deletes.

| Option | Assessment |
|---|---|
| Refuse the read | Safe, but a causally consistent session could then read nothing from a full shard, which the manual promises |
| Spend the ballast on an empty entry per second | A session that keeps reading uses up the part that elections need |
| Skip a fixed interval after a recovery | No interval bounds how far a wall clock has gone back |
| A field in heartbeats and reports | It ties a rare path to the consensus core, and to every heartbeat |
| **Store the time in the `vote` file of a quorum** | Chosen. The file is overwritten in place, so it needs no free block. |

**Fix.** The primary calls every member, and each stores a time 32,768 ticks ahead. A member acknowledges only if it is still in the primary's term after the sync, so its
later votes follow the write, and their replies carry the time. A member that loses its disk votes again only after a new entry, whose time is later. If no quorum can store the time, as on a
copy-on-write file system, the read fails.

The marker's time record stays, because a primary of release 0.2.0 relies on it.

**Tests.** `SpaceAdmissionTest.TheTimeOfAPrimaryReadSurvivesAReboot` and `TheTimeOfAFollowerReadSurvivesAReboot`.
