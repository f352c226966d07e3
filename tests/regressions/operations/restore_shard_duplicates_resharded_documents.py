"""B2, V5: the shard key field is added to the documents after the backup, and the collection is
sharded. restore --shard then computes the backup's keys from documents that lack the field.
--array: one document of the backup has an array in that field, which fails the whole restore.
--control has the field before the backup.
"""

import collections
import sys

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data


def check_restore():
    with Deployment(shard_count=2) as deployment:
        client = deployment.connect()
        client.admin.command("balancerStop")
        client.admin.command("enableSharding", "ravelo", primaryShard="shard1")
        shipments = client.ravelo.shipments
        shipments.insert_many([{"_id": index} for index in range(100)])
        client.ravelo.tariffs.insert_many([{"_id": index} for index in range(10)])

        def set_depots():
            return shipments.update_many({}, [{"$set": {"depot": "$_id"}}])

        if IS_CONTROL or "--array" in sys.argv:
            set_depots()
        if "--array" in sys.argv and not IS_CONTROL:
            shipments.update_one({"_id": 99}, {"$set": {"depot": [98, 99]}})
        backup = take_backup(deployment)
        set_depots()
        client.admin.command("shardCollection", "ravelo.shipments", key={"depot": 1})
        client.admin.command("split", "ravelo.shipments", middle={"depot": 50})
        client.admin.command("moveChunk", "ravelo.shipments", find={"depot": 50}, to="shard0")
        reboot_set(deployment, "shard1", remove_data)
        deployment.run("reset-shard", "shard1", "--yes")
        result = run_waybill(
            "restore",
            *deployment.target_arguments,
            "--input",
            backup,
            "--shard",
            "shard1",
            check=False,
        )
        print("exit", result.returncode, result.stdout, result.stderr[-300:])
        if result.returncode != 0:
            deployment.run("accept-loss", "shard1", "--ranges", "--yes")
        print("_id 70:", list(shipments.find({"_id": 70})))
        counts = collections.Counter(document["_id"] for document in shipments.find())
        duplicate_count = sum(count > 1 for count in counts.values())
        tariff_count = client.ravelo.tariffs.count_documents({})
        if duplicate_count or tariff_count != 10:
            return (
                f"{duplicate_count} _ids twice, {len(counts)} of 100 _ids, {tariff_count} of "
                "10 tariffs"
            )


run_case(check_restore)
