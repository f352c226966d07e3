# A rebuilding member made the config service refuse requests

**Found by** the simulator, in one of 2,500 seeds with frequent disk faults.

**Symptom:** Writes failed with code 20, "shard0-1 owns ranges of the config service with id=0000000000000000", in a cluster that had lost nothing.

**Cause:** A member checked that it had a claim to report, waited for its connection's handshake, and then read the identifier again.
A checkpoint's install had cleared the catalog in between. The config member took the zero for another config service until the next report.

**Fix:** The member checks its claim again after the handshake.

**Test:** none remains. The check of the peer's version, during which the catalog could be cleared, has been deleted.
