"""Rolling the output of `roll-forward --collection` further writes other collections without their
older documents.

Steps: backup; `roll-forward --collection app.first --output A`; insert into app.second and split
one of its ranges, as the balancer does; `roll-forward --input A --output B`.

Expected: B holds app.second whole, or not at all, or the command fails (K10, K3).
Got: exit 0, and B verifies and holds app.second with 10 of its 1,010 documents. --control omits
--collection.
"""

import os

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, run_waybill


def case():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 150) as archiver,
    ):
        client = cluster.connect()
        client.app.first.insert_one({"_id": 0})
        client.admin.command("shardCollection", "app.second", key={"_id": 1})
        client.app.second.insert_many([{"_id": index, "is_second": True} for index in range(1000)])
        backup_directory = take_backup(cluster)
        archiver.wait_for_present()
        first_output, second_output = (
            os.path.join(cluster.root, name) for name in ("first", "second")
        )
        selection = [] if IS_CONTROL else ["--collection", "app.first"]
        assert (
            roll_forward(
                backup_directory, archiver.archive_directory, first_output, *selection
            ).returncode
            == 0
        )
        client.app.second.insert_many(
            [{"_id": index, "is_second": True} for index in range(1000, 1010)]
        )
        client.admin.command("split", "app.second", middle={"_id": 500})
        archiver.wait_for_present()
        if roll_forward(first_output, archiver.archive_directory, second_output).returncode != 0:
            return None
        listing = run_waybill("restore", "--input", second_output, "--verify-only").stdout
        found_count = sum(
            "is_second" in document for document in read_backup_documents(second_output)
        )
        if "app.second" in listing and found_count != 1010:
            return f"the result verifies and lists app.second with {found_count} of 1010 documents"


run_case(case)
