"""A10: after dropUser has succeeded, listings and commands that reach a shard are refused at once.

Trigger: a clusterAdmin is dropped through one router, and at once sends listTransactions and
resolveTransaction to another. The control first sends listShards, which reloads the users.
"""

from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

ROUND_COUNT = 5


def run_command(client, *arguments, **fields):
    try:
        return client.admin.command(*arguments, **fields)
    except OperationFailure as error:
        return error.details


def run_scenario():
    with SecureCluster(shard_count=1, router_count=2) as cluster:
        root = cluster.log_in_as_root()
        root.app.c.insert_one({})
        answers = []
        for number in range(ROUND_COUNT):
            cluster.create_user(f"operator{number}", ("clusterAdmin", "admin"))
            client = cluster.log_in(f"operator{number}", router_index=1)
            client.admin.command("listTransactions")
            root.admin.command("dropUser", f"operator{number}")
            if IS_CONTROL:
                run_command(client, "listShards")
            with root.start_session() as session, session.start_transaction():
                root.app.c.insert_one({}, session=session)
                listed = root.admin.command("listTransactions")["transactions"][0]
                listing = run_command(client, "listTransactions")
                resolution = run_command(
                    client, "resolveTransaction", listed["id"], shard="shard0", outcome="commit"
                )
            if listing.get("code") != 13 or resolution.get("code") != 13:
                answers.append((len(listing.get("transactions", [])), resolution.get("errmsg")))
        if not answers:
            return None
        return (
            f"in {len(answers)} of {ROUND_COUNT} rounds, the dropped user listed later "
            f"transactions "
            f"and got the shard's answer to resolveTransaction: {answers[0]}"
        )


run_case(run_scenario)
