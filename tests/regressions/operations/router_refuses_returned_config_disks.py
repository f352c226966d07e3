"""A router that started beside unmounted config volumes refuses the original disks for good (V3).

The hosts of the config members and of a router reboot without their volumes, so an empty config set
forms. The operator puts the directories back as 'A lost replica set' in operations.md says.
Expected: the router serves again. --control leaves the router running through the reboot.
"""

import urllib.error
import urllib.request

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import (
    call_or_none,
    reboot_set,
    remove_data,
    restart_router,
    restore_data,
    save_data,
)


def get_readiness(node):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{node.port + 100}/ready", timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code


def unmount_volume(member):
    save_data(member)
    remove_data(member)


def case():
    with Deployment(1, 1, request_timeout_ms=3000) as deployment:
        client = deployment.connect(retryReads=False)
        client.app.parcels.insert_one({"_id": 1})
        reboot_set(deployment, "config", unmount_volume)
        if not IS_CONTROL:
            client = restart_router(deployment, retryReads=False)
        deployment.wait_for_members("config")
        call_or_none("find with empty config disks", client.app.parcels.find_one)

        reboot_set(deployment, "config", restore_data)
        deployment.wait_for_members("config")
        for _ in range(5):
            if call_or_none("find with the original disks", client.app.parcels.find_one):
                return None
        status = deployment.run("status", check=False)
        readiness = get_readiness(deployment.routers[0])
        assert restart_router(deployment).app.parcels.find_one() == {"_id": 1}
        return (
            f"the router refuses every read until it restarts; its /ready is {readiness}, and "
            f"cluster status exits with {status.returncode}"
        )


run_case(case)
