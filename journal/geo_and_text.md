# Geospatial and text search

## The geometry library

| Option | Assessment |
|---|---|
| S2, which MongoDB uses | Debian has it only as a shared library, which needs shared Abseil and libstdc++ beside the static copies in the binary. Not built. |
| Boost.Geometry's spherical algorithms | Release 0.3.0. Wrong for edges below 20 cm, for a vertex within a centimeter of an edge, and for wide shapes, even after rotating them to the equator. Its validation takes quadratic time, and `covered_by` quadratic memory. |
| Boost's planar algorithms after a gnomonic projection | The projection rounds, and holds less than a hemisphere. Not built. |
| **Our own relations on one exact predicate** | Chosen. Every decision is the sign of a determinant, in doubles if their error allows and else in Boost.Multiprecision's integers. |

- A point is (cos x, sin x, tan y) and no unit vector. The points of a meridian then stay exactly on one great circle, so a point on the side of a rectangle is inside without a tolerance.
- Degenerate contacts are decided by the corner at which they occur, not perturbed as in S2, because a polygon includes its boundary.
- Validation is a sweep around a point that is drawn from a hash of the vertices, so that no input is degenerate for it. A star of 32,000 vertices takes 40 ms. A tree of boxes would be quadratic for that star.
- Relations do use such a tree, and charge each visit. That star within itself exceeds the limit of comparisons; a circle of as many vertices takes 15 ms.
- The stored cells still come from Boost's envelopes and its test for an enclosed pole. With the exact test, 334 of 1.5 million random shapes got other cells, so their entries could no longer have been removed.

| Check | Result |
|---|---|
| The same code with planar directions, against Boost's planar algorithms on small integer grids: 6 million polygons, 1.2 million pairs | Differed in 7 polygons with nested holes that touch, and for lines in a hole that end where it touches the first ring. Boost was wrong in each one that was read. |
| 1.5 million shapes from 0.1 mm to beyond a hemisphere, also at the poles and the 180th meridian | The cells of 0.3.0 for each one that it accepts. No sampled point of a shape was outside its cells. |
| MongoDB 7.0.34, 96 seeds of 140 shapes at eight scales | No difference. The first version of the test found that MongoDB lets a line leave a polygon by 0.6 mm. |

## Derived keys

A geospatial or text field of an index has values that are derived from the document: cells or terms. Everything after that is an ordinary multikey index, so builds, moves, restores,
transactions and the exactly-once scan needed no change. The planner asks one function for the bounds of a derived field, and always evaluates the predicate on the document.

Cells are a quadtree over longitude and latitude, and not over a cube's faces. They are narrow near the poles, which costs a few more ranges there. A point's cell needs no trigonometry, and one scheme
serves `2d` too. Lines and polygons get cells only at every third level, because a query must seek its ancestors at each level that can hold one.

## The nearest documents

| Option | Assessment |
|---|---|
| Consecutive rings, each a scan | A courier who moves from one ring to the next is returned twice or not at all. Not built. |
| A best-first search on each shard | Its frontier is state that the router would have to carry across failovers and moves. Not built. |
| **Repeat the whole scan with a larger radius until it has the limit** | Chosen. The answer is that of one ordinary scan. The areas grow geometrically, so the discarded scans cost a fraction of the last. |

## Where `$text` gets its index

The predicate depends on the index's fields, weights and language. The router reads them from the config service and adds them to the command's variables, so that a filter stays a pure function on every node.
Reading them on the shard would save that request, but the router evaluates stages too.

Documents have no metadata, and adding it would touch every stage. So a rewrite of the pipeline keeps the score in a hidden field, and hides that from `$$ROOT`.

## `$nearSphere` on a `2d` index

A random comparison with MongoDB 7.0 once differed in 42 of 3,136 operations near the 180th meridian. A second one compared both servers with a haversine distance over all documents,
in 7 areas with 300 queries each. Waybill agreed in all 2,100 on a `2d` index and all 2,100 on a `2dsphere` index, and so did MongoDB on `2dsphere`. On `2d`, MongoDB differed in 318, all in the four areas that the meridian crosses.
With points at longitudes -179.9 and 179, its `$nearSphere` from 179.9 returns only the farther one, even without a limit, while its `$centerSphere` without an index finds the nearer. Waybill was left unchanged.

## Two wrong answers that the generator could not produce

- **A vertex at a pole.** Shapes were rotated only if their longitudes differed by 45 degrees, and no generated vertex had the latitude 90. For a narrower triangle or a line that ends at a pole,
  Boost matched points of every longitude: 645 of about 1,200 such queries differed from MongoDB. A pole now causes the rotation, and none of 1,600 differs. Two longitudes of a pole in a ring were refused, and are now one vertex.
- **A `$polygon` whose edges cross.** Boost counts windings and MongoDB crossings, so the center of a star was inside. The generator made only triangles, and now makes up to six corners.
