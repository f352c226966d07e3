"""S5, S7: updateLookup for a document that lacks the shard key field, while another shard has a
document with its _id.

Expected: fullDocument is the updated document (or an error, as in MongoDB).
Got: fullDocument is the other document, which was never updated.
--control: the updated document has the field, with the value null.
"""

from archive_support import drain_stream
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect()
        client.admin.command("balancerStop")
        wrong_documents = []
        for name, low_shard, high_shard in (
            ("first", "shard0", "shard1"),
            ("second", "shard1", "shard0"),
        ):
            collection, namespace = client.test[name], f"test.{name}"
            client.admin.command("shardCollection", namespace, key={"tenant": 1})
            client.admin.command("split", namespace, middle={"tenant": "a"})
            client.admin.command("moveChunk", namespace, find={"tenant": None}, to=low_shard)
            client.admin.command("moveChunk", namespace, find={"tenant": "b"}, to=high_shard)
            collection.insert_one({"_id": 1, "tenant": "b", "text": "other"})
            collection.insert_one(
                {"_id": 1, "text": "updated", **({"tenant": None} if IS_CONTROL else {})}
            )
            stream = collection.watch(full_document="updateLookup")
            collection.update_one({"_id": 1, "tenant": None}, {"$set": {"count": 1}})
            try:
                (event,) = drain_stream(stream)
            except OperationFailure:
                continue
            if event["fullDocument"]["text"] != "updated":
                wrong_documents.append(
                    (
                        event["documentKey"],
                        event["updateDescription"]["updatedFields"],
                        event["fullDocument"],
                    )
                )
        if wrong_documents:
            return f"documentKey, updatedFields and fullDocument are {wrong_documents}"


run_case(case)
