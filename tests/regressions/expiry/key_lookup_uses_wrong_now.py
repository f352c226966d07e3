"""R17, X3: a stage of the router gets a wrong `$$NOW` if no shard scans for its pipeline.

The router's wall clock is a day ahead, and it starts while one config member is paused. Each
pipeline selects what is overdue, although it is due in an hour: after a `$match` on document keys
and a `$limit`, on a collection of `config`, and in a change stream.
Expected: no result, or code 262. Got: every document. --control leaves the clock right.
"""

import datetime
import signal

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import OperationFailure
from shifted_clocks import ShiftedClocks

DUE_TIME = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
OVERDUE_STAGE = {"$match": {"$expr": {"$lt": [DUE_TIME, "$$NOW"]}}}


def read_by_keys(client):
    stages = [{"$match": {"_id": {"$in": [1, 2, 3]}}}, {"$limit": 10}, OVERDUE_STAGE]
    return list(client.test.parcels.aggregate(stages))


def read_config_collection(client):
    return list(client.config.shards.find(OVERDUE_STAGE["$match"]))


def read_stream(client):
    with client.test.parcels.watch([OVERDUE_STAGE]) as stream:
        client.test.parcels.insert_one({})
        return stream.try_next() or stream.try_next()


def check_reads():
    deployment = Deployment()
    router = deployment.routers[0]
    clocks = ShiftedClocks(router)
    with deployment:
        deployment.connect().test.parcels.insert_many({"_id": key} for key in range(10))
        follower = deployment.wait_for_members("config")[1]
        router.stop()
        clocks.set_shifts(wall_clock_s=0 if IS_CONTROL else 86400)
        follower.process.send_signal(signal.SIGSTOP)
        failed_names = []
        for index, read in enumerate([read_by_keys, read_config_collection, read_stream]):
            router.start()
            wait_until(
                lambda count=index + 2: router.read_log().count("node_started") == count,
                "the router to start",
            )
            try:
                if read(deployment.connect(retryReads=False)):
                    failed_names.append(read.__name__)
            except OperationFailure as error:
                if error.code != 262 or IS_CONTROL:
                    raise
            router.stop()
        return f"{failed_names} returned results an hour early" if failed_names else None


run_case(check_reads)
