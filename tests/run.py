#!/usr/bin/env python3
"""Runs the driver tests and the fixed regression cases on real processes, the longest first.

These tests have real timeouts, so each reserves cores, and starts only when they are free.
costs.json has each test's duration and mean CPU usage. `--record` measures them again.
"""

import argparse
import ctypes
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

sys.dont_write_bytecode = True
from regressions import run as regressions  # noqa: E402

ROOT = regressions.ROOT
COSTS_PATH = ROOT / "tests/costs.json"
# More would reach the ports of harness/ports.js.
MAX_JOB_COUNT = 17
DRIVER_TEST_TIMEOUT_S = 900
PR_SET_CHILD_SUBREAPER = 36
# These run a shard in time slices of 0.4 ms, which other processes could take from it.
EXCLUSIVE_TESTS = ("limits/overload_refuses_dump_tools.py", "limits/shed_commands_apply_nothing.py")


@dataclass
class Test:
    name: str
    # A test without a recorded cost starts early, in case it is long.
    duration_s: float = 60
    mean_cores: float | None = None

    def is_driver_test(self):
        return self.name.endswith(".js")

    def get_reserved_cores(self):
        if self.name.startswith(EXCLUSIVE_TESTS):
            return sys.maxsize
        if self.mean_cores is None:
            return 6 if self.is_driver_test() else 4
        return 2 if self.mean_cores < 0.5 else 4 if self.mean_cores < 1.2 else 6


def run_test(name, base_port):
    """Returns the exit status and the output."""
    if not Test(name).is_driver_test():
        return regressions.run_script(name.split(), base_port)
    command = ["timeout", str(DRIVER_TEST_TIMEOUT_S), "node", "--test", "--test-reporter=spec"]
    # Unlike a pipe, a file does not make this wait for a node that the test has left running.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
        exit_status = subprocess.run([*command, name], cwd=ROOT, **streams).returncode
        log.seek(0)
        return exit_status, log.read()


def measure_test(name, base_port):
    """Prints the result of run_test and the CPU time of all its processes, also detached ones."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    if (test_pid := os.fork()) == 0:
        print(json.dumps(run_test(name, base_port)), flush=True)
        os._exit(0)
    while os.wait()[0] != test_pid:
        pass
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(usage.ru_utime + usage.ru_stime)


def run_and_report(test, base_port, is_recording):
    """Returns whether the test has passed."""
    start_time = time.monotonic()
    if is_recording:
        command = [sys.executable, __file__, "--measure", str(base_port), test.name]
        result, cpu_time_s = subprocess.check_output(command, text=True).splitlines()
        exit_status, output = json.loads(result)
        test.mean_cores = round(float(cpu_time_s) / (time.monotonic() - start_time), 2)
    else:
        exit_status, output = run_test(test.name, base_port)
    test.duration_s = round(time.monotonic() - start_time)
    verdict, details = ("failed", f"\n{output}") if exit_status else ("passed", "")
    print(f"{verdict}: {test.name} ({test.duration_s} s){details}", flush=True)
    return exit_status == 0


def run_tests(tests, core_count, is_recording):
    """Returns the tests that have failed."""
    pending = sorted(
        tests, key=lambda test: (not test.name.startswith(EXCLUSIVE_TESTS), -test.duration_s)
    )
    free_ports = [20000 + index * regressions.PORTS_PER_JOB for index in range(MAX_JOB_COUNT)]
    running, failed_tests, free_cores = {}, [], core_count
    with ThreadPoolExecutor(MAX_JOB_COUNT) as executor:
        while pending or running:
            cores = min(pending[0].get_reserved_cores(), core_count) if pending else None
            if cores and cores <= free_cores and free_ports:
                test, port = pending.pop(0), free_ports.pop()
                future = executor.submit(run_and_report, test, port, is_recording)
                running[future] = test, port, cores
                free_cores -= cores
                continue
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                test, port, cores = running.pop(future)
                free_ports.append(port)
                free_cores += cores
                if not future.result():
                    failed_tests.append(test)
    return failed_tests


def write_costs(costs):
    rows = (f"  {json.dumps(name)}: {json.dumps(costs[name])}" for name in sorted(costs))
    COSTS_PATH.write_text("{\n" + ",\n".join(rows) + "\n}\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="substrings of names; default: all tests")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--record", action="store_true", help="update costs.json")
    parser.add_argument("--measure", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.measure:
        return measure_test(options.patterns[0], options.measure)

    paths = (path for path in ROOT.glob("tests/**/*.test.js") if "node_modules" not in path.parts)
    names = sorted(str(Path(path).relative_to(ROOT)) for path in paths)
    cases = {case.command: case for case in regressions.read_cases() if case.status == "fixed"}
    names += cases
    costs = {
        name: cost for name, cost in json.loads(COSTS_PATH.read_text()).items() if name in names
    }
    names = [name for name in names if any(part in name for part in options.patterns or [""])]
    if not names:
        parser.error(f"no test matches {options.patterns}")
    tests = []
    for name in names:
        if name in cases and (requirement := regressions.find_missing_requirement(cases[name])):
            print(f"skipped {name}: requires {requirement}")
        else:
            tests.append(Test(name, *costs.get(name, [])))

    failed_tests = run_tests(tests, options.cores, options.record)
    if options.record:
        write_costs(costs | {test.name: [test.duration_s, test.mean_cores] for test in tests})
    for test in failed_tests:
        print(f"failed: {test.name}")
    passed_count, skipped_count = len(tests) - len(failed_tests), len(names) - len(tests)
    print(f"{passed_count} passed, {len(failed_tests)} failed, {skipped_count} skipped")
    return 1 if failed_tests else 0


if __name__ == "__main__":
    sys.exit(main())
