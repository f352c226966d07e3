"""S4, L12: streams get every event once, in order, from a router that cannot hold their changes.

12 streams resume before a transaction of 6 MB on two shards, and further inserts. The router has
room for about one such write among its running queries, and for none among its cursors. So the
streams discard what they have read, and lose their cursors. --control has the default limits.
"""

from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure

STREAM_COUNT = 12
TRANSACTION_KEYS, LATER_KEYS = range(300), range(300, 310)
PIPELINE = [{"$project": {"documentKey": 1}}]
LIMITS = {} if IS_CONTROL else {"max_running_query_bytes": "8MiB", "max_cursor_bytes": "2MiB"}


def check_streams():
    with Deployment(2, 1, balancer_enabled=False, **LIMITS) as deployment:
        client = deployment.connect()
        client.admin.command("shardCollection", "app.labels", key={"_id": "hashed"})
        labels = client.app.labels
        with labels.watch() as stream:
            token = stream.resume_token
        documents = [{"_id": key, "image": bytes(20_000)} for key in TRANSACTION_KEYS]
        with client.start_session() as session:
            session.with_transaction(lambda _: labels.insert_many(documents, session=session))
        for key in LATER_KEYS:
            labels.insert_one({"_id": key})

        def read_keys(_):
            keys = []
            try:
                with labels.watch(PIPELINE, resume_after=token, batch_size=50) as stream:
                    while LATER_KEYS[-1] not in keys:
                        keys.append(stream.next()["documentKey"]["_id"])
            except OperationFailure as error:
                return f"a stream failed with code {error.code} after {len(keys)} events"
            first_keys, last_keys = keys[: len(TRANSACTION_KEYS)], keys[len(TRANSACTION_KEYS) :]
            if sorted(first_keys) != list(TRANSACTION_KEYS) or last_keys != list(LATER_KEYS):
                return f"a stream had the keys {keys}"

        with ThreadPoolExecutor(STREAM_COUNT) as executor:
            return next(filter(None, list(executor.map(read_keys, range(STREAM_COUNT)))), None)


run_case(check_streams)
