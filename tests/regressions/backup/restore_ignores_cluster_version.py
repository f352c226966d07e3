"""N12, U4, K3: `restore` loads features that need a finalized upgrade into a cluster without one,
and exits with 0.

Trigger: the backup of a finalized cluster has a text index. It is restored into a cluster that
runs this release but is not finalized, which is then rolled back to 0.2.0. The shard has no
primary afterwards, so its other collections are unavailable too. With `--collation`, a collection
with a default collation is restored into a cluster of 0.2.0, and silently loses it.
`--control` backs up a collection without the index or the collation. A restore that fails passes.
"""

import os
import sys
import time

from archive_support import take_backup
from deployment import Deployment, UpgradedDeployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill
from pymongo.errors import PyMongoError

PREVIOUS = os.environ["WAYBILL_PREVIOUS"]
USES_COLLATION = "--collation" in sys.argv
PRIMARY_TIMEOUT_S = 30


def restore_backup(target, backup_directory):
    arguments = [*target.target_arguments, "--input", backup_directory]
    result = run_waybill("restore", *arguments, check=False)
    print(f"restore exits with {result.returncode}: {result.stdout}{result.stderr}")
    return result.returncode


def check_collation(source, backup_directory):
    with Deployment(base_port=BASE_PORT + 40, binary=PREVIOUS) as target:
        if restore_backup(target, backup_directory) != 0:
            return None
        expected, actual = (
            cluster.connect().shop.customers.count_documents({"name": "ann"})
            for cluster in (source, target)
        )
        if actual != expected:
            return f"restore exited with 0, but a query counts {actual} instead of {expected}"
        return None


def check_rollback(backup_directory):
    with UpgradedDeployment(base_port=BASE_PORT + 40) as target:
        target.connect().shop.shipments.insert_one({"_id": 1})
        restore_backup(target, backup_directory)
        target.binary = PREVIOUS
        for node in target.nodes.values():
            node.stop()
            node.start()
        client, deadline = target.connect(), time.monotonic() + PRIMARY_TIMEOUT_S
        while True:
            try:
                assert client.shop.shipments.find_one(max_time_ms=3000) == {"_id": 1}
                return None
            except PyMongoError as error:
                if time.monotonic() > deadline:
                    print(target.sets["shard0"][0].read_log()[-700:])
                    return (
                        f"another collection is unavailable after the rollback: {str(error)[:200]}"
                    )


def check_restore():
    with Deployment() as source:
        database = source.connect().shop
        if USES_COLLATION and not IS_CONTROL:
            database.create_collection("customers", collation={"locale": "en", "strength": 2})
        database.customers.insert_one({"name": "Ann"})
        if not USES_COLLATION and not IS_CONTROL:
            database.customers.create_index([("name", "text")])
        backup_directory = take_backup(source)
        if USES_COLLATION:
            return check_collation(source, backup_directory)
        return check_rollback(backup_directory)


run_case(check_restore)
