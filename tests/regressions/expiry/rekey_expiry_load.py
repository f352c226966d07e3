"""Documents expire and are renewed during shardCollection, moves, a rename and failovers; then a
backup is restored. Usage: SECONDS SEED.
"""

import collections
import datetime
import os
import random
import sys
import threading
import time

from harness import Cluster, run_case, run_waybill
from pymongo.errors import PyMongoError

DURATION_S, SEED, COUNT = float(sys.argv[1]), int(sys.argv[2]), 8000
FUTURE = datetime.datetime(2100, 1, 1)


def case():
    rng, violations, counts = random.Random(SEED), [], collections.Counter()
    with Cluster(
        2, 2, ttl_interval_ms=30, balancer_enabled="false", migration_bytes_per_second=0
    ) as cluster:
        client, end_time = cluster.connect(), time.time() + DURATION_S
        while time.time() < end_time and not violations:
            counts["round"] += 1
            database = client[f"d{counts['round']}"]
            collection = database.c
            collection.create_index("exp", expireAfterSeconds=0)
            stream = database.watch(
                [{"$match": {"operationType": "delete"}}], max_await_time_ms=300
            )
            now = time.time()
            collection.insert_many(
                {
                    "_id": key,
                    "k": -key,
                    "exp": datetime.datetime.fromtimestamp(
                        now + 0.3 + rng.random() * 2, datetime.UTC
                    ),
                }
                for key in range(COUNT)
            )
            renewed, absent, unknown, stop = set(), set(), set(), threading.Event()

            def run_renewals():
                renewer = cluster.connect(1)[database.name].c
                for key in random.sample(range(COUNT), COUNT):
                    if stop.is_set():
                        break
                    try:
                        (
                            renewed
                            if renewer.update_one(
                                {"_id": key, "k": -key}, {"$set": {"exp": FUTURE}}
                            ).matched_count
                            else absent
                        ).add(key)
                    except PyMongoError:
                        unknown.add(key)

            def run_fault():
                time.sleep(rng.random() * 0.8)
                node = cluster.wait_for_members(rng.choice(["shard0", "shard1", "config"]))[0]
                cluster.kill_node(node)
                cluster.start_node(node)

            threads = [threading.Thread(target=run_renewals), threading.Thread(target=run_fault)]
            for thread in threads:
                thread.start()
            time.sleep(rng.random() * 0.5)
            client.admin.command("shardCollection", collection.full_name, key={"k": 1})
            for _ in range(4):
                client.admin.command(
                    "moveRange",
                    collection.full_name,
                    min={"k": -rng.randrange(1, 4) * COUNT // 4},
                    toShard=f"shard{rng.randrange(2)}",
                )
            stop.set()
            threads[0].join()
            collection.rename("r")
            threads[1].join()
            time.sleep(max(0, now + 2.5 - time.time()))
            deadline = time.time() + 15
            while database.r.count_documents({"exp": {"$lt": FUTURE}}) and time.time() < deadline:
                time.sleep(0.1)
            for name in database.r.index_information():
                found = [document["_id"] for document in database.r.find({}, {"_id": 1}).hint(name)]
                if sorted(set(found) - unknown) != sorted(renewed) or len(found) != len(set(found)):
                    violations.append(
                        f"{database.name} {name}: {len(found)} found, {len(renewed)} renewed"
                    )
            events, deadline = collections.Counter(), time.time() + 15
            while time.time() < deadline:
                if event := stream.try_next():
                    events[event["documentKey"]["_id"]] += 1
                elif len(events) >= COUNT - len(found):
                    break
            if events != collections.Counter(set(range(COUNT)) - set(found)):
                violations.append(
                    f"{database.name}: {sum(events.values())} delete events for "
                    f"{COUNT - len(found)} documents"
                )
            counts.update(renewed=len(renewed), expired=COUNT - len(found))
            stream.close()
            client.drop_database(database.name)

        for name, options in (
            ("plain", {}),
            ("partial", {"partialFilterExpression": {"k": {"$gte": 0}}}),
            ("key", {}),
        ):
            client.admin.command(
                "shardCollection", f"b.{name}", key={"exp" if name == "key" else "k": 1}
            )
            if name == "key":
                client.b.command("collMod", name, index={"name": "exp_1", "expireAfterSeconds": 6})
            else:
                client.b[name].create_index("exp", expireAfterSeconds=6, **options)
            client.b[name].insert_many(
                {"k": key, "exp": datetime.datetime.now(datetime.UTC)} for key in range(100)
            )
        backup = os.path.join(cluster.root, "backup")
        run_waybill("backup", "--directory", cluster.directory, "--output", backup)
        client.drop_database("b")
        time.sleep(8)
        run_waybill("restore", "--directory", cluster.directory, "--input", backup)
        time.sleep(1)
        violations += [
            f"b.{name} lost restored documents"
            for name in ("plain", "partial", "key")
            if client.b[name].count_documents({}) != 100
        ]
        print(dict(counts))
    return violations[:4] or None


run_case(case)
