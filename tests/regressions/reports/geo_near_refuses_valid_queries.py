"""Q1, Q15, Q17: $geoNear gives MongoDB's results; only without `key` is it refused in a view or a
join.

Triggers: `near` is a variable of $lookup; the collection is a view; the point has no `type`; the
collection has a 2d and a 2dsphere index on different fields. The control has none of these.
"""

from recorded_answers import check_answers, make_point

HOME = make_point(10, 50)


def create_lockers(database):
    database.lockers.create_index([("location", "2dsphere")])
    database.lockers.insert_many(
        [
            {"_id": number, "location": make_point(10 + number, 50), "grid": [-number, 0]}
            for number in (2, 1, 3)
        ]
    )


def make_near_stage(near, **options):
    return {"$geoNear": {"near": near, "distanceField": "distance", **options}}


def find_in_lookup(near):
    def list_ids(database):
        create_lockers(database)
        database.customers.insert_one({"home": HOME})
        pipeline = [make_near_stage(near, key="location"), {"$limit": 2}]
        lookup = {
            "from": "lockers",
            "let": {"home": "$home"},
            "pipeline": pipeline,
            "as": "nearest",
        }
        return [
            locker["_id"]
            for locker in database.customers.aggregate([{"$lookup": lookup}]).next()["nearest"]
        ]

    return list_ids


def find_nearest(collection_name, near, has_2d_index=False, **options):
    def list_ids(database):
        create_lockers(database)
        database.create_collection("all_lockers", viewOn="lockers", pipeline=[])
        if has_2d_index:
            database.lockers.create_index([("grid", "2d")])
        return [
            locker["_id"]
            for locker in database[collection_name].aggregate([make_near_stage(near, **options)])
        ]

    return list_ids


check_answers(
    [
        ("near is a variable of $lookup", find_in_lookup("$$home"), [1, 2]),
        (
            "a view with an empty pipeline, with key",
            find_nearest("all_lockers", HOME, key="location"),
            [1, 2, 3],
        ),
        ("a point without type", find_nearest("lockers", {"coordinates": [10, 50]}), [1, 2, 3]),
        (
            "the type 'point'",
            find_nearest("lockers", {"type": "point", "coordinates": [10, 50]}),
            [1, 2, 3],
        ),
        (
            "a 2d and a 2dsphere index, without key",
            find_nearest("lockers", [-9, 0], has_2d_index=True),
            [3, 2, 1],
        ),
    ],
    [
        ("near is a constant in $lookup", find_in_lookup(HOME), [1, 2]),
        ("a collection, with key", find_nearest("lockers", HOME, key="location"), [1, 2, 3]),
        (
            "two indexes, with key",
            find_nearest("lockers", [-9, 0], has_2d_index=True, key="grid"),
            [3, 2, 1],
        ),
    ],
)
