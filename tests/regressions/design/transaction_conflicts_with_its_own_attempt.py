"""X5, G2, G3: a lone transaction fails with code 112 in every attempt, with two unique global
indexes.

A user is deleted. Afterwards a transaction reads, works for half a second, and inserts a user with
the same email and another phone number. No other client runs. The background removal of the deleted
user's entry counts as a conflict. The attempt leaves an entry in the other index, whose removal
fails the next attempt, and so on. Code 112 means that another operation has written the key since
the snapshot.
The script repeats the transaction at once, as a driver without a back-off does.

--control waits 2 s between the delete and the transaction.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

MAX_ATTEMPT_COUNT = 30
WORK_DURATION_S = 0.5


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect()
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "shop.users", key={"_id": "hashed"})
        users = client.shop.users
        for field in ["email", "phone"]:
            users.create_index(field, unique=True, **{"global": True})
        users.insert_one({"email": "a@example.com", "phone": 1})
        users.delete_one({"email": "a@example.com"})
        if IS_CONTROL:
            time.sleep(2)
        with client.start_session() as session:
            for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
                try:
                    with session.start_transaction():
                        assert users.find_one({"email": "a@example.com"}, session=session) is None
                        time.sleep(WORK_DURATION_S)
                        users.insert_one({"email": "a@example.com", "phone": 2}, session=session)
                except OperationFailure as error:
                    assert error.code == 112, error
                    continue
                print(f"committed in attempt {attempt_count}")
                return None
        return f"the only transaction failed with code 112 in all of {MAX_ATTEMPT_COUNT} attempts"


run_case(case)
