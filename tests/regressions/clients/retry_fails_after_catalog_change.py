"""Promises W6 and E4: the retry of an applied write gets the first reply.

Trigger: the catalog changes between a write and its retry, so that the router refuses the statement
before any shard has looked for its retry record. The control sends the retry before the change.
"""

from bson import Int64
from harness import IS_CONTROL, Cluster, run_case

COMPARED_FIELDS = ("ok", "code", "n", "nModified", "writeErrors")


def compare_replies(client, command, change_catalog):
    def send_command():
        reply = client.tracking.command(
            {**command, "txnNumber": Int64(1000)}, session=session, check=False
        )
        return {name: reply[name] for name in COMPARED_FIELDS if name in reply}

    with client.start_session() as session:
        first_reply = send_command()
        if first_reply.get("n") != 1:
            raise RuntimeError(f"the first attempt failed: {first_reply}")
        if not IS_CONTROL:
            change_catalog()
        second_reply = send_command()
    return None if second_reply == first_reply else f"first={first_reply}, retry={second_reply}"


def check_text_update(client):
    notes = client.tracking.notes
    notes.insert_one({"text": "fragile", "count": 0})
    notes.create_index([("text", "text")])
    statement = {"q": {"$text": {"$search": "fragile"}}, "u": {"$inc": {"count": 1}}}
    return compare_replies(client, {"update": "notes", "updates": [statement]}, notes.drop_indexes)


def check_array_insert(client):
    def shard_by_depot():
        client.tracking.parcels.update_one({"_id": 1}, {"$set": {"depot": "north"}})
        client.admin.command("shardCollection", "tracking.parcels", key={"depot": 1})

    command = {"insert": "parcels", "documents": [{"_id": 1, "depot": ["north"]}]}
    return compare_replies(client, command, shard_by_depot)


def check_retries():
    with Cluster(shard_count=1, router_count=1) as cluster:
        violations = [check(cluster.connect()) for check in (check_text_update, check_array_insert)]
    return "\n".join(filter(None, violations))


if __name__ == "__main__":
    run_case(check_retries)
