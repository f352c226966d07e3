"""This release finds and removes the geospatial and text index entries of release 0.3.0.

Until the upgrade is finalized, it adds none that release 0.3.0 could not remove.
"""

import math
import random

from harness import WAYBILL, Cluster, run_case
from pymongo.errors import OperationFailure
from saved_state import get_release_binary


def make_polygon(*vertices):
    return {"type": "Polygon", "coordinates": [[*vertices, vertices[0]]]}


# Release 0.3.0 takes the first to contain the pole, and accepts the second, whose edges overlap.
ODD_POLYGONS = [
    make_polygon([-170, 80], [-100, 80], [120, 80]),
    make_polygon([-100, 0], [-100, -90], [180, 0], [100, 0]),
]
SMALL_TRIANGLE = make_polygon([13.4, 52.5], [13.400001, 52.5000001], [13.4000005, 52.500001])
NOTES = [
    {"_id": 0, "title": "x" * 300 + "a"},
    {"_id": 1, "title": "x" * 300 + "b"},
    {"_id": 2, "title": "caja", "language": "spanish"},
    {"_id": 3, "title": "box"},
]
WORLD = {"shape": {"$geoWithin": {"$centerSphere": [[0, 0], math.pi]}}}


def generate_shapes():
    generator = random.Random(1)
    for _ in range(200):
        size = 10 ** generator.uniform(-3, 1.5)
        x, y = generator.uniform(-180, 180 - size), generator.uniform(-90, 90 - size)
        vertices = [[x, y], [x + size, y], [x + size / 2, y + size]]
        yield make_polygon(*vertices)
        yield {"type": "LineString", "coordinates": vertices}


def count_refusals(client):
    """Adds SMALL_TRIANGLE to an index by an insert, in a transaction, and by a build."""
    areas, plots = client.maps.areas, client.maps.plots

    def insert_in_transaction():
        with client.start_session() as session, session.start_transaction():
            areas.insert_one({"shape": SMALL_TRIANGLE}, session=session)

    plots.insert_one({"shape": SMALL_TRIANGLE})
    count = 0
    for operation in (
        lambda: areas.insert_one({"shape": SMALL_TRIANGLE}),
        insert_in_transaction,
        lambda: plots.create_index([("shape", "2dsphere")]),
    ):
        try:
            operation()
        except OperationFailure as error:
            assert error.code == 16755, error
            count += 1
    return count


def check_text_entries(notes):
    def list_ids(words):
        return sorted(note["_id"] for note in notes.find({"$text": {"$search": words}}))

    assert list_ids(NOTES[0]["title"]) == [0]
    assert list_ids("spanish box") == [2, 3]
    assert notes.delete_many({}).deleted_count == len(NOTES)
    assert list_ids(f"{NOTES[0]['title']} box caja") == []


def case():
    shapes = [*ODD_POLYGONS, *generate_shapes()]
    with Cluster(shard_count=1, router_count=1, binary=get_release_binary("ac39d7a7")) as cluster:
        areas = cluster.connect().maps.areas
        areas.create_index([("shape", "2dsphere")])
        areas.insert_many({"shape": shape} for shape in shapes)
        notes = areas.database.notes
        notes.create_index([("title", "text"), ("language", "text")])
        notes.insert_many(NOTES)
        cluster.run("stop")
        cluster.binary = WAYBILL
        cluster.run("start")
        client = cluster.connect()
        check_text_entries(client.maps.notes)
        areas = client.maps.areas
        assert areas.count_documents(WORLD, hint="shape_2dsphere") == len(shapes) - 1
        assert areas.update_many({}, {"$set": {"zone": 1}}).modified_count == len(shapes)
        assert areas.delete_many({}).deleted_count == len(shapes)
        # The scan would fail at an entry without a document.
        assert areas.count_documents({}, hint="shape_2dsphere") == 0
        assert count_refusals(client) == 3
        cluster.run("finalize-upgrade")
        assert count_refusals(client) == 0
        assert areas.count_documents(WORLD, hint="shape_2dsphere") == 2


run_case(case)
