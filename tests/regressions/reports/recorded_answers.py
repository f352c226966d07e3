"""Compares Waybill's answers with those recorded from MongoDB 7.0.34.

A case is a tuple of a description, a function of an empty database, and the expected value.
A failed command yields the string "error CODE".
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

CASE_INSENSITIVE = {"locale": "en", "strength": 2}
TEXT_SCORE = {"$meta": "textScore"}


def make_point(longitude, latitude):
    return {"type": "Point", "coordinates": [longitude, latitude]}


def make_line(*vertices):
    return {"type": "LineString", "coordinates": list(vertices)}


def make_polygon(*vertices):
    return {"type": "Polygon", "coordinates": [[*vertices, vertices[0]]]}


def make_rectangle(west, south, east, north):
    return make_polygon([west, south], [east, south], [east, north], [west, north])


def count_geometry_matches(stored_geometry, operator, query_geometry):
    """Returns a case function that counts the matches without and with a 2dsphere index."""

    def count_matches(database):
        database.shapes.insert_one({"shape": stored_geometry})
        query = {"shape": {operator: {"$geometry": query_geometry}}}
        unindexed_count = database.shapes.count_documents(query)
        database.shapes.create_index([("shape", "2dsphere")])
        return [unindexed_count, database.shapes.count_documents(query)]

    return count_matches


def list_differences(client, cases):
    differences = []
    for index, (description, get_answer, expected) in enumerate(cases):
        try:
            actual = get_answer(client[f"case_{index}"])
        except OperationFailure as error:
            actual = f"error {error.code}"
        if actual != expected:
            differences.append(f"{description}: expected {expected}, got {actual}")
    return differences


def check_answers(cases, control_cases):
    selected_cases = control_cases if IS_CONTROL else cases

    def compare_answers():
        with Cluster(shard_count=2, router_count=1) as cluster:
            differences = list_differences(cluster.connect(), selected_cases)
        if not differences:
            return None
        return "\n  ".join(
            [f"{len(differences)} of {len(selected_cases)} answers differ", *differences]
        )

    run_case(compare_answers)
