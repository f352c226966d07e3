#!/usr/bin/env python3
"""Runs the Node and PyMongo workloads on one cluster under faults, and checks their histories.

Needs root and the tools of tests/regressions/history/load. Exit status: 0 passed, 1 violation,
2 set-up failure or too little coverage. Only a run that does not pass keeps its directory.
"""

import os
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
PEERS = Path(os.environ.get("WAYBILL_PEERS", REPOSITORY / "build/peers"))

if __name__ == "__main__":
    binary = os.path.abspath(os.environ.get("WAYBILL", REPOSITORY / "build/release/waybill"))
    environment = {
        **os.environ,
        "WAYBILL": binary,
        "WAYBILL_BINARY": binary,
        "PYTHONPATH": str(REPOSITORY / "tests/regressions/history/load"),
    }
    python = str(PEERS / "clients/bin/python")
    script = str(Path(__file__).resolve().with_name("cluster_check.py"))
    os.execve(python, [python, script, *sys.argv[1:]], environment)
