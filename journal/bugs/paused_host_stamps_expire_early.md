# A paused host confirmed its own old time

**Found by** a tester of the core (a model).

**Symptom:** One follower was down, and the host of the primary and a router was paused with its clocks for 15 s. Then
`$currentDate` and `$$NOW` were 15 s old, and TTL deleted 100 of 100 documents early.

**Cause:** Gossip showed the primary that it was behind, and its round of two clocks decided nothing. It then accepted
its time because the router's agreed.

**Fix:** After a round that decided nothing, only a time that the router has verified counts. By the code, a request
that the primary reads before any message of another host still gets the old time. Four runs that sent the request
before the pause ended did not show that; the follower's messages probably waited in the sockets too.

**Tests:** `tests/regressions/expiry/paused_host_stamps_expire_early.py`, also with `--now`.
