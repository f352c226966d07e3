"""A cursor that follows an index in a transaction returns a document again after the transaction
has raised its indexed field, and omits one whose field it has lowered. docs/queries.md promises
each match exactly once. --control runs the same statements outside a transaction.
"""

from collections import Counter

from harness import IS_CONTROL, Cluster, run_case

DOCUMENT_COUNT = 300


def count_returns(client, collection, update_after_return):
    collection.create_index("priority")
    collection.insert_many({"_id": key, "priority": key} for key in range(DOCUMENT_COUNT))
    return_counts = Counter()
    with client.start_session() as session:
        if not IS_CONTROL:
            session.start_transaction()
        cursor = collection.find({"priority": {"$exists": True}}, session=session, batch_size=50)
        try:
            for document in cursor.hint("priority_1").limit(10 * DOCUMENT_COUNT):
                return_counts[document["_id"]] += 1
                collection.update_one(*update_after_return(document["_id"]), session=session)
        finally:
            cursor.close()
    return return_counts


def check_cursors():
    updates = {
        "raised": lambda key: ({"_id": key}, {"$inc": {"priority": 1000}}),
        "lowered": lambda _: ({"_id": DOCUMENT_COUNT - 1}, {"$set": {"priority": -1}}),
    }
    violations = []
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        for name, update in updates.items():
            return_counts = count_returns(client, client.ravelo[name], update)
            if return_counts != Counter(range(DOCUMENT_COUNT)):
                violations.append(
                    f"{name}: {return_counts.total()} results for {DOCUMENT_COUNT} documents"
                )
    return "; ".join(violations)


run_case(check_cursors)
