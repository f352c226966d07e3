"""`recover-config` fails if the config primary is replaced while it runs.

A routing table of 20 MB causes such an election on a busy host. Here the primary is paused instead,
while it waits for a paused shard.

Expected: the command continues with the next primary, and exits with 0.
Got: exit code 1, so the operator had to repeat it.
--control does not pause the config primary.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import format_shard, reboot_set, remove_data, restart_router


def case():
    with Deployment(1, 1) as deployment:
        deployment.connect().app.parcels.insert_one({"_id": 1})
        reboot_set(deployment, "config", remove_data)
        primary = deployment.wait_for_members("config")[0]
        for member in deployment.sets["shard0"]:
            member.process.send_signal(signal.SIGSTOP)
        arguments = ["--yes", "--shard", format_shard(deployment, "shard0")]
        recovery = ThreadPoolExecutor().submit(
            deployment.run, "recover-config", *arguments, check=False
        )
        time.sleep(0.7)
        if not IS_CONTROL:
            primary.process.send_signal(signal.SIGSTOP)
        for member in deployment.sets["shard0"]:
            member.process.send_signal(signal.SIGCONT)
        if (result := recovery.result()).returncode != 0:
            return f"recover-config exits with {result.returncode}: {result.stderr}"
        primary.process.send_signal(signal.SIGCONT)
        if (found := list(restart_router(deployment).app.parcels.find())) != [{"_id": 1}]:
            return f"the collection has {found}"
    return None


run_case(case)
