"""L1: an overloaded shard keeps serving at its capacity (at least 70% of it, says the README).

The members of shard1 run for 3% of the time. Each transaction inserts once on shard0 and five times
on shard1, and none conflicts. With 1,500 clients none is shed at its start. Their later statements
are refused at random, which discards the earlier ones, so few commit. The baseline is 30 clients.
--control sends plain inserts to shard1.
"""

import asyncio
import collections
import random
import struct
import subprocess
import sys
import time
import uuid

import bson
from closed_loop import get_code
from deployment import Deployment
from harness import IS_CONTROL, run_case
from node_monitor import encode_message
from overload import THROTTLE_PROGRAM

WARM_UP_S, PHASE_DURATION_S = 6, 12


async def run_clients(port, client_count):
    """Returns the number of commits, or in the control of inserts, and of each error code."""
    outcomes, start_time = collections.Counter(), time.monotonic() + WARM_UP_S
    deadline = start_time + PHASE_DURATION_S

    async def run_client():
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        lsid, number = {"id": bson.Binary.from_uuid(uuid.uuid4())}, 0

        async def send(command, database):
            writer.write(encode_message({**command, "$db": database}))
            (size,) = struct.unpack("<i", await reader.readexactly(4))
            return get_code(bson.decode((await reader.readexactly(size - 4))[17:]))

        async def run_transaction():
            session = {"lsid": lsid, "txnNumber": bson.Int64(number), "autocommit": False}
            for index, database in enumerate(["near"] + 5 * ["far"]):
                start = {} if index else {"startTransaction": True}
                if code := await send({**insert, **session, **start}, database):
                    await send({"abortTransaction": 1, **session}, "admin")
                    return code
            return await send({"commitTransaction": 1, **session}, "admin")

        insert = {"insert": "parcels", "documents": [{}]}
        while time.monotonic() < deadline:
            number += 1
            code = await (send(insert, "far") if IS_CONTROL else run_transaction())
            if start_time < time.monotonic() < deadline:
                outcomes[code] += 1
            if code:
                await asyncio.sleep(random.uniform(0.05, 0.15))
        writer.close()

    await asyncio.gather(*(run_client() for _ in range(client_count)))
    print(f"{client_count} clients, outcomes by code: {dict(outcomes)}", flush=True)
    return outcomes


def check_goodput():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client, port = deployment.connect(), deployment.routers[0].port
        for name, shard in [("near", "shard0"), ("far", "shard1")]:
            client.admin.command("enableSharding", name, primaryShard=shard)
            client[name].parcels.insert_one({})
        throttles = [
            subprocess.Popen([sys.executable, "-c", THROTTLE_PROGRAM, str(member.process.pid)])
            for member in deployment.sets["shard1"]
        ]
        try:
            baseline = asyncio.run(run_clients(port, 30))
            assert baseline[0] >= 50, baseline
            outcomes = asyncio.run(run_clients(port, 1500))
        finally:
            for throttle in throttles:
                throttle.kill()
                throttle.wait()
        if outcomes[0] * 3 < baseline[0]:
            return (
                f"outcomes by code: {dict(outcomes)} with 1,500 clients, {dict(baseline)} with 30"
            )


run_case(check_goodput)
