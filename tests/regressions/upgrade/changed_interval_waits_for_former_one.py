"""O7, T2: a value of `cluster set` is in force on running nodes, and TTL runs every
ttl_interval_ms.

Trigger: `ttl_interval_ms` is raised to an hour, to pause expiry, and then returned to one second
with `--unset`. The same for `cursor_timeout_ms`. --control omits the long values.
"""

import time
from datetime import UTC, datetime

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import CursorNotFound

WAIT_S = 20


def check_intervals():
    with Cluster(1, 1, ttl_interval_ms=1000, cursor_timeout_ms=1000) as cluster:
        database = cluster.connect().app
        database.sessions.create_index("time", expireAfterSeconds=0)
        database.parcels.insert_many({"_id": key} for key in range(10))
        if not IS_CONTROL:
            cluster.run("set", "ttl_interval_ms=3600000", "cursor_timeout_ms=3600000")
        cursor = database.parcels.find().batch_size(2)
        next(cursor)
        time.sleep(3)
        result = cluster.run("set", "--unset", "ttl_interval_ms", "--unset", "cursor_timeout_ms")
        assert result.stdout == result.stderr == "", result
        assert "differs" not in cluster.run("status").stdout
        database.sessions.insert_one({"time": datetime(2020, 1, 1, tzinfo=UTC)})
        time.sleep(WAIT_S)
        violations = []
        if database.sessions.count_documents({}):
            violations.append(
                f"an expired document exists after {WAIT_S} s at ttl_interval_ms=1000"
            )
        try:
            list(cursor)
            violations.append(f"a cursor is open after {WAIT_S} idle s at cursor_timeout_ms=1000")
        except CursorNotFound:
            pass
        return "; ".join(violations) or None


run_case(check_intervals)
