# A request that one config member held hid the member list from the others

**Found by** a tester of elections and streams (a model), by reading. It was shown on the simulated runtime only.

**Symptom.** Two config members restarted with old disks while the third was paused, and elected a removed member although a client knew the current list.

**Cause.** A client announces the list in its membership poll, which went to one member at a time for 5 s. A restarted member listens for only 2 s.

**Options.** Listening for longer than a poll would add about 5 s to every recovery of the config service from a power cut.

**Fix.** A client keeps a poll open at each member.

**Cost.** Three idle requests per client and 5 s, instead of one.

**Test.** `PausedSuccessorTest` in `src/replication/membership_test.cc`.
