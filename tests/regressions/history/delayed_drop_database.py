"""An acknowledged dropDatabase runs a second time and deletes a collection that was renamed into
the database afterwards.

Steps: router-0 is cut off from the config service for 4.5 s during a dropDatabase. The partition
heals, and the router's retry succeeds. The client then renames staging.shipments into the database
and inserts one more document, all acknowledged. About 2 s later, TCP retransmits the first request,
from a connection that the router had closed.

Expected: the renamed collection keeps its 101 documents.
Got: it is dropped.
--control omits the partition. Needs root, unshare, ip, tc and nft.
"""

import time

from harness import Cluster, run_case
from partitioned_router import PartitionedRouter, enter_network_namespace
from pymongo.errors import PyMongoError


def run_round(cluster, router, database_name):
    client = cluster.connect(1)
    client[database_name].shipments.insert_one({"_id": "old"})
    client.staging.shipments.insert_many([{"_id": index} for index in range(100)])
    # dropDatabase first lists the collections, and then sends the drop.
    end_time = router.run_across_partition(
        lambda: router.client[database_name].command("dropDatabase"), delivered_request_count=1
    )
    assert client[database_name].list_collection_names() == []
    client.admin.command("renameCollection", "staging.shipments", to=f"{database_name}.shipments")
    client[database_name].shipments.insert_one({"_id": "new"})
    start_time = time.monotonic()
    assert client[database_name].shipments.count_documents({}) == 101
    while time.monotonic() < end_time:
        try:
            document_count = client[database_name].shipments.count_documents({})
        except PyMongoError:
            continue
        if document_count != 101:
            return (
                f"{time.monotonic() - start_time:.1f} s after the rename and the insert were "
                "acknowledged, the collection has "
                f"{document_count} of 101 documents; collections: "
                f"{client[database_name].list_collection_names()}"
            )
        time.sleep(0.2)
    return None


def check_renamed_collection():
    with Cluster(shard_count=1) as cluster:
        router = PartitionedRouter(cluster)
        for round_index in range(2):
            if violation := run_round(cluster, router, f"production{round_index}".ljust(63, "_")):
                return violation
    return None


enter_network_namespace()
run_case(check_renamed_collection)
