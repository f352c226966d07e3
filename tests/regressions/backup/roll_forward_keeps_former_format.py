"""U6, K3: a roll-forward from a backup before `finalize-upgrade` to a time after it has the format
version of 0.2.0. That release restores it with status 0, without its validators, and turns each
view into an empty collection.

Trigger: a validator and a view that are created after `finalize-upgrade`. `--control` starts from
a backup after `finalize-upgrade`, whose roll-forward 0.2.0 refuses.
"""

import os

from archive_support import Archiver, roll_forward, take_backup
from deployment import Deployment, UpgradedDeployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill

PREVIOUS = os.environ["WAYBILL_PREVIOUS"]


def describe_collections(database):
    return {
        info["name"]: (
            info["type"],
            info["options"].get("validator"),
            database[info["name"]].count_documents({}),
        )
        for info in database.list_collections()
    }


def check_previous_restore():
    with UpgradedDeployment() as source, Archiver(source, BASE_PORT + 99) as archiver:
        database = source.connect().shop
        database.parcels.insert_one({"kg": 1})
        archiver.wait_for_present()
        backup_directory = take_backup(source, "before-upgrade")
        source.run("finalize-upgrade")
        if IS_CONTROL:
            backup_directory = take_backup(source, "after-upgrade")
        database.command("collMod", "parcels", validator={"kg": {"$gte": 0}})
        database.command("create", "all_parcels", viewOn="parcels", pipeline=[])
        archiver.wait_for_present()
        output_directory = os.path.join(source.root, "latest")
        roll_forward(
            backup_directory, archiver.archive_directory, output_directory
        ).check_returncode()

        with Deployment(base_port=BASE_PORT + 40, binary=PREVIOUS) as target:
            arguments = [*target.target_arguments, "--input", output_directory]
            result = run_waybill("restore", *arguments, binary=PREVIOUS, check=False)
            print(f"restore exits with {result.returncode}: {result.stdout}{result.stderr}")
            expected, actual = map(describe_collections, (database, target.connect().shop))
            if result.returncode == 0 and actual != expected:
                return f"0.2.0 restored {actual} instead of {expected}"
            return None


run_case(check_previous_restore)
