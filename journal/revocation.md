# Revocations that every shard logs

**Problem.** Routers authorize from a cache, and polled for changes. Three fixes had narrowed the gap (a relay through the shards, a
check after pauses, a flag for unverified lists), and two holes remained. With a router and its shard cut off from the config service,
a dropped user logged in 15 s after `dropUser` and deleted a document. Old config disks brought a user back while the one shard that
had logged the drop was down. In both, nothing that the request passes through knew of the revocation.

## Options

None of the rejected options was built; the reasons are arguments, not measurements.

| Option | Why not, or why |
|---|---|
| A lease that routers or shards must renew | It stops a small cluster in a config outage, and a paused machine defeats it. |
| Wait for every router | The config service does not know the routers, and one dead router would block revocations for good. |
| Shards log a list of revoked names | The first design. A router that learns only a name cannot tell a new password or one removed role from a drop, so it must refuse that user until it reaches the config service. Rotating the application's password just before a config outage would then stop the application. The list also needs a bound, and a rule for routers behind it. |
| **Shards log a copy of the users** | Chosen. A router catches up exactly, there are no tombstones, and `recover-config` no longer restores a backup's dropped users. Shards now hold password verifiers, beside the data that those protect. |

## Details

- The copy travels in the request that logs the catalog's version. A shard therefore has the users before its first range, and one
  that has a revocation refutes every older catalog. A reset shard gets them with its claim, and one on old disks with its confirmation.
- The config service sends the whole list, and the shard logs only the records that differ. Logging the list would make the creation
  of n users cost n² bytes of every shard's log. The limit of 4 MiB bounds the messages.
- There are two versions, so that `createUser` makes no router stale.
- A request carries the version with which its command was authorized, not the cache's current one, which may have advanced since.
- A version is at least the hybrid time of its change. With a counter, a config service that had lost a change would give the next one
  the same number, and a router that held the lost list would pass the check. Skipping a fixed stride after a recovery repeats too, if
  the same disks return twice.
- The check is in `check_request`, after every wait. At the request's arrival it would be too early: a follower could pass it, wait
  for a session's time, and then return a later write.
- A password change leaves connections open, as in MongoDB. So a login at a cut-off router would have outlived the
  change. Such a login is compared with every list that the router loads, until the config service has confirmed it. At first a shard's
  answer confirmed it too, and a tester (a model) kept a former password working through a removed shard that still ran.
- No shard checks catalog commands or a stream's events. They need the config service anyway, so the router reads the users first.

**Deleted:** the relay, the pause check of the user cache, and unverified lists. The config service still waits a second for further
shards before it serves users after a possible rollback, because a cluster that is not finalized has no copies.

**Cost:** one comparison and 9 bytes per request of a stored user, and one config round trip per catalog command or batch of events.
While any shard is down, a revocation fails with code 262, although it takes effect on the others.
