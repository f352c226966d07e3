"""Transactions and snapshots take a primary far above the memory bound of docs/storage.md.

`scans`: each snapshot that scans builds its own copy of all later versions of the collection.
`deletes`: a write set holds the deleted documents, which count toward no limit.
--control runs the same statements outside snapshots and transactions.
"""

import re
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

# For cache_bytes=64MiB, with the binary, the previous versions and the write sets.
MAX_RESIDENT_MIB = 256 + 16 + 32 + 18 + 64 + 96
SNAPSHOT_COUNT = 60
SNAPSHOT_TOO_OLD, TRANSACTION_TOO_LARGE = 239, 257


def scan_snapshots(client, parcels):
    parcels.insert_many({"_id": key, "scan_count": 0} for key in range(100_000))
    sessions = [client.start_session(snapshot=not IS_CONTROL) for _ in range(SNAPSHOT_COUNT)]
    for session in sessions:
        parcels.find_one({"_id": 1}, session=session)
        client.ravelo.events.insert_one({})
    parcels.update_many({}, {"$inc": {"scan_count": 1}})
    with ThreadPoolExecutor(SNAPSHOT_COUNT) as pool:
        list(
            pool.map(
                lambda session: parcels.find_one({"_id": {"$gt": 5}}, session=session), sessions
            )
        )


def delete_large_documents(client, parcels):
    for key in range(1600):
        parcels.insert_one({"_id": key, "label": "x" * 500_000})
    with client.start_session() as session:
        if not IS_CONTROL:
            session.start_transaction()
        parcels.delete_many({}, session=session)


def check_memory():
    with Cluster(shard_count=1, router_count=1, log_window_bytes="64MiB") as cluster:
        client = cluster.connect()
        members = cluster.wait_for_members("shard0")
        run_statements = scan_snapshots if "scans" in sys.argv else delete_large_documents
        try:
            run_statements(client, client.ravelo.parcels)
        except OperationFailure as error:
            if error.code not in (SNAPSHOT_TOO_OLD, TRANSACTION_TOO_LARGE):
                raise
        for member in members:
            with open(f"/proc/{member['pid']}/status") as status:
                peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status.read())[1]) // 1024
            print(f"{member['name']}: {peak_mib} MiB")
            if peak_mib > MAX_RESIDENT_MIB:
                return f"{member['name']} took {peak_mib} MiB; the bound is {MAX_RESIDENT_MIB} MiB"


run_case(check_memory)
