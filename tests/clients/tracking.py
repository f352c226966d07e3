"""A tracking application on PyMongo. Usage: tracking.py URI main_job|reports"""

import sys
from collections.abc import Callable
from typing import Any

from pymongo import MongoClient, ReadPreference, ReturnDocument, UpdateOne
from pymongo.collection import Collection
from pymongo.errors import DuplicateKeyError
from pymongo.read_concern import ReadConcern

Document = dict[str, Any]
SHIPMENT_COUNT = 300


def assert_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"actual={actual!r}, expected={expected!r}")


def format_key(number: int) -> str:
    return f"RV{number:06}"


def make_shipment(number: int) -> Document:
    return {"_id": format_key(number), "customer": number % 10, "scan_count": 0, "events": []}


def make_scan(depot: str) -> Document:
    return {
        "$inc": {"scan_count": 1},
        "$push": {"events": {"$each": [{"depot": depot}], "$slice": -2}},
    }


def move_upper_range(shipments: Collection[Document], shard_index: int) -> None:
    admin = shipments.database.client.admin
    shard = admin.command("listShards")["shards"][shard_index]["_id"]
    admin.command("moveChunk", shipments.full_name, find={"_id": format_key(200)}, to=shard)


def create_shipments(client: MongoClient[Document], name: str) -> Collection[Document]:
    shipments = client.python[name]
    client.admin.command("enableSharding", "python")
    client.admin.command("shardCollection", shipments.full_name, key={"_id": 1})
    shipments.insert_many(make_shipment(number) for number in range(SHIPMENT_COUNT))
    client.admin.command("split", shipments.full_name, middle={"_id": format_key(150)})
    move_upper_range(shipments, 0)
    return shipments


def run_main_job(shipments: Collection[Document]) -> None:
    key = {"_id": format_key(200)}
    assert_equal(shipments.find_one(key), make_shipment(200))
    assert_equal(shipments.find_one({"_id": "unknown"}), None)
    assert_equal(shipments.update_one(key, make_scan("Graz")).modified_count, 1)
    move_upper_range(shipments, 1)
    batch = [UpdateOne({"_id": format_key(number)}, make_scan("Linz")) for number in (100, 200)]
    assert_equal(shipments.bulk_write(batch, ordered=False).modified_count, 2)
    assert_equal(
        shipments.find_one_and_update(
            key,
            make_scan("Wien"),
            projection={"_id": 0, "scan_count": 1, "events": 1},
            return_document=ReturnDocument.AFTER,
        ),
        {"scan_count": 3, "events": [{"depot": "Linz"}, {"depot": "Wien"}]},
    )

    followers = shipments.with_options(
        read_preference=ReadPreference.SECONDARY_PREFERRED, read_concern=ReadConcern("majority")
    )
    with shipments.database.client.start_session(causal_consistency=True) as session:
        shipments.insert_one(make_shipment(900), session=session)
        shipment = followers.find_one({"_id": format_key(900)}, session=session)
        assert_equal(shipment, make_shipment(900))
    try:
        shipments.insert_one(make_shipment(900))
    except DuplicateKeyError as error:
        assert_equal(error.code, 11000)
    else:
        raise AssertionError("a duplicate key was accepted")
    assert_equal(shipments.delete_one({"_id": format_key(900)}).deleted_count, 1)

    cursor = shipments.find({"_id": {"$gte": format_key(100)}}, batch_size=16).sort("_id")
    expected_keys = [format_key(number) for number in range(100, SHIPMENT_COUNT)]
    assert_equal([shipment["_id"] for shipment in cursor], expected_keys)
    assert_equal(len(list(shipments.find({"_id": {"$in": expected_keys[::10]}}))), 20)


def run_reports(shipments: Collection[Document]) -> None:
    shipments.create_index("customer")
    assert_equal(sorted(shipments.index_information()), ["_id_", "customer_1"])
    assert_equal(shipments.update_many({"customer": 3}, make_scan("Graz")).modified_count, 30)
    move_upper_range(shipments, 1)
    assert_equal(shipments.count_documents({"events.depot": "Graz"}), 30)
    assert_equal(sorted(shipments.distinct("customer")), list(range(10)))
    pipeline: list[Document] = [
        {"$unwind": "$events"},
        {"$group": {"_id": "$events.depot", "count": {"$sum": 1}}},
    ]
    assert_equal(list(shipments.aggregate(pipeline)), [{"_id": "Graz", "count": 30}])
    assert_equal(shipments.delete_many({"customer": {"$lt": 5}}).deleted_count, 150)
    assert_equal(shipments.count_documents({}), 150)


def main() -> None:
    uri, job_name = sys.argv[1:]
    jobs: dict[str, Callable[[Collection[Document]], None]] = {
        "main_job": run_main_job,
        "reports": run_reports,
    }
    with MongoClient[Document](uri) as client:
        client.admin.command("balancerStop")
        jobs[job_name](create_shipments(client, job_name))
    print(f"{job_name} passed")


if __name__ == "__main__":
    main()
