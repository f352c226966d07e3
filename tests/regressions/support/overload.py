"""Overloads nodes of a Deployment: they share one CPU with a busy loop, under `waybill bench`."""

import contextlib
import fcntl
import os
import subprocess
import sys

from harness import IS_CONTROL, WAYBILL, run_waybill, wait_until
from pymongo.errors import OperationFailure

SHED_MESSAGE = "more requests than it can serve"


def pin_process(pid, cpu, niceness):
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread_id, [cpu])
            os.setpriority(os.PRIO_PROCESS, thread_id, niceness)


class Overload:
    """Construct it before the Deployment, whose nodes then start on the other CPUs."""

    def __init__(self):
        # Two overloads on one CPU would stall both shards.
        fcntl.flock(os.open(__file__, os.O_RDONLY), fcntl.LOCK_EX)
        self.slow_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, other_cpus)

    def slow_down(self, node):
        if not IS_CONTROL:
            pin_process(node.process.pid, self.slow_cpu, 16)

    @contextlib.contextmanager
    def apply(self, deployment, nodes):
        """Reads the database `ravelo` through the first router, which sheds on entry."""
        bench = ["bench", "--uri", f"mongodb://{deployment.routers[0].address}", "--ranges", "0"]
        bench += ["--documents", "2000", "--mix", "read=100", "--threads", "2"]
        bench += ["--skip-verification"]
        run_waybill(*bench, "--duration", "0.1")
        if IS_CONTROL:
            yield
            return
        client = deployment.connect()

        def is_shedding():
            try:
                client.ravelo.command("find", "shipments", filter={"_id": 0})
            except OperationFailure as error:
                return SHED_MESSAGE in str(error)
            return False

        bench += ["--skip-load", "--connections", "1500", "--duration", "600"]
        processes = []
        try:
            for command in ([sys.executable, "-c", "while True: pass"], [WAYBILL, *bench]):
                output = subprocess.DEVNULL
                processes.append(subprocess.Popen(command, stdout=output, stderr=output))
            pin_process(processes[0].pid, self.slow_cpu, 0)
            for node in nodes:
                self.slow_down(node)
            wait_until(is_shedding, "the router to shed")
            yield
        finally:
            for process in processes:
                process.kill()
                process.wait()
