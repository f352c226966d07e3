"""`mongodump` and `mongorestore` must not be refused by an overloaded shard (docs/overload.md).

The members run for only 3% of the time, and `waybill bench` overloads them. The tools then copy
three collections of 1,001 documents. --control omits the overload.
"""

import os
import subprocess
import sys
import time

from deployment import Deployment
from harness import run_case
from overload import Overload

TOOL_DIRECTORY = os.path.dirname(sys.executable)
# One more than a batch of mongorestore.
DOCUMENT_COUNT = 1001


def check_tools():
    overload = Overload()
    # Members with so little CPU time also stall and elect, which is not the subject.
    settings = {"shard_stall_timeout_ms": 0, "election_timeout_ms": 2000}
    with Deployment(1, 1, cache_bytes="64MiB", log_window_bytes="32MiB", **settings) as deployment:
        uri = f"mongodb://{deployment.routers[0].address}"
        client = deployment.connect()
        names = [f"parcels{index}" for index in range(3)]
        for name in names:
            client.app[name].insert_many({"_id": key} for key in range(DOCUMENT_COUNT))

        def run_tool(name, *arguments):
            start_time = time.monotonic()
            command = [os.path.join(TOOL_DIRECTORY, name), "--uri", uri, *arguments]
            result = subprocess.run(command, capture_output=True, text=True, timeout=100)
            last_lines = result.stderr.strip().splitlines()[-2:]
            print(
                f"{name}: {result.returncode} in {time.monotonic() - start_time:.1f} s", last_lines
            )
            return [f"{name} exited with {result.returncode}"] if result.returncode else []

        dump_directory = os.path.join(deployment.root, "dump")
        with overload.apply(deployment, deployment.sets["shard0"]):
            violations = run_tool("mongodump", "--db", "app", "--out", dump_directory)
            violations += run_tool(
                "mongorestore", "--nsFrom", "app.*", "--nsTo", "copy.*", dump_directory
            )
        counts = [len(list(client.copy[name].find())) for name in names]
        if counts != [DOCUMENT_COUNT] * len(names):
            violations.append(f"the restored collections have {counts=}")
        return "; ".join(violations)


run_case(check_tools)
