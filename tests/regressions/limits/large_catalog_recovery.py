"""`recover-config` of a catalog that exceeds one log entry (96 MiB) and one message (128 MiB).

34 collections get 63 indexes, each with a specification just below 64 KiB.
Expected: the command exits with 0, and every collection has its document and its indexes, also
after a restart of the config service.
Got: the command fails, because the shard sends its whole catalog in one message and the config
service logs it in one entry.
--control uses specifications of 100 bytes.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo import IndexModel
from recovery_support import format_shard, reboot_set, remove_data, restart_router

COLLECTION_NAMES = [f"c{number}" for number in range(34)]
INDEX_COUNT = 63


def recover_large_catalog():
    # On a busy host, large entries can cause an election, after which the command must be repeated.
    with Deployment(1, 1, balancer_enabled=False, election_timeout_ms=1000) as deployment:
        database = deployment.connect().freight
        partial_filter = {"x": "y" * (100 if IS_CONTROL else 65_000)}
        indexes = [
            IndexModel(f"f{index}", partialFilterExpression=partial_filter)
            for index in range(INDEX_COUNT)
        ]
        for name in COLLECTION_NAMES:
            database[name].create_indexes(indexes)
            database[name].insert_one({"_id": name})

        reboot_set(deployment, "config", remove_data)
        deployment.wait_for_members("config")
        shard = format_shard(deployment, "shard0")
        recovery = deployment.run("recover-config", "--yes", "--shard", shard, check=False)
        if recovery.returncode != 0:
            return f"recover-config exits with {recovery.returncode}: {recovery.stderr[-300:]}"

        reboot_set(deployment, "config")
        deployment.wait_for_members("config")
        database = restart_router(deployment).freight
        for name in COLLECTION_NAMES:
            filters = [
                index.get("partialFilterExpression") for index in database[name].list_indexes()
            ]
            if filters.count(partial_filter) != INDEX_COUNT:
                return f"{name} has {filters.count(partial_filter)} of {INDEX_COUNT} indexes"
            if list(database[name].find()) != [{"_id": name}]:
                return f"{name} lacks its document"
        return None


run_case(recover_large_catalog)
