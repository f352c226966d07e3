# A member with a blocked port stayed primary

**Found by** a tester of replication (a model), with a firewall rule on real processes.

**Symptom.** A primary whose port dropped every packet was never replaced, and such a follower could win an election. The shard served
nothing for as long as the rule stayed.

**Cause.** Heartbeats use the primary's own connections, and renewed both the followers' deadlines and the primary's quorum. Pulls and
requests need its port. The simulator blocked only directions of links, never of connections.

**Options.** A limit on the age of the oldest uncommitted entry would depose a primary behind a slow link, where an election only
adds load. So the rule requires evidence that the port is at fault.

**Fix.** A follower reports for how long heartbeats have announced entries while its open pulls got nothing. Together with a failed
connection, or with routers' complaints while no request arrives, that takes it out of the quorum. The primary has the longest log
and would win again, so it does not campaign for ten election timeouts.

**Cost.** Without complaining routers, detection waits for the stream's ping, which takes a second. Followers of 69cc460 report nothing.
If a second member is down, the other two need [reverse streams](blocked_port_and_dead_member.md).

**Tests.** `LivenessTest` in `src/replication/control/liveness_test.cc`; the simulator's faults `blocked_port` and
`blocked_primary_port`; `primary_with_blocked_port_is_not_replaced.py` and `member_with_blocked_port_wins_election.py` in
`tests/regressions/replication`.
