# Each hand-over of an unreachable primary took longer than the last

**Found by** a run of `primary_with_blocked_port_is_not_replaced.py` on a busy host.

**Symptom.** The ports of successive primaries were blocked. Writes stalled for 2.3, 2.0, 4.2, 3.7, 5.9, 8.0 and 12.1 s.

**Cause.** A primary hands over once its stall is twice the longest that a follower remembers. The time for which routers did not reach it counts as a stall, and
includes that wait, so it doubled around the set. An entry in transit hid this, because the primary then lost its quorum first.

**Options.** Not remembering such stalls at all would let routers that each miss another member pass the role around. That back-off is right while the primary serves somebody.

**Fix.** The stall is unlimited, as with damage, once routers have complained and no request has arrived for four election timeouts. A fragment of a large request counts as an
arrival, so that one slow write cannot depose each primary in turn. The successor must still be one that a complaining router reaches, and sync three entries.

| Binary | Stalls of ten rounds, s, on a host with a load average of 40 to 90 |
|---|---|
| Before | 1.0, 1.4, 1.4, 2.4, 3.6, 4.1, 3.1, 4.7, 3.6, 3.0 |
| After | 0.6, 1.6, 2.9, 1.8, 2.0, 1.3, 2.2, 1.9, 1.8, 1.2 |
| After | 0.6, 2.1, 0.6, 1.1, 1.7, 1.9, 2.1, 2.9, 1.7, 2.0 |

In the longer rounds the successor could not pull the three entries, so the primary lost its quorum and an election followed.

**Cost.** If every primary in turn receives nothing for a second while its followers do, the role moves that often.

**Tests.** That script, and `LivenessTest.SuccessiveUnreachablePrimariesDoNotSlowTheHandOver`.
