"""Promises U1 and X5: a transaction is aborted only for the causes in docs/transactions.md, and
otherwise MongoDB 7.0's answer is the intended one (docs/compatibility.md).

Trigger: one `asyncio.gather` (`Promise.all` in Node) runs a find of 200 KB and the transaction's
first write, over a link of 100 Mbit/s. Both succeed, but the write's short reply arrives first, so
the driver commits with the find's recovery token. MongoDB 7.0.34 commits at the first attempt.
The control awaits the two statements in turn.
"""

import asyncio

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo import AsyncMongoClient
from pymongo.errors import OperationFailure

PROXY_PORT = BASE_PORT + 150
LINK_BYTES_PER_S = 12_500_000
TRANSACTION_COUNT = 20


async def copy_stream(reader, writer):
    while data := await reader.read(16384):
        await asyncio.sleep(len(data) / LINK_BYTES_PER_S if len(data) > 4096 else 0)
        writer.write(data)
        await writer.drain()
    writer.close()


async def start_proxy(router_port):
    async def serve_connection(client_reader, client_writer):
        router_reader, router_writer = await asyncio.open_connection("127.0.0.1", router_port)
        await asyncio.gather(
            copy_stream(client_reader, router_writer),
            copy_stream(router_reader, client_writer),
            return_exceptions=True,
        )

    return await asyncio.start_server(serve_connection, "127.0.0.1", PROXY_PORT)


async def run_transaction(database, session):
    """Returns the commit's error, or None. An error of a statement is raised."""
    await session.start_transaction()
    await database.depots.find_one({"_id": 1}, session=session)
    read = database.parcels.find(session=session).to_list()
    write = database.depots.update_one({"_id": 1}, {"$inc": {"count": 1}}, session=session)
    if IS_CONTROL:
        await read
        await write
    else:
        await asyncio.gather(read, write)
    try:
        await session.commit_transaction()
    except OperationFailure as error:
        return error
    return None


async def check_commits(router_port):
    await start_proxy(router_port)
    client = AsyncMongoClient("127.0.0.1", PROXY_PORT)
    database = client.concurrent_statements
    await database.parcels.insert_many({"_id": index, "label": "x" * 2000} for index in range(100))
    await database.depots.insert_one({"_id": 1, "count": 0})
    # Opens the pool's connections.
    await asyncio.gather(*(database.parcels.find().to_list() for _ in range(4)))
    async with client.start_session() as session:
        results = [await run_transaction(database, session) for _ in range(TRANSACTION_COUNT)]
    errors = [error for error in results if error]
    if not errors:
        return None
    return f"{len(errors)} of {TRANSACTION_COUNT} commits failed: {errors[0].details['errmsg']}"


def run_cluster():
    with Cluster(shard_count=1, router_count=1):
        return asyncio.new_event_loop().run_until_complete(check_commits(BASE_PORT))


if __name__ == "__main__":
    run_case(run_cluster)
