"""A member that cannot create a thread while its store opens must not crash.

Steps: a follower restarts with a limit of 0, 1, 2, ... threads, until it starts.

Expected: each failed start exits with status 1 and names the cause.
Got: SIGSEGV, if only RocksDB's timer thread is missing.
--control starts with a limit of 1,000 threads.
"""

import itertools
import signal
import socket
import subprocess
from pathlib import Path

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until


def is_listening(member):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", member.port)) == 0


def check_limited_starts():
    with Deployment() as deployment:
        library = f"{deployment.root}/thread_limit.so"
        source = Path(__file__).parents[1] / "support" / "thread_limit.c"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
        deployment.connect().tracking.parcels.insert_one({"_id": 1})
        member = deployment.wait_for_members("shard0")[1]
        member.stop(signal.SIGTERM)
        for thread_limit in itertools.count(1000 if IS_CONTROL else 0):
            member.environment = {"LD_PRELOAD": library, "THREAD_LIMIT": str(thread_limit)}
            Path(member.log_file).unlink()
            member.start()
            wait_until(
                lambda: not member.is_running() or is_listening(member),
                f"a start or an exit with thread_limit={thread_limit}",
            )
            if member.is_running():
                break
            if member.process.returncode != 1 or "thread" not in member.read_log():
                status = member.process.returncode
                return f"thread_limit={thread_limit} status={status}: {member.read_log()}"
        if thread_limit == 0:
            raise RuntimeError("the member started with thread_limit=0")
        member.stop()
        member.environment = {}
        member.start()
        deployment.wait_for_members("shard0")
        return None


run_case(check_limited_starts)
