"""A slow shard that answers within shard_stall_timeout_ms delays the other shards' requests.

All members of one shard run for 20 ms in every 920. They run longer if they have answered no
update by then, because a shard that answers none is stalled, and is limited only after the timeout.
One client with 40 connections sends it 400 updates, and then reads a document of the other shard.
Expected (T1): that read takes less than shard_stall_timeout_ms, as beside a stalled shard.
Got: the updates hold every connection, the router refuses none, and the read waits behind them.
--control gives the client a connection for every request.
"""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case

STALL_TIMEOUT_MS = 2000
UPDATE_COUNT = 400
READ_COUNT = 10


@contextlib.contextmanager
def throttle_members(members, has_answered):
    is_finished = threading.Event()

    def signal_members(signal_number, seconds):
        for member in members:
            member.process.send_signal(signal_number)
        time.sleep(seconds)

    def run_cycles():
        while not is_finished.is_set():
            signal_members(signal.SIGSTOP, 0.9)
            has_answered.clear()
            signal_members(signal.SIGCONT, 0.02)
            has_answered.wait(0.5)

    thread = threading.Thread(target=run_cycles)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def measure_read_delay():
    settings = {"shard_stall_timeout_ms": STALL_TIMEOUT_MS, "election_timeout_ms": 2000}
    with Deployment(2, 1, balancer_enabled=False, **settings) as deployment:
        request_count = UPDATE_COUNT + READ_COUNT
        client = deployment.connect(maxPoolSize=request_count if IS_CONTROL else 40)
        for database, shard in (("slow", "shard0"), ("healthy", "shard1")):
            client.admin.command("enableSharding", database, primaryShard=shard)
            client[database].parcels.insert_one({"_id": 1})
        has_started, has_answered = threading.Semaphore(0), threading.Event()

        def update_parcel():
            has_started.release()
            client.slow.parcels.update_one({"_id": 1}, {"$inc": {"scans": 1}})
            has_answered.set()

        def time_read(_index):
            start_time = time.monotonic()
            client.healthy.parcels.find_one({"_id": 1})
            return 1000 * (time.monotonic() - start_time)

        members = deployment.sets["shard0"]
        with throttle_members(members, has_answered), ThreadPoolExecutor(request_count) as pool:
            for _ in range(UPDATE_COUNT):
                pool.submit(update_parcel)
            for _ in range(UPDATE_COUNT):
                has_started.acquire()
            delay_ms = max(pool.map(time_read, range(READ_COUNT)))
        print(f"the longest read took {delay_ms:.0f} ms")
        if delay_ms >= STALL_TIMEOUT_MS:
            return f"a read of the healthy shard took {delay_ms:.0f} ms"
        return None


run_case(measure_read_delay)
