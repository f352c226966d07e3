"""L13: the limit on cursors affects the client that holds the most, so it cannot lock out others.

One application has max_cursor_count change streams, here 200 instead of 10,000, each waiting in its
`getMore`. The router displaces only idle cursors, so it refuses the only cursor of another
application, with code 146 and "this connection has most of them". --control leaves the streams
idle.
"""

import collections
import threading

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import OperationFailure, PyMongoError

CURSOR_LIMIT = 200


def check_cursors():
    with Deployment(1, 1, max_cursor_count=CURSOR_LIMIT) as deployment:
        notifier = deployment.connect(appName="notifier", maxPoolSize=None)
        reporter = deployment.connect(appName="reporter")
        reporter.app.parcels.insert_many({"_id": key} for key in range(300))
        streams = [
            notifier.app.notices.watch(max_await_time_ms=30_000) for _ in range(CURSOR_LIMIT)
        ]

        def run_consumer(stream):
            try:
                stream.next()
            except PyMongoError:
                pass

        def count_waiting_streams():
            operations = reporter.admin.command("currentOp")["inprog"]
            return sum(operation.get("op") == "getmore" for operation in operations)

        if not IS_CONTROL:
            for stream in streams:
                threading.Thread(target=run_consumer, args=[stream], daemon=True).start()
            wait_until(lambda: count_waiting_streams() == CURSOR_LIMIT, "every getMore", 20)
        errors = collections.Counter()
        for _ in range(20):
            try:
                assert len(list(reporter.app.parcels.find())) == 300
            except OperationFailure as error:
                errors[error.code, error.details["errmsg"]] += 1
        return f"of 20 queries of a client without cursors: {dict(errors)}" if errors else None


run_case(check_cursors)
