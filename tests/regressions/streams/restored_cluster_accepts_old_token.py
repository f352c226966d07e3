"""After a restore into a new cluster, a stream resumes from the former cluster's token and silently
skips changes.

Expected (S8): a position older than the logs, or before a loss, fails with 286, so that the
consumer knows to copy again.
Got: the stream resumes without an error. It returns the restore's inserts, but never the delete
between the token and the backup, so a consumer that applies the events keeps a deleted document.
--control resumes on the original cluster. Uses 400 ports.
"""

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, run_waybill
from pymongo.errors import OperationFailure


def check_resumed_stream(collection, token, replica_ids):
    collection.insert_one({"_id": "last"})
    try:
        with collection.watch(resume_after=token) as stream:
            while "last" not in replica_ids:
                event = next(stream)
                apply_event = (
                    replica_ids.discard if event["operationType"] == "delete" else replica_ids.add
                )
                apply_event(event["documentKey"]["_id"])
    except OperationFailure as error:
        assert error.code in (280, 286), error
        return None
    extra_ids = replica_ids - set(collection.distinct("_id"))
    return (
        f"the stream resumed without an error, and skipped the deletes of {extra_ids}"
        if extra_ids
        else None
    )


def check_restored_cluster():
    with Cluster(shard_count=1, router_count=1) as original:
        collection = original.connect().freight.shipments
        with collection.watch() as stream:
            collection.insert_many([{"_id": index} for index in range(4)])
            replica_ids = {next(stream)["documentKey"]["_id"] for _ in range(4)}
            token = stream.resume_token
        collection.delete_one({"_id": 0})
        if IS_CONTROL:
            return check_resumed_stream(collection, token, replica_ids)
        run_waybill(
            "backup", "--directory", original.directory, "--output", f"{original.root}/backup"
        )
        with Cluster(shard_count=1, router_count=1, base_port=BASE_PORT + 200) as restored:
            run_waybill(
                "restore", "--input", f"{original.root}/backup", "--directory", restored.directory
            )
            return check_resumed_stream(restored.connect().freight.shipments, token, replica_ids)


run_case(check_restored_cluster)
