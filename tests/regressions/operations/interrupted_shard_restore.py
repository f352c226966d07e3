"""An interrupted `restore --shard` exposes a partial load, mixes two backups or undoes deletes.

The command is paused during the load of Tuesday's backup. The first argument says what follows:
  kill          It is killed.
  competitor    It continues only after another command has finished and a client has deleted.
  second_reset  It is killed, and the shard is lost and reset again.
  config_loss   It is killed, and recover-config replaces the config service.
  failover      The shard's primary is killed, and the command continues.
The next command loads Monday's backup, or with --same-backup Tuesday's again.
Expected: every request for the range is refused until one command has exited with 0. The range then
holds exactly that command's backup, and no later command brings back a deleted document.
"""

import signal
import subprocess
import sys

from archive_support import take_backup
from bson import MinKey
from deployment import Deployment
from harness import WAYBILL, run_case, run_waybill
from recovery_support import (
    format_shard,
    is_refused_as_lost,
    pause_when,
    reboot_set,
    remove_data,
    reset_shard,
    restart_router,
    restore_shard,
)

EVENT = sys.argv[1]
DOCUMENT_COUNT = 20_000
DELETED_FILTER = {"_id": {"$lt": 100}}


def pause_during_load(deployment, process):
    def get_applied_index():
        status = deployment.get_status()
        return max(status[member.name]["applied_index"] for member in deployment.sets["shard0"])

    process.send_signal(signal.SIGSTOP)
    min_index = get_applied_index() + 20
    pause_when(process, lambda: get_applied_index() >= min_index)
    assert process.poll() is None, "the restore has ended before its pause"


def find_served_request(deployment, client):
    parcels = client.app.parcels
    secondary = deployment.connect(readPreference="secondary").app.parcels
    move = {"moveRange": "app.parcels", "min": {"_id": MinKey()}, "toShard": "shard1"}
    requests = {
        "a read": lambda: parcels.find_one({"_id": 0}),
        "a follower read": lambda: secondary.find_one({"_id": 0}),
        "an index scan": lambda: parcels.find_one({"day": "tuesday"}),
        "a count": parcels.estimated_document_count,
        "an insert": lambda: parcels.insert_one({"_id": -1}),
        "a delete": lambda: parcels.delete_many(DELETED_FILTER),
        "a move": lambda: client.admin.command(move),
    }
    for name, request in requests.items():
        if not is_refused_as_lost(request):
            return name
    output = ["--output", f"{deployment.root}/partial"]
    backup = run_waybill("backup", *deployment.target_arguments, *output, check=False)
    return None if backup.returncode == 1 and "accept-loss" in backup.stderr else "a backup"


def check_content(parcels, day, expected_count):
    counts = [
        len(list(parcels.find({}, {"_id": 1}))),
        parcels.count_documents({"day": day}, hint="day_1"),
        parcels.count_documents({}, hint="day_1"),
        parcels.database.command("collStats", "parcels")["count"],
    ]
    return set(counts) != {expected_count} and f"{counts=}, expected {expected_count} of {day}"


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        parcels = client.app.parcels
        parcels.create_index("day")
        parcels.insert_many({"_id": key, "day": "monday"} for key in range(0, 1000, 2))
        backups = {"monday": take_backup(deployment, "monday")}
        parcels.delete_many({})
        parcels.insert_many(
            {"_id": key, "day": "tuesday", "padding": "x" * 1000} for key in range(DOCUMENT_COUNT)
        )
        backups["tuesday"] = take_backup(deployment, "tuesday")
        reset_shard(deployment, "shard0")

        command = [WAYBILL, "restore", *deployment.target_arguments, "--shard", "shard0"]
        process = subprocess.Popen([*command, "--input", backups["tuesday"]])
        try:
            pause_during_load(deployment, process)
            if EVENT not in ("competitor", "failover"):
                process.kill()
            if EVENT == "second_reset":
                reset_shard(deployment, "shard0")
            elif EVENT == "config_loss":
                reboot_set(deployment, "config", remove_data)
                shards = [
                    f"--shard={format_shard(deployment, name)}" for name in ("shard0", "shard1")
                ]
                deployment.run("recover-config", *shards, "--yes")
                client = restart_router(deployment)
                parcels = client.app.parcels
            if request := find_served_request(deployment, client):
                return f"{request} is not refused during the load"
            if EVENT == "failover":
                deployment.wait_for_members("shard0")[0].stop()
                process.send_signal(signal.SIGCONT)
                day, count, exit_status = "tuesday", DOCUMENT_COUNT, process.wait(120)
            else:
                is_same_backup = "--same-backup" in sys.argv
                day, count = ("tuesday", DOCUMENT_COUNT) if is_same_backup else ("monday", 500)
                exit_status = restore_shard(deployment, "shard0", backups[day]).returncode
            if exit_status != 0:
                return f"the load of {day}'s backup exits with {exit_status}"
            if violation := check_content(parcels, day, count):
                return violation
            count -= parcels.delete_many(DELETED_FILTER).deleted_count
            process.send_signal(signal.SIGCONT)
            if EVENT == "competitor" and process.wait(120) != 1:
                return f"the command that was taken over exits with {process.returncode}"
        finally:
            process.kill()
        for backup in backups.values():
            if restore_shard(deployment, "shard0", backup).returncode != 1:
                return "a restore is accepted although no range is lost"
        return check_content(parcels, day, count)


run_case(case)
