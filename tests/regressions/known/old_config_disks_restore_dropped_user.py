"""The config members start from older copies of their disks, while the only shard that has logged a
dropUser is down.

Expected: the user stays dropped, or the request fails.
Got: the user exists again until that shard returns.
--control reboots the config members on their current disks.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, reboot_set, restart_router, restore_data, save_data


def case():
    with Deployment(2, 1, request_timeout_ms=2000) as deployment:
        database = deployment.connect().test
        database.command("createUser", "contractor", pwd="secret", roles=[])
        reboot_set(deployment, "config", save_data)
        deployment.wait_for_members("config")
        database.list_collection_names()
        for member in deployment.sets["shard0"]:
            member.stop()
        database.command("dropUser", "contractor")
        time.sleep(0.5)
        for member in [*deployment.sets["shard1"], *deployment.sets["config"]]:
            member.stop()
        for member in deployment.sets["shard0"]:
            member.start()
        reboot_set(deployment, "config", (lambda member: None) if IS_CONTROL else restore_data)
        deployment.wait_for_members("shard0")
        time.sleep(2)
        database = restart_router(deployment).test
        users = call_or_none("users", lambda: database.command("usersInfo", 1)["users"])
        return users and "the dropped user exists again"


run_case(case)
