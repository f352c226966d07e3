# Zones: preferred primaries, near reads and a sole survivor

## Problems

An operator's review (by a model) ran a cluster over three regions with round trips of 31 to 81 ms. The balancer moved a third of the primaries 81 ms from every router, 51 of 100 `secondary` reads went
that far beside a local follower, and one intact survivor of a set could not be made to serve.

## Preferred primaries

| Option | Outcome |
|---|---|
| Election priorities in each set, as in MongoDB | Works without the config service, but is a second mechanism that moves primaries, against the balancer and the progress rule. |
| **A rank in the config primary's existing balancer of primaries** | Chosen. It already tests the successor, backs off after a transfer that was undone, and names the follower that campaigns first. |

The list is an order, not a set, so all primaries go to its first domain. The even spread still applies between the hosts of that domain.

## Near reads

`nearest` already had a window of 15 ms, from one measurement per 10 s. For all follower reads that was too noisy: one exchange that waits for a CPU would send a router's reads to
a single follower. A round trip is now the shorter of the last two exchanges, and is measured again until two agree. One function ranks the members for every mode, by role, recent failure, tag set and distance.

## force-members

The survivor takes the new membership as if a peer had told it, and trusts its own disk. The rest is the election by every member that `accept-loss` already uses, with its recovery term and its repair of the shard.

The danger is new, though. `accept-loss` needs all three members, so no second majority exists. Here the two lost members are one. If they return, they elect a primary, learn the survivor's term from its first reply, exceed it
with their next election, and make the survivor follow their history.

| Option | Outcome |
|---|---|
| Rely on the refusal that names the newer membership | It races with the other lost member's vote, and can be dropped. |
| Ignore every removed member | A removal may be uncommitted, or be given up by `trust-disk`. That member can then be the rightful primary. |
| **Raise the membership version to the next multiple of 2^32, and refuse non-members from below it** | Chosen. The version had to jump anyway, above changes that only the lost members know. The refusal states no term. |
