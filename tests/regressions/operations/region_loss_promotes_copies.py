"""Each set has a non-voting member in a second region, and the first region is lost.

Expected: the copies serve tagged follower reads. force-members promotes them one set at a time, and
they then serve all documents. A voter cannot be removed like a copy.
"""

from deployment import Deployment
from harness import run_case, wait_until
from pymongo.read_preferences import Secondary
from recovery_support import call_or_none, restart_router, wait_for_replication

DOCUMENT_COUNT = 100


def start_member(deployment, set_name, index):
    member = deployment.add_member(set_name, f"{set_name}-{index}")
    member.settings["failure_domain"] = "far"
    wait_until(member.start().is_listening, f"{member.name} to listen")
    return member


def add_copy(deployment, set_name, index):
    copy = start_member(deployment, set_name, index)
    for _ in range(2):
        deployment.run(
            "add-member", set_name, "--with", f"{copy.name}={copy.address}", "--non-voting"
        )
    assert deployment.get_status()[copy.name]["non_voting"]
    return copy


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        items = client.app.items
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.items", key={"_id": 1})
        client.admin.command("moveRange", "app.items", min={"_id": 50}, toShard="shard1")
        items.insert_many({"_id": index} for index in range(DOCUMENT_COUNT))

        removed = add_copy(deployment, "shard0", 9)
        assert "is a voter" in deployment.run("remove-member", "shard0-0", check=False).stderr
        deployment.run("remove-member", removed.name)
        removed.stop()
        copies = {name: add_copy(deployment, name, 3) for name in deployment.sets}
        deployment.settings["config_members"] = (
            f"{deployment.format_members('config')},config-3={copies['config'].address}"
        )
        deployment.write_settings()
        far_items = items.with_options(read_preference=Secondary([{"failure_domain": "far"}]))
        wait_until(
            lambda: call_or_none("read", lambda: len(list(far_items.find()))) == DOCUMENT_COUNT,
            "a read from the copies",
        )
        for name, copy in copies.items():
            wait_for_replication(deployment, deployment.wait_for_members(name)[0], copy)

        for members in deployment.sets.values():
            for member in members:
                member.stop()
        wait_until(
            lambda: (
                "force-members config --keep config-3"
                in deployment.run("status", "--json", check=False).stdout
            ),
            "the advice of status",
        )
        for name, copy in copies.items():
            added = [start_member(deployment, name, index) for index in (4, 5)]
            members = ",".join(f"{member.name}={member.address}" for member in added)
            deployment.run("force-members", name, "--keep", copy.name, "--with", members, "--yes")
            deployment.sets[name] = [copy, *added]
        items = restart_router(deployment).app.items
        wait_until(
            lambda: call_or_none("write", lambda: items.update_many({}, {"$set": {"a": 1}})),
            "a write",
        )
        count = items.count_documents({"a": 1})
        return count != DOCUMENT_COUNT and f"{count} documents remain"


run_case(case)
