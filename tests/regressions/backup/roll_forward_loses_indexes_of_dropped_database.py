"""K10: a roll-forward to the moment before a dropDatabase yields collections without their indexes
and validators, and an empty collection in place of each view. Every command exits with 0.

Trigger: the definitions of the database's collections exceed 32 MiB, here through validators.
plan_database_drop then omits the indexes and options from the records that start the drop, and
CatalogReplay takes those records for the collections' state. `--control` has fewer collections.
"""

import os
import re

from archive_support import Archiver, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill

TENANT_COUNT = 20 if IS_CONTROL else 150
VALIDATOR = {"$jsonSchema": {"description": "d" * 240_000}}


def describe_collections(database):
    listed = {entry["name"]: entry for entry in database.list_collections()}
    return {
        "indexes": sorted(database.shipments.index_information()),
        "validator": listed["shipments"]["options"].get("validator"),
        "view type": listed["heavy"]["type"],
        "view count": len(list(database.heavy.find())),
    }


def check_roll_forward():
    with Deployment(shard_count=1) as deployment, Archiver(deployment, BASE_PORT + 99) as archiver:
        client = deployment.connect()
        database = client.shop
        database.create_collection("shipments", validator={"weight": {"$gte": 0}})
        database.shipments.create_index("code", unique=True)
        database.shipments.insert_many({"code": i, "weight": i} for i in range(10))
        database.create_collection(
            "heavy", viewOn="shipments", pipeline=[{"$match": {"weight": {"$gte": 5}}}]
        )
        for index in range(TENANT_COUNT):
            database.create_collection(f"tenant{index}", validator=VALIDATOR)
        expected = describe_collections(database)
        archiver.wait_for_present()
        backup_directory = take_backup(deployment)
        client.drop_database("shop")
        archiver.wait_for_present()

        listing = run_waybill(
            "roll-forward", "--input", backup_directory, "--archive", archiver.archive_directory
        ).stdout
        first_drop_time = re.search(r"was dropped at .*\((\d+:\d+)\)", listing)[1]
        output_directory = os.path.join(deployment.root, "before-drop")
        roll_forward(
            backup_directory,
            archiver.archive_directory,
            output_directory,
            "--before",
            first_drop_time,
        ).check_returncode()
        run_waybill("restore", *deployment.target_arguments, "--input", output_directory)
        actual = describe_collections(database)
        return None if actual == expected else f"restored {actual}, expected {expected}"


run_case(check_roll_forward)
