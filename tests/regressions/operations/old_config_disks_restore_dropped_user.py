"""The config members start from older copies of their disks, after a dropUser that first found one
shard down.

Expected: dropUser fails with code 262 and names that shard, until it has logged the change. After
the command's acknowledgement, the user stays dropped whichever single shard runs.
Got: dropUser succeeded at once, and the user existed again while only that shard ran.
--control reboots the config members on their current disks.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import (
    call_or_none,
    drop_user_without_shard,
    reboot_set,
    restart_router,
    restore_data,
    save_data,
)


def case():
    with Deployment(2, 1, request_timeout_ms=2000) as deployment:
        database = deployment.connect().test
        database.command("createUser", "contractor", pwd="secret", roles=[])
        reboot_set(deployment, "config", save_data)
        deployment.wait_for_members("config")
        database.list_collection_names()
        drop_user_without_shard(deployment, database, "contractor", "shard0")
        for member in [*deployment.sets["shard1"], *deployment.sets["config"]]:
            member.stop()
        for member in deployment.sets["shard0"]:
            if not member.is_running():
                member.start()
        reboot_set(deployment, "config", (lambda member: None) if IS_CONTROL else restore_data)
        deployment.wait_for_members("shard0")
        deployment.wait_for_members("config")
        database = restart_router(deployment).test
        for _ in range(2):
            if call_or_none("users", lambda: database.command("usersInfo", 1)["users"]):
                return "the dropped user exists again"
    return None


run_case(case)
