"""Usage: pool_reader.py URI RATE SECONDS

The same as pool_reader.js, through PyMongo.
"""

import asyncio
import contextlib
import json
import sys
import time

from pymongo import AsyncMongoClient
from pymongo.errors import PyMongoError


async def measure_reads(uri: str, rate: int, seconds: int) -> list[list[float]]:
    client: AsyncMongoClient[dict[str, int]] = AsyncMongoClient(uri)
    shipments = client.probe.shipments
    latencies_ms: list[list[float]] = [[], [], []]

    async def read_document(key: int, scheduled_time: float) -> None:
        with contextlib.suppress(PyMongoError):
            document = await shipments.find_one({"_id": key})
            if document != {"_id": key}:
                raise ValueError(f"the read of _id={key} returned {document}")
            latencies_ms[key].append(1000 * (time.monotonic() - scheduled_time))

    await asyncio.gather(*(shipments.find_one({"_id": 1}) for _ in range(100)))
    start_time = time.monotonic()
    reads = []
    for index in range(rate * seconds):
        scheduled_time = start_time + index / rate
        await asyncio.sleep(max(0, scheduled_time - time.monotonic()))
        reads.append(asyncio.create_task(read_document(index % len(latencies_ms), scheduled_time)))
    await asyncio.gather(*reads)
    await client.close()
    return latencies_ms


print(json.dumps(asyncio.run(measure_reads(sys.argv[1], int(sys.argv[2]), int(sys.argv[3])))))
