"""Q1, Q17: $geoIntersects and $geoWithin give MongoDB's results.

Trigger: two large shapes, of which at least one spans more than 45 degrees of longitude.
The control divides every coordinate by 10.
"""

from recorded_answers import check_answers, count_geometry_matches, make_line, make_polygon


def make_cases(divisor):
    def scale_vertices(*vertices):
        return [[longitude / divisor, latitude / divisor] for longitude, latitude in vertices]

    def make_scaled_polygon(*vertices):
        return make_polygon(*scale_vertices(*vertices))

    return [
        (
            "a triangle that reaches 45 N is not within a rectangle that ends at 32 S",
            count_geometry_matches(
                make_scaled_polygon([-37, 45], [-105, 2], [-73, -51]),
                "$geoWithin",
                make_scaled_polygon([-85, -80], [-39, -80], [-39, -32], [-85, -32]),
            ),
            [0, 0],
        ),
        (
            "a triangle that reaches 82 N is not within a rectangle south of the equator",
            count_geometry_matches(
                make_scaled_polygon([108, 82], [-10, 52], [97, -5]),
                "$geoWithin",
                make_scaled_polygon([62, -21], [117, -21], [117, -1], [62, -1]),
            ),
            [0, 0],
        ),
        (
            "two polygons that are 1,100 km apart do not intersect",
            count_geometry_matches(
                make_scaled_polygon([38, 46], [-65, 90], [-102, 30], [-23, -29]),
                "$geoIntersects",
                make_scaled_polygon([9, -58], [78, -58], [78, -1], [9, -1]),
            ),
            [0, 0],
        ),
        (
            "a line from outside a polygon to its middle intersects it",
            count_geometry_matches(
                make_line(*scale_vertices([-55, -15], [0, 0])),
                "$geoIntersects",
                make_scaled_polygon(
                    [99, 51],
                    [34, 76],
                    [16, 75],
                    [-16, 31],
                    [-63, 5],
                    [7, -61],
                    [47, -46],
                    [107, -3],
                ),
            ),
            [1, 1],
        ),
    ]


check_answers(make_cases(1), make_cases(10))
