"""Q1, Q17: $geoIntersects and $geoWithin give MongoDB's results.

Trigger: a vertex of one shape is 3 to 14 mm from an edge of the other. The answer for
the whole shape is then wrong, although its other vertices are meters from that edge.
The control moves that vertex or that edge by at least a few decimeters.
"""

from recorded_answers import check_answers, count_geometry_matches, make_line, make_polygon

# About 750 m by 1,200 m, around CENTER.
DISTRICT = make_polygon([13.394, 52.497], [13.405, 52.495], [13.403, 52.506], [13.396, 52.504])
CENTER = [13.4, 52.5]
# About 20 m by 36 m, and 7 m by 12 m.
PARCEL = make_polygon(
    [13.39982, 52.49991], [13.40015, 52.49985], [13.40009, 52.50018], [13.39988, 52.50012]
)
YARD = make_polygon(
    [13.39994, 52.49997], [13.40005, 52.49995], [13.40003, 52.50006], [13.39996, 52.50004]
)


def make_cases(shift):
    """`shift`, in degrees, moves one vertex of each line or triangle."""
    return [
        (
            "a line from the boundary of a polygon to its center intersects it",
            count_geometry_matches(
                make_line([13.4003174, 52.4958514 + shift], CENTER), "$geoIntersects", DISTRICT
            ),
            [1, 1],
        ),
        (
            "the same with the polygon as the stored shape",
            count_geometry_matches(
                DISTRICT, "$geoIntersects", make_line([13.3977644, 52.4963156 + shift], CENTER)
            ),
            [1, 1],
        ),
        (
            "a triangle of 90 m is not within a polygon of 36 m",
            count_geometry_matches(
                make_polygon(
                    [13.400061, 52.499959 + shift], [13.400683, 52.500526], [13.400171, 52.500794]
                ),
                "$geoWithin",
                PARCEL,
            ),
            [0, 0],
        ),
        (
            "a line of 30 m is not within a polygon of 12 m",
            count_geometry_matches(
                make_line([13.400026, 52.50002], [13.400117 + 10 * shift, 52.499754]),
                "$geoWithin",
                YARD,
            ),
            [0, 0],
        ),
    ]


check_answers(make_cases(0), make_cases(0.00002))
