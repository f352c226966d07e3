// Extreme definitions, documents and queries for collations, validators, views, windows, joins,
// $out and $merge, and for global, geospatial and text indexes.
import { BSON } from 'mongodb';
import { generateFilter } from '../differential/filters.js';
import { makeArray, maxKeyBytes } from './values.js';

/** @typedef {import('mongodb').Document} Document */

export const collectionName = 'items';
export const viewNames = ['view0', 'view1', 'view2'];
const keyCount = 12;

export class FeatureGenerator {
  /** @param {import('./values.js').ExtremeValues} values */
  constructor(values) {
    this.random = values.random;
    this.values = values;
  }

  /** @param {Document} fields */
  #mutateSometimes(fields) {
    return this.random.drawChance(15) ? this.values.mutateFields(fields) : fields;
  }

  /**
   * Returns a small count, or sometimes one near `limit`.
   * @param {number} limit
   */
  #drawCount(limit) {
    return this.random.drawChance(15) ? this.values.drawNear(limit) : 4;
  }

  #generateCollation() {
    const { random } = this;
    return {
      locale: random.choose(['en', 'fr_CA', 'zh', 'de@collation=phonebook', 'simple']),
      ...random.maybe(50, { strength: 1 + random.drawInteger(5) }),
      ...random.maybe(30, { numericOrdering: true, alternate: 'shifted', normalization: true }),
    };
  }

  #generateText() {
    const { random, values } = this;
    return random.callOne(
      () => 'parcels were running late',
      () => values.generateText(),
      () => makeArray(this.#drawCount(100_000), (index) => `w${index}`).join(' '),
      () => `a${'\u0301\u0323'.repeat(this.#drawCount(maxKeyBytes * 4))}`,
      () => '9'.repeat(this.#drawCount(maxKeyBytes)),
    );
  }

  #generateRegex() {
    const wideClasses = '[\u0100-\u{10ffff}]'.repeat(this.#drawCount(220));
    return new BSON.BSONRegExp(this.random.choose(['^w', '(x+)+y', wideClasses]), 'i');
  }

  #generatePoint() {
    const { random } = this;
    return [random.choose([0, 1e-300, 5, 180, -180]), random.choose([0, 0, 5, 89.999999, -90])];
  }

  #generateGeometry() {
    const { random } = this;
    if (random.drawChance(30)) return { type: 'Point', coordinates: this.#generatePoint() };
    const count = this.#drawCount(32_768);
    const outerRadius = random.choose([1e-9, 0.01, 10, 89]);
    const innerRadius = outerRadius * random.choose([1, 0.001]);
    const vertices = makeArray(count, (index) => {
      const radius = index % 2 ? outerRadius : innerRadius;
      const angle = (2 * Math.PI * index) / count;
      return [radius * Math.cos(angle), radius * Math.sin(angle)];
    });
    const type = random.choose(['Polygon', 'Polygon', 'LineString', 'MultiPoint']);
    return { type, coordinates: type === 'Polygon' ? [[...vertices, vertices[0]]] : vertices };
  }

  #generateDocument() {
    const { random, values } = this;
    return {
      _id: random.drawInteger(keyCount),
      n: random.drawChance(80) ? random.drawInteger(keyCount) : values.generateTypedValue(),
      ...random.maybe(60, { text: this.#generateText() }),
      ...random.maybe(50, { shape: this.#generateGeometry(), point: this.#generatePoint() }),
      ...random.maybe(50, { tags: values.generateArray(this.#drawCount(1000)) }),
    };
  }

  /** Returns a filter that needs no index. */
  #generatePlainFilter() {
    const { random } = this;
    const geometryOperator = random.choose(['$geoWithin', '$geoIntersects']);
    return random.callOne(
      () => ({}),
      () => ({ _id: random.drawInteger(keyCount) }),
      () => generateFilter(random),
      () => ({ tags: { $in: makeArray(this.#drawCount(10_000), (index) => index) } }),
      () => ({ text: this.#generateRegex() }),
      () => ({ text: { $gte: this.#generateText() } }),
      () => ({ shape: { [geometryOperator]: { $geometry: this.#generateGeometry() } } }),
      () => ({ point: { $geoWithin: { $center: [this.#generatePoint(), 1e300] } } }),
    );
  }

  #generateFilter() {
    const { random } = this;
    if (random.drawChance(75)) return this.#generatePlainFilter();
    const $geometry = { type: 'Point', coordinates: this.#generatePoint() };
    return random.choose([
      { $text: { $search: this.#generateText() } },
      { shape: { $near: { $geometry } } },
      { point: { $near: this.#generatePoint() } },
    ]);
  }

  #generateValidator() {
    const { random } = this;
    const properties = Object.fromEntries(
      makeArray(this.#drawCount(8000), (index) => [`f${index}`, { minimum: index }]),
    );
    const wrapSchema = (/** @type {Document} */ schema) => ({ not: schema });
    return random.choose([
      {},
      { $nor: [this.#generatePlainFilter(), { absent: 1 }] },
      { $jsonSchema: { properties: { ...properties, tags: { uniqueItems: true } } } },
      {
        $jsonSchema: { properties: { text: { not: { pattern: this.#generateRegex().pattern } } } },
      },
      { $jsonSchema: makeArray(this.#drawCount(180), () => 0).reduce(wrapSchema, {}) },
    ]);
  }

  #generateIndex() {
    const { random } = this;
    const otherField = `f${random.drawInteger(100)}`;
    const partialFilterExpression = { n: { $in: makeArray(this.#drawCount(6000), (n) => n) } };
    const index = random.choose([
      { key: { tags: 1, [otherField]: 1 }, global: true },
      { key: { [random.choose(['n', 'tags'])]: 1, text: 1 }, global: true, unique: true },
      { key: { text: 1, [otherField]: 1 }, collation: this.#generateCollation() },
      { key: { tags: 1, [otherField]: 1 }, partialFilterExpression },
      { key: { shape: '2dsphere', ...random.maybe(30, { tags: 1 }) } },
      { key: { point: '2d' } },
      { key: { [random.choose(['text', '$**'])]: 'text' }, collation: { locale: 'simple' } },
    ]);
    return { ...index, name: `i${random.drawInteger(1000)}` };
  }

  #generateWindowStage() {
    const { random, values } = this;
    const generateBound = () => random.choose(['unbounded', 'current', 1, 2 ** 31 - 1, 1e300]);
    const window = { [random.choose(['documents', 'range'])]: ['unbounded', generateBound()] };
    const output = random.choose([
      { $push: '$$ROOT', window },
      { $addToSet: '$text', window },
      { $topN: { n: 2 ** 31 - 1, sortBy: { n: 1 }, output: '$tags' }, window },
      { $shift: { output: '$n', by: random.choose([1, -(2 ** 31)]) } },
      { $expMovingAvg: { input: '$n', N: 1 } },
      { $rank: {} },
    ]);
    const prefix = 'a.'.repeat(random.drawChance(10) ? values.drawNear(180) : 0);
    const outputs = makeArray(this.#drawCount(256), (index) => [`${prefix}o${index}`, output]);
    return { $setWindowFields: { sortBy: { _id: 1 }, output: Object.fromEntries(outputs) } };
  }

  /** @returns {Document} */
  #generateStage() {
    const { random } = this;
    const from = this.#chooseSource();
    const graph = { startWith: '$tags', connectFromField: 'n', connectToField: '_id' };
    return random.callOne(
      () => ({ $match: this.#generatePlainFilter() }),
      () => this.#generateWindowStage(),
      () => ({ $unionWith: from }),
      () => ({ $lookup: { from, localField: 'tags', foreignField: 'n', as: 'rows' } }),
      () => ({ $graphLookup: { from, ...graph, as: 'rows', depthField: 'depth' } }),
      () => ({ $facet: { rows: [{ $sort: { text: 1 } }], count: [{ $count: 'n' }] } }),
      () => ({ $group: { _id: '$text', all: { $mergeObjects: '$$ROOT' } } }),
    );
  }

  #chooseSource() {
    return this.random.drawChance(70) ? collectionName : this.random.choose(viewNames);
  }

  #generatePipeline() {
    return this.random.repeat(1, 3, () => this.#generateStage());
  }

  /** Returns the fields of `create` for the collection. */
  generateOptions() {
    return this.random.maybe(30, { collation: this.#generateCollation() });
  }

  /**
   * Returns a command that no transaction may contain.
   * @returns {Document}
   */
  generateDefinition() {
    const { random } = this;
    const [name, target, fields] = random.callOne(
      () => ['createIndexes', collectionName, { indexes: [this.#generateIndex()] }],
      () => ['createIndexes', collectionName, { indexes: [this.#generateIndex()] }],
      () => {
        const validationAction = random.choose(['warn', 'error']);
        const validator = this.#generateValidator();
        return ['collMod', collectionName, { validator, validationAction }];
      },
      () => [
        random.choose(['create', 'collMod']),
        random.choose(viewNames),
        { viewOn: this.#chooseSource(), pipeline: this.#generatePipeline() },
      ],
      () => {
        const whenMatched = random.choose([
          'merge',
          'fail',
          [{ $set: { e: ['$$new', '$$ROOT'] } }],
        ]);
        const output = random.choose([{ $out: 'copy' }, { $merge: { into: 'copy', whenMatched } }]);
        const pipeline = [...this.#generatePipeline(), output];
        return ['aggregate', this.#chooseSource(), { pipeline, cursor: {}, maxTimeMS: 3000 }];
      },
    );
    return { [name]: target, ...this.#mutateSometimes(fields) };
  }

  /**
   * Returns a read or a write.
   * @returns {Document}
   */
  generateStatement() {
    const { random } = this;
    const collation = random.maybe(25, { collation: this.#generateCollation() });
    const readOptions = { ...collation, maxTimeMS: 3000 };
    const generateInsert = () => {
      const documents = random.repeat(1, 3, () => this.#generateDocument());
      return ['insert', collectionName, { documents, ordered: false }];
    };
    const [name, target, fields] = random.callOne(
      generateInsert,
      generateInsert,
      () => {
        const { _id, ...$set } = this.#generateDocument();
        const updates = [{ q: { _id }, u: { $set }, upsert: true, ...collation }];
        return ['update', collectionName, { updates }];
      },
      () => {
        const deletes = [{ q: this.#generateFilter(), limit: 1, ...collation }];
        return ['delete', collectionName, { deletes, maxTimeMS: 3000 }];
      },
      () => {
        const query = {
          filter: this.#generateFilter(),
          ...random.maybe(30, { sort: { text: 1 } }),
        };
        return ['find', this.#chooseSource(), { ...query, singleBatch: true, ...readOptions }];
      },
      () => {
        const pipeline = [...this.#generatePipeline(), { $count: 'n' }];
        return ['aggregate', this.#chooseSource(), { pipeline, cursor: {}, ...readOptions }];
      },
    );
    return { [name]: target, ...this.#mutateSometimes(fields) };
  }
}
