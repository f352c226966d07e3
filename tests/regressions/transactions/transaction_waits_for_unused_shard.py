"""Promise X11: a transaction waits at most 250 ms for an unavailable shard that it does not use.

Trigger: shard1 is paused twice, and the router runs no transaction between the two pauses. The
router's exchange that spans the first pause takes over 1 s, and it allows the next exchange four
times that. So during the second pause every transaction that uses only shard0 waits about 5 s.
--control omits the first pause.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError
from transaction_support import spread_collection

FIRST_PAUSE_S = 0.9
MAX_DURATION_S = 2


def check_wait():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        accounts = client.ravelo.accounts
        spread_collection(client, accounts, 2)
        accounts.insert_many([{"_id": 1, "balance": 0}, {"_id": 100_001, "balance": 0}])
        members = cluster.wait_for_members("shard1")

        def signal_members(signal_number):
            for member in members:
                cluster.send_signal(member, signal_number)

        def run_transaction():
            """Returns the duration in seconds, and the error or None."""
            start_time = time.monotonic()
            try:
                with client.start_session() as session, session.start_transaction():
                    accounts.update_one({"_id": 1}, {"$inc": {"balance": 1}}, session=session)
            except PyMongoError as error:
                return time.monotonic() - start_time, str(error)[:120]
            return time.monotonic() - start_time, None

        run_transaction()
        try:
            if not IS_CONTROL:
                signal_members(signal.SIGSTOP)
                print("during the first pause:", run_transaction(), flush=True)
                time.sleep(FIRST_PAUSE_S)
                signal_members(signal.SIGCONT)
            time.sleep(5)
            accounts.update_one({"_id": 100_001}, {"$inc": {"balance": 1}})
            signal_members(signal.SIGSTOP)
            duration_s, error = run_transaction()
            print("during the last pause:", (duration_s, error), flush=True)
        finally:
            signal_members(signal.SIGCONT)
        if duration_s > MAX_DURATION_S:
            return f"a transaction on shard0 waited {duration_s:.1f} s for shard1; error: {error}"


run_case(check_wait)
