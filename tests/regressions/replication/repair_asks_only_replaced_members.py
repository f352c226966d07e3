#!/usr/bin/env python3
"""A member whose store does not open is never repaired once its two original peers were replaced.

Steps: shard0-1 and shard0-2 die in turn and are replaced as operations.md describes. Later shard0-0
restarts with a corrupt MANIFEST file. Both successors are healthy and have a primary.

Expected (R8; operations.md: "It catches up or rebuilds by itself"): shard0-0 copies a peer's store.
Got: it asks only the members of its `members` setting, which are gone, and refuses the primary's
heartbeats. It stays `damaged`, "waiting for a member with undamaged data".

--control replaces only shard0-1.
"""

import glob
import os
import signal

from deployment import Deployment
from harness import IS_CONTROL, run_case


def case():
    with Deployment() as deployment:
        deployment.connect().test.parcels.insert_many([{"_id": key} for key in range(100)])
        member, *peers = deployment.sets["shard0"]
        for index, peer in enumerate(peers[:1] if IS_CONTROL else peers):
            peer.stop()
            deployment.replace_member(peer, f"shard0-{index + 3}")
        member.stop(signal.SIGTERM)
        (manifest,) = glob.glob(
            os.path.join(member.data_directory, "store", "engine-*", "MANIFEST-*")
        )
        with open(manifest, "r+b") as file:
            file.seek(20)
            file.write(b"\xff" * 16)
        member.start()
        try:
            deployment.wait_for_members("shard0", 40)
        except TimeoutError:
            print(deployment.run("status", check=False).stdout)
            return (
                f"{member.name} was not repaired within 40 s although both other members "
                "were healthy"
            )
        if "store_not_opened" not in member.read_log():
            raise RuntimeError("the corrupt store opened")


run_case(case)
