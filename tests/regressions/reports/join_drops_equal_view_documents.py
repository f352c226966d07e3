"""Q1, Q15, Q16: a join of a view gives MongoDB's results.

Trigger: the view returns documents with equal bytes ($lookup with several local values), or
documents without _id ($graphLookup). In the control every document of the view has its own _id.
"""

from recorded_answers import check_answers


def sum_charges(view_pipeline):
    def get_total(database):
        database.charges.insert_many(
            [
                {"_id": 1, "parcel": "a", "fee": 4},
                {"_id": 2, "parcel": "a", "fee": 4},
                {"_id": 3, "parcel": "b", "fee": 7},
            ]
        )
        database.create_collection("fees", viewOn="charges", pipeline=view_pipeline)
        database.orders.insert_one({"parcels": ["a", "b"]})
        lookup = {"from": "fees", "localField": "parcels", "foreignField": "parcel", "as": "fees"}
        pipeline = [{"$lookup": lookup}, {"$project": {"total": {"$sum": "$fees.fee"}}}]
        return database.orders.aggregate(pipeline).next()["total"]

    return get_total


def count_reachable_depots(view_pipeline):
    def get_count(database):
        database.links.insert_many([{"depot": number, "next": number + 1} for number in range(4)])
        database.create_collection("routes", viewOn="links", pipeline=view_pipeline)
        database.orders.insert_one({"depot": 0})
        search = {
            "from": "routes",
            "startWith": "$depot",
            "connectFromField": "next",
            "connectToField": "depot",
            "as": "path",
        }
        return len(database.orders.aggregate([{"$graphLookup": search}]).next()["path"])

    return get_count


check_answers(
    [
        ("$lookup of a view without _id", sum_charges([{"$unset": "_id"}]), 15),
        ("$lookup of a view that repeats documents", sum_charges([{"$unionWith": "charges"}]), 30),
        (
            "$graphLookup of a view without _id",
            count_reachable_depots([{"$unset": "_id"}]),
            "error 40271",
        ),
    ],
    [
        ("$lookup of a view with _id", sum_charges([{"$unset": "note"}]), 15),
        ("$graphLookup of a view with _id", count_reachable_depots([{"$unset": "note"}]), 4),
    ],
)
