"""A member exits if it temporarily cannot open a file (EMFILE).

Usage: descriptor_shortage_stops_member.py log|write_back [--control]

Steps: a follower's limit on open files is lowered to the number that it has open, during inserts.
log: its log needs a new segment first. write_back: the segment has room, and a write-back is due.

Expected: the member waits for a descriptor, as it waits for disk space.
Got: it exits with `fatal_error`.
--control leaves 100 descriptors free.
"""

import itertools
import os
import resource
import sys
import time

from harness import IS_CONTROL, Cluster, is_running, run_case


def insert_documents(collection, batch_count):
    for _ in range(batch_count):
        collection.insert_many({"label": os.urandom(4000)} for _ in range(50))
        time.sleep(0.02)


def case():
    is_write_back = "write_back" in sys.argv
    with Cluster(1, 1, cache_bytes="8MiB" if is_write_back else "64MiB") as cluster:
        parcels = cluster.connect().test.parcels
        insert_documents(parcels, 100 if is_write_back else 1)
        follower = cluster.wait_for_members("shard0")[1]
        pid = follower["pid"]
        descriptors = set(map(int, os.listdir(f"/proc/{pid}/fd")))
        first_free = next(number for number in itertools.count() if number not in descriptors)
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        soft_limit = max(descriptors) + 101 if IS_CONTROL else first_free
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft_limit, limits[1]))
        insert_documents(parcels, 50)
        time.sleep(1)
        if not is_running(pid):
            with open(follower["log_file"]) as log:
                return f"{follower['name']} exited: {log.readlines()[-1].strip()}"
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        cluster.wait_for_members("shard0")


run_case(case)
