"""Overloads nodes of a Deployment: they run for 3% of the time, under `waybill bench`."""

import contextlib
import signal
import subprocess
import sys

from harness import IS_CONTROL, WAYBILL, run_waybill, wait_until
from pymongo.errors import OperationFailure

SHED_MESSAGE = "more requests than it can serve"
# A time slice must be too short to serve every connection, or the node has no standing queue. Those
# of the kernel's scheduler, as beside a busy loop, are long enough for that.
THROTTLE_PROGRAM = """
import os, signal, sys, time
pid = int(sys.argv[1])
while True:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.015)
    os.kill(pid, signal.SIGCONT)
    time.sleep(0.0004)
"""


class Overload:
    def __init__(self):
        self.processes, self.slow_nodes = [], []

    def start_process(self, *command):
        output = subprocess.DEVNULL
        self.processes.append(subprocess.Popen(command, stdout=output, stderr=output))

    def slow_down(self, node):
        if not IS_CONTROL:
            self.start_process(sys.executable, "-c", THROTTLE_PROGRAM, str(node.process.pid))
            self.slow_nodes.append(node)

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
        try:
            self.start_process(WAYBILL, *bench)
            for node in nodes:
                self.slow_down(node)
            wait_until(is_shedding, "the router to shed")
            yield
        finally:
            for process in self.processes:
                process.kill()
                process.wait()
            for node in self.slow_nodes:
                if node.is_running():
                    node.process.send_signal(signal.SIGCONT)
