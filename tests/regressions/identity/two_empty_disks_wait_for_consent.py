"""Two members start on empty directories after a reboot, beside a third that lacks 1,000 inserts.

Expected: the set elects nobody, `cluster status` names the remedy, and accept-loss changes nothing
without consent. With it, the set continues. A former disk that is then put back saves the inserts
to a file, logs an error, and is reported by `cluster status` and the metrics.
"""

import json
import re
import urllib.request

from deployment import Deployment
from harness import run_case, wait_until
from recovery_support import reboot_set, restore_data, save_data, wait_for_replication


def list_problems(deployment):
    problems = json.loads(deployment.run("status", "--json").stdout)["problems"]
    return "\n".join(problem["message"] for problem in problems)


def case():
    with Deployment() as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": "kept"})
        primary, follower, stale_member = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, stale_member)
        stale_member.stop()
        items.insert_many({"_id": f"lost-{index}"} for index in range(1000))
        for member in (primary, follower):
            member.stop()
        save_data(follower)
        reboot_set(
            deployment, "shard0", lambda member: member is stale_member or member.remove_data()
        )

        def get_outcome():
            if deployment.get_status()[stale_member.name]["state"] == "primary":
                return "elected"
            return "accept-loss shard0" in list_problems(deployment) and "waiting"

        if wait_until(get_outcome, "an election or a request for consent") == "elected":
            return "the stale member was elected without consent"
        declined = deployment.run("accept-loss", "shard0", check=False)
        if declined.returncode == 0 or stale_member.name not in declined.stderr:
            return f"accept-loss without consent: {declined.stderr}"
        if get_outcome() != "waiting":
            return "a declined accept-loss ended the wait"
        print(deployment.run("accept-loss", "shard0", "--yes").stderr)
        deployment.wait_for_members("shard0")
        if (keys := items.distinct("_id")) != ["kept"]:
            return f"after accept-loss, the collection has {len(keys)} documents"

        follower.stop()
        follower.remove_marker()
        restore_data(follower)
        follower.start()
        deployment.wait_for_members("shard0")
        paths = re.findall(r"/\S+\.segment", list_problems(deployment))
        if len(paths) != 1 or '"entries_discarded"' not in follower.read_log():
            return f"the former disk's writes were discarded silently: {list_problems(deployment)}"
        with open(paths[0], "rb") as file:
            if (count := len(set(re.findall(rb"lost-\d+\0", file.read())))) != 1000:
                return f"{paths[0]} holds {count} of 1000 inserts"
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{follower.port + 100}/metrics").read()
        return b"waybill_discarded_entry_files 1" not in metrics and "the metric is not 1"


run_case(case)
