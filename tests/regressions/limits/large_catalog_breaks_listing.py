"""Index specifications within the documented limits make the catalog too large for one message or
one log entry.

One database gets 34 collections with 63 indexes, each with a specification just below 64 KiB (L5),
which needs only `readWrite` on it.
Expected (L1, E12): either createIndexes is refused, or the commands below work.
Got: listDatabases and the `config` collections fail with 146 for every user, and the database can
be neither listed nor dropped, because these send every collection's metadata in one message of at
most 128 MiB.
--control uses specifications of 100 bytes.
"""

from harness import IS_CONTROL, Cluster, run_case, run_waybill
from pymongo import IndexModel
from pymongo.errors import OperationFailure


def run_commands():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        client.freight.shipments.insert_one({})
        partial_filter = {"x": "y" * (100 if IS_CONTROL else 65_000)}
        try:
            for number in range(34):
                client.other[f"c{number}"].create_indexes(
                    [
                        IndexModel(f"f{index}", partialFilterExpression=partial_filter)
                        for index in range(63)
                    ]
                )
        except OperationFailure as error:
            print(f"createIndexes was refused with code {error.code}")
        failures = []
        backup = run_waybill(
            "backup",
            "--directory",
            cluster.directory,
            "--output",
            f"{cluster.root}/backup",
            check=False,
        )
        if backup.returncode != 0:
            failures.append(f"backup: {backup.stderr.strip()[-150:]}")
        commands = {
            "listDatabases": client.list_database_names,
            "config.collections": lambda: list(client.config.collections.find()),
            "listCollections": client.other.list_collection_names,
            "dropDatabase": lambda: client.drop_database("other"),
        }
        for name, command in commands.items():
            try:
                command()
            except OperationFailure as error:
                failures.append(f"{name}: {error.code} {error.details['errmsg'][:100]}")
        return "\n  ".join(failures) or None


run_case(run_commands)
