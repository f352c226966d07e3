# Geospatial relations were wrong, and valid polygons were refused

Found by testers of reports and of libraries (models), against MongoDB. A line from a polygon's edge to its center did not intersect it, polygons 1,100 km apart did, and a region with edges below 20 cm
contained polygons that were half outside. A square of 10 cm and a polar cap closed along the 180th meridian failed with 16755, and without an index never matched.

## Cause

Boost.Geometry's spherical strategies compare rounded angles with fixed tolerances, so their tests of a vertex and of a crossing disagree.

## Fix

Exact predicates; [the design](../geo_and_text.md#the-geometry-library) has the options and the measurements. The stored cells are unchanged.

Release 0.3.0 had also indexed some invalid polygons. Only new entries are validated, so their documents can still be moved, restored, updated and deleted; they match no query. A ring that passes a pole twice is among them.
Until the upgrade is finalized, an index refuses the polygons that release 0.3.0 refuses, since that would leave their entries behind. That check keeps its quadratic time.

## Test

`tests/regressions/reports/geo_relation_wrong_for_*.py` and `valid_polygons_are_refused.py`, `libraries/geo_short_edges_give_wrong_matches.py`, `upgrade/derived_index_entries.py`,
`src/query/geo/sphere_test.cc`, and the scales in `tests/differential/geo.test.js`.
