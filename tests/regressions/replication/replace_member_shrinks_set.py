#!/usr/bin/env python3
"""replace-member accepts a successor that is already a voter, and so shrinks the set to one member.

Steps: `replace-member shard0-2 --with shard0-0=ADDRESS`, then the same for shard0-1, as when a
command from the shell history is repeated with only its first name changed.

Expected (R16; replication.md: "A set has three voters"): a refusal, because the successor is not
new.
Got: both commands exit with 0. Writes are then acknowledged with one copy, and `cluster status`
reports no problem. The loss of that one disk loses them.

--control names a new successor each time.
"""

import json

from deployment import Deployment
from harness import IS_CONTROL, run_case


def case():
    with Deployment() as deployment:
        kept_member, *removed_members = deployment.sets["shard0"]
        for index, member in enumerate(removed_members):
            if IS_CONTROL:
                deployment.replace_member(member, f"shard0-{index + 3}")
            elif deployment.run(
                "replace-member",
                member.name,
                "--with",
                f"{kept_member.name}={kept_member.address}",
                check=False,
            ).returncode:
                return None
            member.stop()
        deployment.connect().test.parcels.insert_one({"_id": 0})
        status = json.loads(deployment.run("status", "--json").stdout)
        names = [node["name"] for node in status["nodes"] if node.get("shard") == "shard0"]
        if len(names) < 3:
            return (
                f"a write was acknowledged by a set of members={names}; "
                f"problems={status['problems']}"
            )


run_case(case)
