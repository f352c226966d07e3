"""Helpers for the scripts that lose or roll back a replica set."""

import shutil

from harness import wait_until
from pymongo.errors import PyMongoError


def reboot_set(deployment, set_name, change_member=lambda member: None):
    """Kills the set's members, removes their markers, calls `change_member` for each and starts
    them.
    """
    members = deployment.sets[set_name]
    for member in members:
        member.stop()
    for member in members:
        member.remove_marker()
        change_member(member)
    for member in members:
        member.start()


def save_data(member):
    shutil.copytree(member.data_directory, member.data_directory + ".saved")


def restore_data(member):
    member.remove_data()
    shutil.copytree(member.data_directory + ".saved", member.data_directory)


def remove_data(member):
    member.remove_data()


def restart_router(deployment, router_index=0, **options):
    deployment.routers[router_index].stop()
    deployment.routers[router_index].start()
    return deployment.connect(router_index, **options)


def start_unregistered_shard(deployment, set_name):
    """Returns the argument of addShard."""
    deployment.sets[set_name] = []
    members = deployment.sets[set_name] = [
        deployment.add_member(set_name, f"{set_name}-{index}") for index in range(3)
    ]
    for member in members:
        member.members = deployment.format_members(set_name)
        member.start()
    wait_until(
        lambda: all("node_started" in member.read_log() for member in members),
        f"{set_name} to start",
    )
    return format_shard(deployment, set_name)


def format_shard(deployment, set_name):
    return f"{set_name}/" + ",".join(member.address for member in deployment.sets[set_name])


def call_or_none(description, function):
    """Returns the result of `function`, or None if the server refuses it."""
    try:
        result = function()
    except PyMongoError as error:
        print(f"{description}: refused with {getattr(error, 'code', None)}: {str(error)[:200]}")
        return None
    print(f"{description}: {str(result)[:300]}")
    return result


def make_primary(deployment, member):
    for _ in range(30):
        if deployment.wait_for_members(member.set_name)[0] is member:
            return
        deployment.run("step-down", member.set_name, check=False)
    raise RuntimeError(f"{member.name} did not become primary")


def lose_majority(deployment, survivor):
    """Restarts the set of `survivor` as after a reboot, with the other members' disks empty."""
    reboot_set(
        deployment, survivor.set_name, lambda member: member is survivor or member.remove_data()
    )
