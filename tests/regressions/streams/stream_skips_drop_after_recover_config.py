"""S6, S8, V8: a stream resumes from a position before the loss of the config service.

The history is: insert 1, drop, insert 2, loss of the config service, `recover-config`.
Expected: code 286 ("change streams do not continue across the loss"), or insert 1, drop and
invalidate.
Got: insert 1 and insert 2, without an error. The drop is skipped silently, so a consumer keeps
document 1 for good.
--control: the config service is not lost.
"""

from archive_support import drain_stream, remove_data_and_marker, take_backup
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect().test.items
        backup_directory = take_backup(cluster)
        with collection.watch() as stream:
            token = stream.resume_token
        collection.insert_one({"_id": 1})
        collection.drop()
        collection.insert_one({"_id": 2})
        if not IS_CONTROL:
            members = cluster.wait_for_members("config")
            for member in members:
                cluster.kill_node(member)
            for member in members:
                remove_data_and_marker(cluster, member)
            for member in members:
                cluster.start_node(member)
            cluster.wait_for_members("config")
            cluster.run("recover-config", "--yes", "--backup", backup_directory)
        cluster.run("stop-node", "router-0")
        cluster.run("start-node", "router-0")
        collection = cluster.connect().test.items
        assert list(collection.find()) == [{"_id": 2}]
        try:
            events = drain_stream(collection.watch(resume_after=token))
        except OperationFailure as error:
            if error.code == 286:
                return None
            raise
        summary = [(event["operationType"], event.get("documentKey")) for event in events]
        if [kind for kind, _ in summary] != ["insert", "drop", "invalidate"]:
            return f"the resumed stream returned {summary} without an error"


run_case(case)
