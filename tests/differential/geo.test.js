// Generated geometries and geospatial queries against MongoDB, which reads no index for them.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { inspect } from 'node:util';
import { startCluster } from '../harness/cluster.js';
import { createShardedCollection } from '../harness/sharding.js';
import { Random } from './random.js';
import { startReference } from './reference.js';

const seedCount = Number(process.env.WAYBILL_GEO_SEEDS ?? 12);
// A city, a continent, the 180th meridian, and both poles.
const areas = [
  { center: [13.4, 52.5], degrees: 0.05 },
  { center: [-60, -10], degrees: 35 },
  { center: [180, 20], degrees: 5 },
  { center: [0, 88], degrees: 5 },
  { center: [100, -85], degrees: 25 },
  { center: [0, 0], degrees: 1 },
];
const path = 'stops.place';
let cluster, client, reference;

before(async () => {
  cluster = await startCluster({ shards: 2, routers: 1, settings: { cache_bytes: '64MiB' } });
  client = await cluster.connect();
  reference = await startReference();
  await reference.client.connect();
});
after(() => Promise.all([cluster.destroy(), reference.stop()]));

const toRadians = (degrees) => (degrees * Math.PI) / 180;

/** Returns the point at `degrees` from `origin`, on the great circle with `bearing`. */
function movePoint([longitude, latitude], bearing, degrees) {
  const [from, distance] = [latitude, degrees].map(toRadians);
  const { sin, cos } = Math;
  const x = cos(from) * cos(distance) - sin(from) * sin(distance) * cos(bearing);
  const y = sin(distance) * sin(bearing);
  const z = sin(from) * cos(distance) + cos(from) * sin(distance) * cos(bearing);
  const [to, turn] = [Math.atan2(z, Math.hypot(x, y)), Math.atan2(y, x)];
  return [((longitude + (turn * 180) / Math.PI + 540) % 360) - 180, (to * 180) / Math.PI];
}

class Shapes {
  constructor(seed) {
    this.random = new Random(seed);
    Object.assign(this, areas[seed % areas.length]);
  }

  drawFraction = () => this.random.drawInteger(1_000_000) / 1_000_000;
  generatePosition = () =>
    movePoint(this.center, this.drawFraction() * 2 * Math.PI, this.drawFraction() * this.degrees);
  generateLine = () => this.random.repeat(2, 4, this.generatePosition);
  generatePoint = () => ({ type: 'Point', coordinates: this.generatePosition() });

  /** A star of either orientation, sometimes with a hole. */
  generateRings = () => {
    const center = this.generatePosition();
    const size = this.degrees * (0.05 + this.drawFraction());
    const generateRing = (degrees) => {
      const count = 5 + this.random.drawInteger(4);
      const ring = Array.from({ length: count }, (_, index) =>
        movePoint(
          center,
          (2 * Math.PI * (index + this.drawFraction() / 3)) / count,
          degrees * (0.5 + this.drawFraction() / 2),
        ),
      );
      ring.push(ring[0]);
      return this.random.drawChance(50) ? ring : ring.reverse();
    };
    return [generateRing(size), ...this.random.repeat(0, 1, () => generateRing(size / 4))];
  };

  generateArea = () =>
    this.random.callOne(
      () => ({ type: 'Polygon', coordinates: this.generateRings() }),
      () => ({ type: 'MultiPolygon', coordinates: [this.generateRings()] }),
    );

  generateGeometry = () =>
    this.random.callOne(
      this.generatePoint,
      this.generateArea,
      () => ({ type: 'LineString', coordinates: this.generateLine() }),
      () => ({ type: 'MultiPoint', coordinates: this.generateLine() }),
      () => ({
        type: 'GeometryCollection',
        geometries: [
          this.generatePoint(),
          { type: 'MultiLineString', coordinates: [this.generateLine()] },
        ],
      }),
    );

  generateLocation = () =>
    this.random.callOne(
      this.generatePosition,
      this.generatePoint,
      this.generateGeometry,
      () => undefined,
    );

  generateRegion = () =>
    this.random.callOne(
      () => ({ $geoWithin: { $geometry: this.generateArea() } }),
      () => ({ $geoIntersects: { $geometry: this.generateGeometry() } }),
      () => ({
        $geoWithin: {
          $centerSphere: [
            this.generatePosition(),
            toRadians(this.degrees * 3 * this.drawFraction()),
          ],
        },
      }),
      () => ({ $geoWithin: { $box: [this.generatePosition(), this.generatePosition()] } }),
      () => ({
        $geoWithin: { $center: [this.generatePosition(), this.degrees * this.drawFraction()] },
      }),
      () => ({ $geoWithin: { $polygon: this.random.repeat(3, 6, this.generatePosition) } }),
    );
}

const getCollections = (name) =>
  [client, reference.client].map((server) => server.db('geo').collection(name));

/** Runs `operation` on both collections, and compares the results or the error codes. */
async function compareResults(collections, description, operation) {
  const [actual, expected] = await Promise.all(
    collections.map((collection, index) =>
      operation(collection, index === 1).catch((error) => error.code ?? error),
    ),
  );
  assert.deepEqual(
    actual,
    expected,
    inspect({ description, actual, expected }, { depth: 9, compact: true, breakLength: Infinity }),
  );
  return expected;
}

async function checkRegions(collections, shapes) {
  let matchCount = 0;
  for (let step = 0; step < 40; step++) {
    const filter = { [path]: shapes.generateRegion(), ...shapes.random.maybe(40, { kind: 1 }) };
    const listIds = (collection, hint) =>
      collection
        .find(filter, { hint, sort: { _id: 1 } })
        .map(({ _id }) => _id)
        .toArray();
    for (const hint of [undefined, { $natural: 1 }]) {
      const ids = await compareResults(collections, filter, (collection, isReference) =>
        listIds(collection, isReference ? { $natural: 1 } : hint),
      );
      matchCount += ids.length;
    }
  }
  assert.ok(matchCount > 100);
}

async function checkDistances(collections, shapes) {
  for (let step = 0; step < 10; step++) {
    const meters = shapes.degrees * 111_000;
    const $geoNear = {
      near: shapes.generatePoint(),
      distanceField: 'distance',
      query: shapes.random.maybe(50, { kind: 1 }),
      ...shapes.random.maybe(30, { maxDistance: meters * shapes.drawFraction() }),
      // The polygons around the point would tie.
      minDistance: 0.001 + shapes.random.choose([0, meters / 5]),
    };
    const limit = shapes.random.choose([1, 5, 1000]);
    const pipeline = [{ $geoNear }, { $limit: limit }];
    await compareResults(collections, pipeline, (collection) =>
      collection
        .aggregate(pipeline)
        .map(({ _id, distance }) => [_id, Math.fround(distance).toPrecision(5)])
        .toArray(),
    );
    const filter = { [path]: { $near: { $geometry: $geoNear.near, $minDistance: 0.001 } } };
    await compareResults(collections, filter, (collection) =>
      collection
        .find(filter, { limit })
        .map(({ _id }) => _id)
        .toArray(),
    );
  }
}

test('regions and distances select the same documents, with and without an index', async () => {
  for (let seed = 0; seed < seedCount; seed++) {
    const shapes = new Shapes(seed);
    const collections = getCollections(`seed${seed}`);
    if (seed % 2 === 0)
      await createShardedCollection(client, collections[0].namespace, { _id: 'hashed' });
    const documents = Array.from({ length: 100 }, (_, _id) => ({
      _id,
      kind: _id % 2,
      stops: shapes.random.repeat(1, 2, () => ({ place: shapes.generateLocation() })),
    }));
    const key = seed % 4 < 2 ? { [path]: '2dsphere' } : { [path]: '2dsphere', kind: 1 };
    for (const collection of collections) {
      await collection.insertMany(documents.slice(0, 50), { ignoreUndefined: true });
      await collection.createIndex(key);
      await collection.insertMany(documents.slice(50), { ignoreUndefined: true });
    }
    await checkRegions(collections, shapes);
    await checkDistances(collections, shapes);
  }
});

/** Returns the point at `fraction` of an edge, moved sideways by `offset` times its length. */
function findPointNearEdge(start, end, fraction, offset) {
  const [from, to] = [start, end].map((position) => {
    const [x, y] = position.map(toRadians);
    return [Math.cos(y) * Math.cos(x), Math.cos(y) * Math.sin(x), Math.sin(y)];
  });
  const [x, y, z] = from.map((value, axis) => {
    const [next, last] = [(axis + 1) % 3, (axis + 2) % 3];
    const normal = from[next] * to[last] - from[last] * to[next];
    return value + fraction * (to[axis] - value) + offset * normal;
  });
  return [Math.atan2(y, x), Math.atan2(z, Math.hypot(x, y))].map(
    (angle) => (angle * 180) / Math.PI,
  );
}

// Without points, for which MongoDB has a tolerance of about a centimeter.
test('lines and polygons are related alike from millimeters to hemispheres', async () => {
  const sizes = [1e-7, 1e-6, 1e-5, 1e-3, 0.1, 10, 60, 85];
  for (let seed = 0; seed < seedCount; seed++) {
    const shapes = new Shapes(seed + Math.floor(seed / sizes.length));
    shapes.degrees = sizes[seed % sizes.length];
    const { random } = shapes;
    const polygons = Array.from({ length: 40 }, shapes.generateRings);
    const generateNearVertex = () => {
      const ring = random.choose(random.choose(polygons));
      const index = random.drawInteger(ring.length - 1);
      // At least a few hundred times the rounding error.
      const offset = Math.max(10 ** -random.drawInteger(9), 1e-10 / shapes.degrees);
      const fraction = 0.1 + 0.8 * shapes.drawFraction();
      return findPointNearEdge(
        ring[index],
        ring[index + 1],
        fraction,
        random.choose([offset, -offset]),
      );
    };
    const generateVertex = () => random.callOne(generateNearVertex, shapes.generatePosition);
    const generateRing = () => {
      const ring = random.repeat(3, 4, generateVertex);
      return [...ring, ring[0]];
    };
    const geometries = [...polygons, ...Array.from({ length: 40 }, () => [generateRing()])].map(
      (coordinates) => ({ type: 'Polygon', coordinates }),
    );
    // MongoDB lets a line leave a polygon by 0.6 mm, so $geoWithin omits the close lines.
    const lines = Array.from({ length: 20 }, shapes.generateLine);
    const withinCount = geometries.length + (shapes.degrees >= 1e-3 ? lines.length : 0);
    lines.push(...Array.from({ length: 40 }, () => random.repeat(2, 3, generateVertex)));
    geometries.push(...lines.map((coordinates) => ({ type: 'LineString', coordinates })));

    const collections = getCollections(`scale${seed}`);
    await compareResults(collections, { seed }, async (collection) => {
      await collection.createIndex({ place: '2dsphere' });
      const documents = geometries.map((place, _id) => ({ _id, place }));
      await collection
        .insertMany(documents, { ordered: false })
        .catch((error) => assert.equal(error.code, 16755));
      return collection.distinct('_id');
    });
    const matchCounts = { $geoWithin: 0, $geoIntersects: 0 };
    for (const [index, $geometry] of geometries.entries()) {
      for (const operator of index < 80 ? Object.keys(matchCounts) : ['$geoIntersects']) {
        const $lt = operator === '$geoWithin' ? withinCount : geometries.length;
        const filter = { place: { [operator]: { $geometry } }, _id: { $ne: index, $lt } };
        const ids = await compareResults(collections, { seed, filter }, (collection, isReference) =>
          collection
            .find(filter, {
              hint: isReference ? '_id_' : 'place_2dsphere',
              sort: { _id: 1 },
              projection: { _id: 1 },
            })
            .map(({ _id }) => _id)
            .toArray(),
        );
        matchCounts[operator] += ids.length ?? 0;
      }
    }
    assert.ok(
      matchCounts.$geoWithin > 20 && matchCounts.$geoIntersects > 500,
      inspect(matchCounts),
    );
  }
});

/** Returns the haversine distance in radians. */
function computeDistance(from, to) {
  const [[x1, y1], [x2, y2]] = [from, to].map((position) => position.map(toRadians));
  const { sin, cos } = Math;
  const haversine = sin((y2 - y1) / 2) ** 2 + cos(y1) * cos(y2) * sin((x2 - x1) / 2) ** 2;
  return 2 * Math.asin(Math.sqrt(haversine));
}

// MongoDB answers from a 2dsphere index, because its 2d index misses points; see the next test.
test('$nearSphere on a 2d index orders points by their spherical distance', async () => {
  for (let seed = 0; seed < seedCount; seed++) {
    const shapes = new Shapes(seed);
    const collections = getCollections(`planar${seed}`);
    await createShardedCollection(client, collections[0].namespace, { _id: 'hashed' });
    const documents = Array.from({ length: 100 }, (_, _id) => ({
      _id,
      place: shapes.generatePosition(),
    }));
    for (const [index, collection] of collections.entries()) {
      await collection.insertMany(documents);
      await collection.createIndex({ place: ['2d', '2dsphere'][index] });
    }
    for (let step = 0; step < 30; step++) {
      const center = shapes.generatePosition();
      const drawDistance = () => toRadians(shapes.degrees * shapes.drawFraction());
      const bounds = {
        ...shapes.random.maybe(30, { $minDistance: drawDistance() / 3 }),
        ...shapes.random.maybe(50, { $maxDistance: 2 * drawDistance() }),
      };
      const { $minDistance = 0, $maxDistance = Infinity } = bounds;
      const limit = shapes.random.choose([1, 5, 1000]);
      const filter = { place: { $nearSphere: center, ...bounds } };
      const ids = await compareResults(collections, filter, (collection) =>
        collection
          .find(filter, { limit })
          .map(({ _id }) => _id)
          .toArray(),
      );
      const expectedIds = documents
        .map(({ _id, place }) => ({ _id, distance: computeDistance(center, place) }))
        .filter(({ distance }) => distance >= $minDistance && distance <= $maxDistance)
        .sort((left, right) => left.distance - right.distance)
        .slice(0, limit)
        .map(({ _id }) => _id);
      assert.deepEqual(ids, expectedIds, inspect(filter, { depth: 9 }));
    }
  }
});

test('only MongoDB omits the points of a 2d index beyond the 180th meridian', async () => {
  const results = [];
  for (const collection of getCollections('meridian')) {
    await collection.insertMany([
      { _id: '22 km', place: [-179.9, 0] },
      { _id: '100 km', place: [179, 0] },
    ]);
    await collection.createIndex({ place: '2d' });
    const cursor = collection.find({ place: { $nearSphere: [179.9, 0] } });
    results.push(await cursor.map(({ _id }) => _id).toArray());
  }
  assert.deepEqual(results, [['22 km', '100 km'], ['100 km']]);
});

test('lines and polygons can have a vertex at a pole', async () => {
  const collections = getCollections('poles');
  const shapes = Object.assign(new Shapes(0), { center: [20, 10], degrees: 180 });
  const documents = Array.from({ length: 400 }, (_, _id) => ({
    _id,
    place:
      _id % 4 === 0
        ? { type: 'LineString', coordinates: shapes.generateLine().slice(0, 2) }
        : shapes.generatePosition(),
  }));
  for (const collection of collections) {
    await collection.insertMany(documents);
    await collection.createIndex({ place: '2dsphere' });
  }
  const regions = [];
  for (const east of [10, 35, 120]) {
    for (const sign of [1, -1]) {
      const [left, right] = [-5, east].map((x) => ({ base: [x, 40 * sign], pole: [x, 90 * sign] }));
      regions.push({
        $geoIntersects: { $geometry: { type: 'LineString', coordinates: [left.base, right.pole] } },
      });
      for (const corners of [
        [left.base, right.base, left.pole],
        [left.base, right.base, right.pole, left.pole],
        [left.pole, left.base, right.base, right.pole],
        [left.pole, [-5, 0], [0, -90 * sign], [east, 0]],
      ]) {
        const $geometry = { type: 'Polygon', coordinates: [[...corners, corners[0]]] };
        regions.push({ $geoWithin: { $geometry } }, { $geoIntersects: { $geometry } });
      }
    }
  }
  let matchCount = 0;
  for (const place of regions) {
    const ids = await compareResults(collections, place, (collection) =>
      collection.distinct('_id', { place }),
    );
    matchCount += ids.length;
  }
  assert.ok(matchCount > regions.length);
});

test('legacy points, writes and malformed input are treated alike', async () => {
  const collections = getCollections('couriers');
  const point = { type: 'Point', coordinates: [1, 1] };
  const polygon = (...coordinates) => ({ type: 'Polygon', coordinates });
  const square = [
    [0, 0],
    [4, 0],
    [4, 4],
    [0, 4],
    [0, 0],
  ];
  const near = { place: { $near: { $geometry: point } } };
  const malformed = [
    ...[
      5,
      'a',
      [1],
      [1, 91],
      ['a', 1],
      {},
      { type: 'Point' },
      { type: 'Circle', coordinates: [1, 1] },
    ],
    {
      type: 'LineString',
      coordinates: [
        [1, 1],
        [1, 1],
      ],
    },
    polygon(square.slice(1)),
    polygon([
      [0, 0],
      [4, 4],
      [4, 0],
      [0, 4],
      [0, 0],
    ]),
    polygon(
      square,
      square.map(([x, y]) => [x + 10, y]),
    ),
  ];
  const find = (filter, options) => (collection) => collection.find(filter, options).toArray();
  const aggregate =
    (...stages) =>
    (collection) =>
      collection.aggregate(stages).toArray();
  const operations = [
    (collection) =>
      collection.insertMany(
        [3, 1.5, 2, 9].map((x, _id) => ({ _id, place: [x, 1], flat: [x, 100] })),
      ),
    find(near),
    aggregate({ $geoNear: { near: point, distanceField: 'd' } }),
    (collection) => collection.createIndex({ place: '2dsphere' }),
    (collection) => collection.createIndex({ flat: '2d' }),
    (collection) => collection.indexes(),
    find(near, { skip: 1, limit: 2 }),
    find(near, { sort: { _id: -1 } }),
    find({ place: { $nearSphere: [1, 1], $maxDistance: 0.02 } }),
    find({ place: { $near: [1, 1] } }),
    find({ flat: { $near: [0, 100], $maxDistance: 2 } }),
    find(
      {
        flat: {
          $geoWithin: {
            $box: [
              [0, 99],
              [2, 101],
            ],
          },
        },
      },
      { sort: { _id: 1 } },
    ),
    find({ place: { $not: { $geoWithin: { $geometry: polygon(square) } } } }),
    find({ $or: [near, { _id: 1 }] }),
    find({ $and: [near, near] }),
    find({ place: { $near: { $geometry: point, $maxDistance: -1 } } }),
    find({ place: { $geoWithin: { $geometry: point } } }),
    aggregate({ $match: near }),
    aggregate({ $skip: 1 }, { $geoNear: { near: point, distanceField: 'd', key: 'place' } }),
    aggregate({
      $geoNear: {
        near: [0, 100],
        key: 'flat',
        distanceField: 'd.x',
        distanceMultiplier: 2,
        includeLocs: 'at',
      },
    }),
    (collection) => collection.findOneAndUpdate(near, { $set: { place: [50, 50] } }),
    (collection) => collection.updateOne(near, { $set: { claimed: true } }),
    find(near),
    (collection) => collection.deleteOne(near),
    find(near),
    (collection) => collection.insertOne({ _id: 9, flat: [181, 0] }),
    ...malformed.flatMap((place) => [
      (collection) => collection.insertOne({ place }).then(() => 'accepted'),
      find({ place: { $geoIntersects: { $geometry: place } } }),
    ]),
  ];
  for (const [index, operation] of operations.entries())
    await compareResults(collections, index, operation);
});
