# Geospatial and text search

## The geometry library

| Option | Assessment |
|---|---|
| S2, which MongoDB uses | Debian has it only as a shared library, which needs shared Abseil and libstdc++ beside the static copies in the binary. Not built. |
| Our own predicates on unit vectors | Containment of polygons with holes is where such code goes wrong. Not built. |
| **Boost.Geometry's spherical algorithms** | Chosen. Boost's headers were a dependency already. It has no cells, so the index has its own. |

Boost was trusted too far at first. Against MongoDB, 4,000 regions away from the poles all agreed, but about 1.5% of 2,000 around a pole did not, even for a point in a polygon.
A shape that spans more than 45 degrees of longitude is now rotated to the equator first, together with the shape that it is compared with. Since then all 6,000 agree.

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
