"""Renaming a collection whose routing table exceeds one log entry never ends, and leaves it
unusable under both names.

The collection has 7,000 ranges whose bounds have 15 kB, below the limit of 16 KiB. At 50,000
ranges, bounds of 2 kB suffice.
Expected (L1, M5, E12): the split or the rename is refused, or the rename succeeds; the document
stays readable.
Got: the last step of a rename logs the full map, 105 MB, which the log refuses above 96 MiB. The
coordinator retries without end. Reads of both names and the drop then fail or hang.
--control uses bounds of 15 bytes.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure, PyMongoError


def run_rename():
    with Cluster(shard_count=1, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect(retryReads=False)
        client.admin.command("shardCollection", "freight.shipments", key={"k": 1})
        client.freight.shipments.insert_one({"k": "a"})
        padding = "x" * (15 if IS_CONTROL else 15_000)
        try:
            for batch in range(7):
                client.admin.command(
                    "split",
                    "freight.shipments",
                    middles=[{"k": f"{batch} {index:04}{padding}"} for index in range(1000)],
                )
        except OperationFailure as error:
            print(f"split was refused with code {error.code}")
        try:
            client.admin.command(
                "renameCollection", "freight.shipments", to="freight.archive", maxTimeMS=30_000
            )
        except OperationFailure as error:
            print(f"renameCollection: {error.code} {error.details['errmsg'][:120]}")
        failures = []
        for name in ("shipments", "archive"):
            try:
                if client.freight[name].find_one({"k": "a"}):
                    return None
                failures.append(f"{name}: no document")
            except PyMongoError as error:
                failures.append(f"{name}: {str(error)[:120]}")
        try:
            client.freight.command("drop", "shipments", maxTimeMS=10_000)
        except PyMongoError as error:
            failures.append(f"drop: {str(error)[:120]}")
        return "\n  ".join(failures)


run_case(run_rename)
