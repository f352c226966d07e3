"""The members are in zones a, b and c, and a spare in zone d. The config primary's zone is
lost for longer than dead_member_timeout_ms, and returns.

Expected: the spare is still free, and status says why. It replaces a member that dies alone.
"""

import json
import time
from urllib.request import urlopen

from harness import IS_CONTROL, run_case, wait_until
from zone_support import ZoneDeployment

TIMEOUT_S = 1


def read_status(deployment):
    return json.loads(deployment.run("status", "--json").stdout)


def get_spare_role(deployment):
    return deployment.get_status().get("spare-0", {}).get("role")


def has_surveyed_spare(deployment):
    """That survey has also logged the members' failure domains."""
    primary = deployment.wait_for_members("config")[0]
    with urlopen(f"http://127.0.0.1:{primary.port + 100}/metrics") as response:
        return b"\nwaybill_spares 1" in response.read()


def case():
    with ZoneDeployment(dead_member_timeout_ms=TIMEOUT_S * 1000) as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": 1})
        spare = deployment.add_node("spare-0", "spare")
        spare.settings["failure_domain"] = "d"
        spare.start()
        wait_until(lambda: has_surveyed_spare(deployment), "a survey with the spare")
        domain = deployment.wait_for_members("config")[0].settings["failure_domain"]
        zone = [] if IS_CONTROL else deployment.list_zone(domain)
        for member in zone:
            member.stop()
            member.remove_marker()
        if zone:
            wait_until(
                lambda: (
                    f"failure domain {domain}" in str(read_status(deployment)["problems"])
                    or get_spare_role(deployment) == "shard"
                ),
                "a verdict on the zone",
            )
            time.sleep(3 * TIMEOUT_S)
        for member in zone:
            member.start()
        for name in deployment.sets:
            deployment.wait_for_members(name)
        if get_spare_role(deployment) != "spare":
            return "the outage of a zone has used up the spare"
        deployment.sets["shard0"][2].stop()
        wait_until(lambda: "shard0-2" not in deployment.get_status(), "the replacement")
        assert deployment.get_status()["spare-0"]["shard"] == "shard0"
        assert items.find_one() == {"_id": 1}
        return None


run_case(case)
