"""Q1, Q17: a 2dsphere index accepts the polygons that MongoDB accepts, except those without an area
or with an edge from pole to pole.

Triggers: a polygon around a pole that is closed along the 180th meridian, as GeoJSON draws
Antarctica; a square of 10 cm; two consecutive vertices that differ by a rounding error.
The control omits the seam, enlarges the square and repeats the vertex exactly.
"""

from recorded_answers import check_answers, make_point, make_polygon, make_rectangle

COAST = [[180, -70], [90, -70], [0, -70], [-90, -70]]
CAP_WITH_SEAM = make_polygon([-180, -90], [180, -90], *COAST, [-180, -70])


def index_polygon(polygon):
    def count_documents(database):
        database.areas.insert_one({"shape": polygon})
        database.areas.create_index([("shape", "2dsphere")])
        return database.areas.count_documents({})

    return count_documents


def count_unindexed_matches(polygon):
    def count_documents(database):
        database.areas.insert_one({"shape": polygon})
        return database.areas.count_documents(
            {"shape": {"$geoIntersects": {"$geometry": make_point(45, -80)}}}
        )

    return count_documents


def make_repeated_vertex(offset):
    return make_polygon([13, 52], [14, 52], [14 + offset, 52 + offset], [14, 53], [13, 53])


check_answers(
    [
        ("a polar cap with a seam", index_polygon(CAP_WITH_SEAM), 1),
        ("a point in that cap, without an index", count_unindexed_matches(CAP_WITH_SEAM), 1),
        (
            "a square of 1e-6 degrees",
            index_polygon(make_rectangle(13.4, 52.5, 13.400001, 52.500001)),
            1,
        ),
        ("vertices 1e-14 degrees apart", index_polygon(make_repeated_vertex(1e-14)), 1),
    ],
    [
        ("a polar cap without a seam", index_polygon(make_polygon(*COAST)), 1),
        ("a point in that cap, without an index", count_unindexed_matches(make_polygon(*COAST)), 1),
        (
            "a square of 1e-4 degrees",
            index_polygon(make_rectangle(13.4, 52.5, 13.4001, 52.5001)),
            1,
        ),
        ("equal vertices", index_polygon(make_repeated_vertex(0)), 1),
    ],
)
