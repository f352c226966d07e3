"""U7, G9: a backup of release 0.3.0 can be restored, and a restore builds its global indexes again.

Release 0.3.0 has stored documents that a global index cannot hold; see
global_indexes/rebuild_skips_document_without_keys.py. Its backup of that cluster, which also has a
collection with a later name, is restored into an empty cluster.

Expected: the restore loads both collections, as that of release 0.3.0 does. It may omit the index.
Got: it stops at the index. --control first corrects those documents.
"""

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, run_waybill
from saved_state import SavedDeployment, get_release_binary


def case():
    previous_binary = get_release_binary("ac39d7a7")
    with SavedDeployment("documents_without_entries", "ac39d7a7", None) as deployment:
        deployment.binary = previous_binary
        deployment.start_nodes()
        deployment.wait_for_members("shard0")
        source = deployment.connect().ravelo
        source.shipments.insert_one({})
        if IS_CONTROL:
            source.parcels.update_many({}, {"$set": {"depot": "north"}})
        backup_directory = f"{deployment.root}/later-backup"
        command = ["backup", *deployment.target_arguments, "--output", backup_directory]
        run_waybill(*command, binary=previous_binary)
        with Cluster(1, 1, base_port=BASE_PORT + 200) as cluster:
            command = ["restore", *cluster.target_arguments, "--input", backup_directory]
            result = run_waybill(*command, check=False)
            names = sorted(cluster.connect().ravelo.list_collection_names())
            is_reported = result.returncode != 0 and "without a global index" in result.stdout
            if names == ["parcels", "shipments"] and is_reported != IS_CONTROL:
                return None
            return f"collections={names}: {result.stderr.strip()[-400:]}"


run_case(case)
