"""The config members and the only shard reboot on copies of their disks from before a balancerStop.

Expected: the config service waits for accept-loss, which then lets it serve.
With the argument router, the router that acknowledged the command keeps running. Without it, no
node knows of the command, and it is lost silently; see journal/commit_evidence.md.
--control reboots on the current disks, after which the cluster must resume by itself.
"""

import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import restore_data, save_data


def case():
    with Deployment() as deployment:
        client = deployment.connect()
        client.app.items.insert_one({})
        members = [*deployment.sets["config"], *deployment.sets["shard0"]]
        for member in members:
            member.stop()
        for member in members:
            save_data(member)
            member.start()
        client.admin.command("balancerStop")

        routers = [] if "router" in sys.argv else deployment.routers
        for node in [*routers, *members]:
            node.stop()
        for member in members:
            member.remove_marker()
            if not IS_CONTROL:
                restore_data(member)
        for node in [*members, *routers]:
            node.start()

        def read_mode():
            return client.admin.command("balancerStatus", maxTimeMS=500, check=False).get("mode")

        def awaits_consent():
            return "accept-loss config" in deployment.run("status", "--json", check=False).stdout

        outcome = wait_until(lambda: awaits_consent() or read_mode(), "the config service")
        if outcome is not True:
            return (
                None
                if outcome == "off"
                else "the acknowledged balancerStop was lost without consent"
            )
        if IS_CONTROL:
            return "a power cut needs consent"
        deployment.run("accept-loss", "config", "--yes")
        assert wait_until(read_mode, "the accepted catalog") == "full"
        return None


run_case(case)
