"""Catalog commands answer ok without doing what they were asked, or with the wrong code.

drop_indexes: of concurrent drops of one index, exactly one must succeed; the others get code 27.
initial_chunks: numInitialChunks must split an existing collection too, or be refused.
drop_all_users: a MongoDB command that is not supported must get code 115.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_case
from pymongo.errors import OperationFailure


def get_code(database, *arguments, **options):
    try:
        database.command(*arguments, **options)
    except OperationFailure as error:
        return error.code
    return 0


def check_drop_indexes(client):
    def drop_concurrently(selector):
        client.test.scans.create_index("at", name="at")
        with ThreadPoolExecutor(8) as pool:
            return sorted(
                pool.map(
                    lambda _: get_code(client.test, "dropIndexes", "scans", index=selector),
                    range(8),
                )
            )

    for _ in range(10):
        if (codes := drop_concurrently("at")) != [0] + [27] * 7:
            return f"concurrent drops of one index got the codes {codes}"
        if any(codes := drop_concurrently("*")):
            return f"concurrent drops of all indexes got the codes {codes}"
    return None


def check_initial_chunks(client):
    client.test.hashed.insert_many({"_id": key, "k": key} for key in range(100))
    client.admin.command("shardCollection", "test.hashed", key={"k": "hashed"}, numInitialChunks=6)
    uuid = client.config.collections.find_one({"_id": "test.hashed"})["uuid"]
    if (count := client.config.chunks.count_documents({"uuid": uuid})) != 6:
        return f"numInitialChunks=6 gave an existing collection {count} ranges"
    if not all(client.test.hashed.find_one({"k": key}) for key in range(100)):
        return "a document is missing"
    code = get_code(client.admin, "shardCollection", "test.plain", key={"k": 1}, numInitialChunks=6)
    return code != 72 and f"numInitialChunks with a ranged key got code {code}"


def check_drop_all_users(client):
    code = get_code(client.test, "dropAllUsersFromDatabase")
    return code != 115 and f"dropAllUsersFromDatabase got code {code}"


def case():
    with Cluster(2, 1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        checks = (check_drop_indexes, check_initial_chunks, check_drop_all_users)
        return "; ".join(filter(None, (check(client) for check in checks)))


run_case(case)
