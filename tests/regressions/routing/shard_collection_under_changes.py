"""shardCollection must keep every write that is acknowledged while it copies the documents.

Writers insert, delete, increment, change the future shard key and exchange values of an array
index, each on its own documents. With --kill the shard's primary is killed twice during the copy.

Expected: no write fails, and the documents and every index equal the writers' models.
Usage: [DOCUMENT_COUNT] [--kill]
"""

import multiprocessing
import random
import sys
import threading
import time

from harness import Cluster, run_case, run_waybill
from pymongo import MongoClient
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = int(next((value for value in sys.argv[1:] if value.isdigit()), 60_000))
WRITER_COUNT = 6
IMMUTABLE_FIELD = 66


def make_document(identifier, key):
    return {"_id": identifier, "k": key, "n": 0, "tags": [identifier % 7, 7 + key % 5]}


def write_once(collection, model, generator, identifier):
    document, choice = model.get(identifier), generator.random()
    key = generator.randrange(DOCUMENT_COUNT)
    if document is None:
        model[identifier] = make_document(identifier, key)
        collection.insert_one(model[identifier])
        return
    selector = {"_id": identifier, "k": document["k"]}
    if choice < 0.3:
        assert collection.delete_one(selector).deleted_count == 1
        del model[identifier]
        return
    if choice < 0.6:
        fields = {"k": key}
    else:
        # The largest values are logged in fragments.
        size = 300_000 if choice > 0.998 else 10
        fields = {"tags": [key % 7, 7 + key % 3], "text": "x" * size}
    try:
        assert collection.update_one(selector, {"$set": fields, "$inc": {"n": 1}}).matched_count
    except OperationFailure as error:
        if error.code != IMMUTABLE_FIELD:
            raise
        return
    document.update(fields, n=document["n"] + 1)


def run_writer(port, writer_index, is_stopped, results):
    collection = MongoClient("127.0.0.1", port).test.shipments
    identifiers = range(writer_index, DOCUMENT_COUNT, WRITER_COUNT)
    model = {identifier: make_document(identifier, identifier) for identifier in identifiers}
    generator = random.Random(writer_index)
    frequent = generator.sample(identifiers, 50)
    durations, failure = [], None
    try:
        while not is_stopped.is_set():
            start_time = time.monotonic()
            candidates = frequent if generator.random() < 0.5 else identifiers
            write_once(collection, model, generator, generator.choice(candidates))
            durations.append(time.monotonic() - start_time)
    except Exception as error:
        failure = f"a write failed: {error!r}"
    results.put((model, durations, failure))


def kill_primaries(cluster):
    for _ in range(2):
        time.sleep(0.7)
        primary = cluster.wait_for_members("shard0")[0]
        cluster.kill_node(primary)
        cluster.start_node(primary)


def case():
    with Cluster(1, 1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        collection = client.test.shipments
        collection.create_index("tags")
        collection.insert_many(make_document(index, index) for index in range(DOCUMENT_COUNT))
        is_stopped, results = multiprocessing.Event(), multiprocessing.Queue()
        for index in range(WRITER_COUNT):
            arguments = (cluster.base_port, index, is_stopped, results)
            multiprocessing.Process(target=run_writer, args=arguments, daemon=True).start()
        time.sleep(0.5)
        killer = threading.Thread(target=kill_primaries, args=(cluster,))
        if "--kill" in sys.argv:
            killer.start()
        start_time = time.monotonic()
        client.admin.command("shardCollection", "test.shipments", key={"k": 1})
        print(f"shardCollection took {time.monotonic() - start_time:.1f} s")
        if "--kill" in sys.argv:
            killer.join()
        is_stopped.set()
        expected = {}
        for _ in range(WRITER_COUNT):
            model, durations, failure = results.get()
            if failure:
                return failure
            print(f"{len(durations)} writes, the slowest took {max(durations):.3f} s")
            expected.update(model)
        for hint in ({"$natural": 1}, {"k": 1}, {"_id": 1}):
            found = list(collection.find(hint=hint))
            if len(found) != len(expected) or any(expected.get(d["_id"]) != d for d in found):
                return f"the {len(found)} documents by {hint} differ from the {len(expected)} saved"
        for tag in range(12):
            found = sorted(d["_id"] for d in collection.find({"tags": tag}, {"_id": 1}))
            if found != sorted(key for key, saved in expected.items() if tag in saved["tags"]):
                return f"the index entries of tag {tag} differ from the documents"
        run_waybill("compare-members", *cluster.target_arguments)
    return None


run_case(case)
