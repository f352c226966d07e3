# One dead member and one blocked port stopped a set

**Found by** a tester of replication (a model), with a firewall rule on real processes.

**Symptom.** The set had no primary, although the blocked member could connect to the third.

**Cause.** Calls went only from the side that opened a connection. Routers need the third member as primary, which needs the blocked one's vote, its
heartbeat replies and, if that log is longer, its entries.

**Options.** A reverse form of the vote, the heartbeat and the pull would change the protocol whose safety is checked. Opening connections whenever a follower hears no heartbeat would
make a blocked member a possible successor while the set is healthy. I built neither.

**Fix.** The blocked member opens a connection whose `Hello` reverses the roles, and the other's clients take it in place of a new one. The usual handshake follows, and elections and
commits are unchanged. It does so only for a voter that reports having campaigned for five election timeouts without its answer, and only once its own process is that old.
A stream serves one name and address, so a process of the same name on another host cannot stand in. A member of commit 69cc460 never reports this, and is offered nothing.

With TLS and four writers, and a rule that drops packets or resets connections:

| Blocked | Killed | Stall, s: drop | Reset |
|---|---|---|---|
| The first follower | The primary | 1.6 | 1.2 |
| The second follower | The primary | 4.4 | 1.3 |
| The primary | A follower | 5.2 | 3.0 |

No further election followed, and all 15,015 acknowledged inserts were present.

**Cost.** The stall includes several elections if the blocked member wins first. A reverse stream lasts until it fails, so a later step-down may choose the blocked member, which then loses the
role again. Members whose settings give different addresses for the blocked one still wait for the third.

**Tests.** `tests/regressions/replication/blocked_port_and_dead_member_stop_set.py`, `LivenessTest.MemberWithABlockedPortFormsAQuorumWithTheOnlyOther`,
`RpcTest.CallsOverAReverseStreamThatOutlastsItsOffer`.
