"""`cluster set` changes a router's and the members' settings.

Expected: the values apply at once, to later processes too, and survive recover-config. Status names
a node whose own value differs, and bad values change nothing.
"""

import json
import os
from urllib.request import urlopen

from deployment import Deployment
from harness import run_case, wait_until
from recovery_support import format_shard, reboot_set, remove_data, restart_router


def get_slow_ms(deployment, router_index):
    return deployment.connect(router_index).test.command("profile", -1)["slowms"]


def read_status(deployment):
    return json.loads(deployment.run("status", "--json").stdout)


def has_retention(member, seconds):
    with urlopen(f"http://127.0.0.1:{member.port + 100}/metrics") as response:
        return f"\nwaybill_log_retention_seconds {seconds}\n" in response.read().decode()


def case():
    deployment = Deployment(1, 3)
    deployment.routers[1].settings["slow_operation_threshold_ms"] = 7
    with deployment:
        difference = "slow_operation_threshold_ms is '7' on router-1, but '100' on other nodes"
        wait_until(
            lambda: read_status(deployment)["setting_differences"] == [difference], "a difference"
        )
        assert f"differs: {difference}" in deployment.run("status").stdout
        for assignment, cause in [
            ("cache_bytes=1GiB", "no setting that can change"),
            ("log_retention_ms=1", "at least 1000"),
            ("balancer_window=22:00-24:00", "HH:MM-HH:MM"),
            ("log_level", "NAME=VALUE"),
        ]:
            refusal = deployment.run("set", "log_level=off", assignment, check=False)
            assert refusal.returncode == 1 and cause in refusal.stderr, refusal
        assert deployment.run("set").stdout == ""

        values = ["log_retention_ms=7200000", "slow_operation_threshold_ms=250"]
        assert deployment.run("set", *values).stdout.split() == values
        wait_until(lambda: get_slow_ms(deployment, 1) == 250, "the router's new value")
        for member in deployment.sets["shard0"]:
            wait_until(lambda: has_retention(member, 7200), "the member's new value")
            wait_until(
                lambda: os.path.exists(f"{member.data_directory}/cluster-settings"),
                "the member's copy",
            )
        wait_until(lambda: not read_status(deployment)["setting_differences"], "no difference")

        for router in deployment.routers:
            router.stop()
        reboot_set(deployment, "config", remove_data)
        deployment.wait_for_members("config")
        deployment.run("recover-config", "--shard", format_shard(deployment, "shard0"), "--yes")
        restart_router(deployment, 1)
        wait_until(lambda: get_slow_ms(deployment, 1) == 250, "the value after recover-config")

        assert deployment.run("set", "--unset", "slow_operation_threshold_ms").stdout.split() == [
            values[0]
        ]
        wait_until(lambda: get_slow_ms(deployment, 1) == 7, "the router's own value")


run_case(case)
