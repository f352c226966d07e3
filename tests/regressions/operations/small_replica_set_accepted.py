"""addShard and reset-shard accept a set of one or two members, which cannot survive a failure.

With --control the set has three members, and addShard must accept it.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until
from pymongo.errors import OperationFailure

ILLEGAL_OPERATION = 20


def start_set(deployment, set_name, prefix, member_count):
    members = [
        deployment.add_node(f"{prefix}-{index}", "shard", set_name) for index in range(member_count)
    ]
    member_list = ",".join(f"{member.name}={member.address}" for member in members)
    for member in members:
        member.members = member_list
        member.start()
    wait_until(lambda: any("election_won" in member.read_log() for member in members), "a primary")
    return members


def check_small_sets():
    with Deployment() as deployment:
        admin = deployment.connect().admin
        if IS_CONTROL:
            members = start_set(deployment, "added", "added", 3)
            admin.command("addShard", f"added/{members[0].address}")
            return None
        for member_count in (1, 2):
            name = f"small{member_count}"
            members = start_set(deployment, name, name, member_count)
            try:
                admin.command("addShard", f"{name}/{members[0].address}")
                return f"addShard accepted a set with member_count={member_count}"
            except OperationFailure as error:
                assert error.code == ILLEGAL_OPERATION and "voting members" in str(error), error
        for member in deployment.sets["shard0"]:
            member.stop()
        (successor,) = start_set(deployment, "shard0", "successor", 1)
        arguments = ["shard0", "--with", successor.members, "--yes", *deployment.target_arguments]
        result = run_waybill("cluster", "reset-shard", *arguments, check=False)
        if "voting members" not in result.stderr:
            return f"reset-shard with one member exited with {result.returncode}: {result.stderr}"
    return None


run_case(check_small_sets)
