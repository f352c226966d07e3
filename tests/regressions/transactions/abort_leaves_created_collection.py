"""Promise X3: an aborted transaction has no effect.

Trigger: a transaction defines a unique index on a new collection, inserts into it, and aborts. The
collection stays, and its index refuses a later write. The control aborts before the insert.
"""

from harness import IS_CONTROL, Cluster, run_case


def check_abort():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        seats = client.booking.seats
        with client.start_session() as session:
            session.start_transaction()
            seats.create_index("seat", unique=True, session=session)
            if not IS_CONTROL:
                seats.insert_one({"seat": 1}, session=session)
            session.abort_transaction()
        if client.booking.list_collection_names():
            return f"the collection exists, with the indexes {list(seats.index_information())}"
        return None


run_case(check_abort)
