#!/usr/bin/env python3
"""A follower whose disk hangs goes on accepting follower reads, which then wait for seconds.

Steps: 40 MB of documents, cache_bytes=16MiB, no writes. One follower's disk hangs (hung_disk.c).
Four clients read random documents with readPreference=secondary for 20 s.

Expected (T5: a follower's hung disk stalls 75 ms): reads go to the healthy follower. This script
allows any delay in the first 8 s, and 1 s afterwards.
Got: for as long as the disk hangs, most reads take 2 to 12 s.

--control pauses that follower instead. Requires gcc.
"""

import os
import random
import signal
import subprocess
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo import ReadPreference
from pymongo.errors import PyMongoError

DOCUMENT_COUNT, DURATION_S, GRACE_PERIOD_S = 40_000, 20, 8


def case():
    deployment = Deployment(
        cache_bytes="16MiB", balancer_enabled=False, balancer_primary_interval_ms=0
    )
    library = os.path.join(deployment.root, "hung_disk.so")
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "hung_disk.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    for member in deployment.sets["shard0"]:
        member.environment = {
            "LD_PRELOAD": library,
            "HUNG_DISK_DIRECTORY": member.data_directory + "/",
            "HUNG_DISK_TRIGGER": member.data_directory + ".hung",
        }
    with deployment:
        collection = deployment.connect().test.get_collection(
            "parcels", read_preference=ReadPreference.SECONDARY
        )
        for first_key in range(0, DOCUMENT_COUNT, 1000):
            collection.insert_many(
                [{"_id": first_key + key, "label": os.urandom(1000)} for key in range(1000)]
            )
        time.sleep(3)
        follower = deployment.wait_for_members("shard0")[1]
        if IS_CONTROL:
            follower.process.send_signal(signal.SIGSTOP)
        else:
            open(follower.environment["HUNG_DISK_TRIGGER"], "w").close()
        fault_time, latencies = time.monotonic(), []

        def read_documents():
            while (start_time := time.monotonic()) < fault_time + DURATION_S:
                try:
                    collection.find_one({"_id": random.randrange(DOCUMENT_COUNT)})
                except PyMongoError as error:
                    print(str(error)[:150])
                if start_time > fault_time + GRACE_PERIOD_S:
                    latencies.append(time.monotonic() - start_time)
                time.sleep(0.01)

        readers = [threading.Thread(target=read_documents) for _ in range(4)]
        for reader in readers:
            reader.start()
        for reader in readers:
            reader.join()
        slow_count = sum(latency > 1 for latency in latencies)
        print(
            f"read_count={len(latencies)} slow_count={slow_count} "
            f"max_latency_s={max(latencies, default=0):.1f}"
        )
        if slow_count > len(latencies) / 10 or not latencies:
            return (
                f"{slow_count} of {len(latencies)} reads took over 1 s although one follower "
                "was healthy"
            )


run_case(case)
