"""E5, X5: a write in a transaction that exceeds maxTimeMS on a healthy shard fails with code 262.

That code has the label TransientTransactionError, so `with_transaction` repeats the write for two
minutes. The same write outside a transaction fails with code 50, as it does inside one on MongoDB
7.0.34.

--control runs the write outside a transaction.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

MAX_ATTEMPT_COUNT = 5
# Takes several milliseconds for each document.
SLOW_SUM = {
    "$reduce": {
        "input": {"$range": [0, {"$add": [100_000, "$_id"]}]},
        "initialValue": 0,
        "in": {"$add": ["$$value", 1]},
    }
}
COMMAND = {
    "update": "orders",
    "updates": [{"q": {}, "u": [{"$set": {"total": SLOW_SUM}}], "multi": True}],
    "maxTimeMS": 40,
}


class TooManyAttempts(Exception):
    pass


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        client.shop.orders.insert_many({"_id": number} for number in range(2000))
        codes = []

        def run_update(session):
            if len(codes) == MAX_ATTEMPT_COUNT:
                raise TooManyAttempts
            try:
                reply = client.shop.command(COMMAND, session=session)
            except OperationFailure as error:
                codes.append(error.code)
                raise
            codes.append(reply["writeErrors"][0]["code"])

        try:
            with client.start_session() as session:
                run_update(session) if IS_CONTROL else session.with_transaction(run_update)
        except (OperationFailure, TooManyAttempts):
            pass
        if codes != [50]:
            return f"the attempts failed with the codes {codes}; expected one attempt with code 50"


run_case(case)
