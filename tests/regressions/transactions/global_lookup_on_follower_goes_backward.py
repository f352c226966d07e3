"""A follower lags within its bound, and lacks the change of a globally indexed value. A causally
consistent session looks up the former value on that follower, and then reads the document by key.

Expected: once the look-up has found nothing, the session does not see the former value again.
Got: the look-up reads the primaries' entries, but does not advance the session's time.
--control uses a local index.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from partitioned_router import enter_network_namespace, run_nft
from pymongo.errors import OperationFailure
from pymongo.read_preferences import Secondary


def isolate_from_members(follower, members):
    others = ", ".join(str(member.port) for member in members if member is not follower)
    rule = "add rule ip faults drops"
    run_nft(
        "add table ip faults\n"
        "add chain ip faults drops { type filter hook output priority 0; }\n"
        f"{rule} meta skgid {follower.port} tcp dport {{ {others} }} ct mark set 1\n"
        f"{rule} meta skgid {{ {others} }} tcp dport {follower.port} ct mark set 1\n"
        f"{rule} ct mark 1 drop"
    )


def check_session():
    deployment = Deployment(uses_groups=True, max_follower_lag_ms=60_000)
    for member in deployment.sets["shard0"]:
        member.settings["failure_domain"] = member.name
    with deployment:
        writer, reader = deployment.connect(), deployment.connect()
        parcels = writer.ravelo.parcels
        writer.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        parcels.insert_one({"_id": 1, "code": "former"})
        parcels.create_index("code", **({} if IS_CONTROL else {"global": True}))
        follower = deployment.wait_for_members("shard0")[1]
        preference = Secondary([{"failure_domain": follower.name}])
        copy = reader.ravelo.parcels.with_options(read_preference=preference)

        def find_former(session=None):
            try:
                return list(copy.find({"code": "former"}, session=session))
            except OperationFailure as error:
                print(error)
                return None

        wait_until(find_former, "the follower to serve")
        isolate_from_members(follower, deployment.sets["shard0"])

        def has_missed_write():
            """A connection is cut from the first packet of its client on."""
            key = parcels.insert_one({}).inserted_id
            time.sleep(0.1)
            return copy.find_one({"_id": key}) is None

        wait_until(has_missed_write, "the follower to lag")
        parcels.update_one({"_id": 1}, {"$set": {"code": "current"}})
        if not IS_CONTROL:
            reply = writer.ravelo.command("verifyGlobalIndex", "parcels", index="code_1")
            wait_until(
                lambda: (
                    writer.admin.command("dataSize", reply["entryCollection"])["numObjects"] == 1
                ),
                "the removal of the former entry",
            )
        with reader.start_session(causal_consistency=True) as session:
            if find_former(session) != []:
                return None
            try:
                document = copy.find_one({"_id": 1}, session=session)
            except OperationFailure:
                return None
        if document["code"] == "former":
            return f"the session finds no document with that code, and then reads {document}"
        return None


enter_network_namespace()
run_case(check_session)
