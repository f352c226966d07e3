#!/usr/bin/env python3
"""Runs the reproduction scripts of cases.toml on real processes.

A fixed case must pass. An open case is expected to fail, and never changes the exit status,
because some show their bug only in some runs.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from queue import SimpleQueue

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
PEERS_DIRECTORY = Path(os.environ.get("WAYBILL_PEERS", ROOT / "build/peers")).resolve()
BINARY_PATHS = {
    variable: Path(os.environ.get(variable, default)).resolve()
    for variable, default in {
        "WAYBILL": ROOT / "build/release/waybill",
        "WAYBILL_PREVIOUS": PEERS_DIRECTORY / "releases/cb28899/waybill",
    }.items()
}
RELEASE_0_3_PATH = PEERS_DIRECTORY / "releases/ac39d7a7/waybill"
PORTS_PER_JOB = 400
SCRIPT_TIMEOUT_S = 420


@dataclass(frozen=True)
class Case:
    command: str
    status: str
    requires: list[str] = field(default_factory=list)


def read_cases() -> list[Case]:
    cases = [Case(**row) for row in tomllib.loads((DIRECTORY / "cases.toml").read_text())["case"]]
    for case in cases:
        if case.status not in ("fixed", "open"):
            sys.exit(f"{case.command} has status={case.status!r}; expected fixed or open")
    return cases


def find_missing_requirement(case: Case) -> str | None:
    is_met = {
        "root": os.geteuid() == 0,
        "releases": all(path.exists() for path in [*BINARY_PATHS.values(), RELEASE_0_3_PATH]),
    }
    return next((name for name in case.requires if not is_met[name]), None)


def run_script(arguments: list[str], base_port: int) -> tuple[int, str]:
    """Returns the script's exit status and output."""
    peer_paths = [str(PEERS_DIRECTORY / name / "bin") for name in ("clients", "promtool")]
    environment = {
        **os.environ,
        **{variable: str(path) for variable, path in BINARY_PATHS.items()},
        "WAYBILL_PEERS": str(PEERS_DIRECTORY),
        "BASE_PORT": str(base_port),
        "PATH": os.pathsep.join([os.environ["PATH"], *peer_paths]),
        "PYTHONPATH": str(DIRECTORY / "support"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    command = [PEERS_DIRECTORY / "clients/bin/python", DIRECTORY / arguments[0], *arguments[1:]]
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.Popen(
            command, cwd=ROOT, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
        try:
            process.wait(SCRIPT_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.terminate()  # The script destroys its cluster on SIGTERM, and exits with 2.
            process.wait()
        log.seek(0)
        return process.returncode, log.read()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="substrings of commands; default: all cases")
    parser.add_argument("--status", choices=["fixed", "open"], help="only cases of this status")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--base-port", type=int, default=20000, help="each job takes 400 ports")
    parser.add_argument("--control", action="store_true", help="omit each trigger; all must pass")
    parser.add_argument("--verbose", action="store_true", help="print every script's output")
    options = parser.parse_args()
    cases = [
        case
        for case in read_cases()
        if options.status in (None, case.status)
        and any(pattern in case.command for pattern in options.patterns or [""])
    ]
    if options.patterns and not cases:
        parser.error(f"no case matches {options.patterns}")
    free_ports: SimpleQueue[int] = SimpleQueue()
    for job_index in range(options.jobs):
        free_ports.put(options.base_port + job_index * PORTS_PER_JOB)

    def run_case(case: Case) -> str:
        if requirement := find_missing_requirement(case):
            print(f"skipped {case.command}: requires {requirement}", flush=True)
            return "skipped"
        base_port, start_time = free_ports.get(), time.monotonic()
        arguments = case.command.split() + ["--control"] * options.control
        exit_status, output = run_script(arguments, base_port)
        free_ports.put(base_port)
        if case.status == "open" and not options.control:
            verdict = {0: "open, not shown", 1: "open, shown"}.get(exit_status, "open, not run")
        else:
            verdict = "passed" if exit_status == 0 else "failed"
        details = f"\n{output}" if options.verbose or verdict in ("failed", "open, not run") else ""
        elapsed_s = time.monotonic() - start_time
        print(f"{verdict}: {case.command} ({elapsed_s:.0f} s){details}", flush=True)
        return verdict

    with ThreadPoolExecutor(options.jobs) as executor:
        counts = Counter(executor.map(run_case, cases))
    for verdict in sorted(verdict for verdict in counts if verdict.startswith("open")):
        print(f"{verdict}: {counts[verdict]} cases")
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
