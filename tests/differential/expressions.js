// Aggregation expressions.
import {
  dates,
  fieldNames,
  generateFields,
  generateNumber,
  generatePath,
  generateValue,
  longStrings,
  regexes,
  smallNumbers,
  strings,
  transitionDates,
} from './values.js';

/** @typedef {import('./random.js').Random} Random */

const comparisons = ['$eq', '$ne', '$gt', '$gte', '$lt', '$lte', '$cmp'];
export const timeZones = [
  'UTC',
  '+05:30',
  '-0800',
  'Europe/Warsaw',
  'America/New_York',
  ...[
    '+25:00',
    '-99',
    '-00:30',
    'Australia/Lord_Howe',
    'America/Sao_Paulo',
    'Asia/Kathmandu',
    'America/Havana',
  ],
];
export const timeUnits = 'year quarter month week day hour minute second millisecond'.split(' ');
const dateFields = [
  ...['$year', '$month', '$dayOfMonth', '$hour', '$minute', '$second', '$millisecond'],
  ...['$dayOfYear', '$dayOfWeek', '$week', '$isoDayOfWeek', '$isoWeek', '$isoWeekYear'],
];

/**
 * Returns an expression that cannot fail on any document.
 * @param {Random} random
 * @returns {any}
 */
export function generateSafeExpression(random, depth = 0) {
  const generateOperand = () => generateSafeExpression(random, depth + 1);
  if (depth > 1 || random.drawChance(40)) {
    return random.drawChance(75)
      ? `$${generatePath(random, 5)}`
      : { $literal: generateValue(random) };
  }
  return random.callOne(
    () => ({ [random.choose(comparisons)]: [generateOperand(), generateOperand()] }),
    () => ({ [random.choose(['$and', '$or'])]: random.repeat(0, 3, generateOperand) }),
    () => ({ [random.choose(['$not', '$type', '$isNumber', '$isArray'])]: [generateOperand()] }),
    () => ({ $cond: [generateOperand(), generateOperand(), generateOperand()] }),
    () => ({ $ifNull: [generateOperand(), generateOperand()] }),
    () => ({
      $let: { vars: { v: generateOperand() }, in: random.choose(['$$v.a', ['$$v', '$a']]) },
    }),
  );
}

/** @param {Random} random */
function generateIsoDate(random) {
  const day = random.choose(['2024-02-29', '2023-02-29', '2020-W53-5', '2024-015']);
  const time = random.choose(['', 'T10', 'T10:30', 'T10:30:05.25', 'T103005']);
  return day + time + (time && random.choose(['', 'Z', '+02', '-03:30', '+0100']));
}

/**
 * The generators of one call of an operator. Each operand is a field of the returned document, so
 * that no server evaluates it while it optimizes the pipeline, and usually has a suitable type.
 */
class CallGenerator {
  /** @type {Record<string, any>} */
  operands = {};

  /** @param {Random} random */
  constructor(random) {
    this.random = random;
  }

  /** @param {any} suitableValue */
  addOperand(suitableValue) {
    const name = `v${Object.keys(this.operands).length}`;
    const value = this.random.drawChance(92) ? suitableValue : generateValue(this.random);
    this.operands[name] = this.random.drawChance(98) ? { $literal: value } : '$$REMOVE';
    return `$${name}`;
  }

  addAny = () => this.addOperand(generateValue(this.random));
  addNumber = () => this.addOperand(generateNumber(this.random));
  addIndex = () => this.addOperand(this.random.choose([0, 1, 2, 3, 10, ...smallNumbers]));
  addString = () => this.addOperand(this.random.choose(strings));
  addDate = () => this.addOperand(this.random.choose([...dates, ...transitionDates]));
  addDocument = () => this.addOperand(generateFields(this.random));
  addArray = () => this.addOperand(this.random.repeat(0, 4, () => generateValue(this.random, 3)));

  /**
   * @param {string} names Operators, separated by spaces.
   * @param {any} operand
   */
  makeCall(names, operand) {
    return { [this.random.choose(names.split(' '))]: operand };
  }

  generateArithmetic() {
    const { random, addNumber, addIndex, addDate } = this;
    return random.callOne(
      () => this.makeCall('$add $multiply', random.repeat(0, 3, addNumber)),
      () => this.makeCall('$subtract $divide $mod', [addNumber(), addNumber()]),
      () => this.makeCall('$add $subtract', [addDate(), random.callOne(addNumber, addDate)]),
      () => this.makeCall('$abs $ceil $floor $sqrt $round $trunc', addNumber()),
      () => this.makeCall('$round $trunc', [addNumber(), addIndex()]),
      // The last digit of a decimal power depends on the version of the arithmetic library.
      () => ({ $pow: [addNumber(), addIndex()].map((operand) => ({ $toLong: operand })) }),
      () => ({ $pow: [{ $toDouble: addIndex() }, random.choose([0, 2, -1, 0.5])] }),
      () => this.makeCall('$sum $avg $min $max', random.repeat(0, 3, this.addAny)),
      () => this.makeCall('$sum $avg $min $max', this.addArray()),
    );
  }

  generateString() {
    const { random, addString, addIndex } = this;
    return random.callOne(
      () => this.makeCall('$concat', random.repeat(0, 3, addString)),
      () => this.makeCall('$toLower $toUpper $strLenBytes $strLenCP', addString()),
      () => this.makeCall('$strcasecmp $split', [addString(), addString()]),
      () => this.makeCall('$substr $substrBytes $substrCP', [addString(), addIndex(), addIndex()]),
      () =>
        this.makeCall('$indexOfBytes $indexOfCP', [
          ...[addString(), addString()],
          ...random.repeat(0, 2, addIndex),
        ]),
      () =>
        this.makeCall('$trim $ltrim $rtrim', {
          input: addString(),
          ...random.maybe(50, { chars: addString() }),
        }),
      () => {
        const fields = { input: addString(), find: addString(), replacement: addString() };
        const [input, find] = [fields.input, fields.find].map(
          (path) => this.operands[path.slice(1)],
        );
        // See the differences in docs/queries.md.
        if (input.$literal === 'é' && find.$literal === '') input.$literal = 'e';
        return this.makeCall('$replaceOne $replaceAll', fields);
      },
      () => ({
        $regexMatch: {
          input: this.addOperand(random.choose([...strings, ...longStrings])),
          regex: random.choose(regexes),
        },
      }),
    );
  }

  generateArray() {
    const { random, addArray, addAny, addIndex } = this;
    const generateBody = () => random.choose(['$$this.a', { $gt: ['$$this', 1] }, ['$$this']]);
    return random.callOne(
      () => this.makeCall('$size $first $last $reverseArray $isArray', [addArray()]),
      () => this.makeCall('$allElementsTrue $anyElementTrue', [addArray()]),
      () => this.makeCall('$arrayElemAt $slice', [addArray(), addIndex()]),
      () => ({ $slice: [addArray(), addIndex(), addIndex()] }),
      () => ({ $concatArrays: random.repeat(0, 3, addArray) }),
      () => ({ $in: [addAny(), addArray()] }),
      () => ({ $indexOfArray: [addArray(), addAny(), ...random.repeat(0, 2, addIndex)] }),
      () => ({ $range: random.repeat(2, 3, () => random.choose([0, 1, 7, -2, 2.5, 'a'])) }),
      () => this.makeCall('$setDifference $setIsSubset $setEquals', [addArray(), addArray()]),
      // The order of these results is unspecified.
      () => ({
        $size: {
          $ifNull: [this.makeCall('$setUnion $setIntersection', [addArray(), addArray()]), []],
        },
      }),
      () => ({ $map: { input: addArray(), in: generateBody() } }),
      () => ({
        $filter: {
          input: addArray(),
          cond: generateBody(),
          ...random.maybe(30, { limit: addIndex() }),
        },
      }),
      () => ({ $reduce: { input: addArray(), initialValue: addAny(), in: ['$$value', '$$this'] } }),
    );
  }

  generateDate() {
    const { random, addDate } = this;
    const zone = random.maybe(80, { timezone: random.choose(timeZones) });
    const unit = random.choose(timeUnits);
    const week = random.maybe(30, { startOfWeek: random.choose(['mon', 'Friday']) });
    const format = random.choose([
      '%Y-%m-%d',
      '%H:%M:%S.%L %z %Z',
      '%j %w %u %U %V %G %%',
      '%b %B',
      '%Y%年',
    ]);
    return random.callOne(
      () => ({ [random.choose(dateFields)]: addDate() }),
      () => ({ [random.choose(dateFields)]: { date: addDate(), ...zone } }),
      () => ({ $dateToString: { date: addDate(), ...random.maybe(80, { format }), ...zone } }),
      () =>
        this.makeCall('$dateAdd $dateSubtract', {
          startDate: addDate(),
          unit,
          amount: random.choose([0, 1, -1, 13, 2.5]),
          ...zone,
        }),
      () => ({ $dateDiff: { startDate: addDate(), endDate: addDate(), unit, ...zone, ...week } }),
      () => ({
        $dateTrunc: {
          date: addDate(),
          unit,
          binSize: random.choose([1, 1, 2, 5]),
          ...zone,
          ...week,
        },
      }),
    );
  }

  generateOther() {
    const { random, addAny, addDocument } = this;
    const field = random.choose(fieldNames);
    const generatePair = () => random.choose([[field, 1], ['b', null], { k: field, v: 2 }, [1], 3]);
    return random.callOne(
      () => this.makeCall('$toBool $toInt $toLong $toDouble $toDecimal $toString', addAny()),
      () => this.makeCall('$toDate $toObjectId', random.callOne(this.addDate, this.addNumber)),
      () => ({ $toDate: this.addOperand(generateIsoDate(random)) }),
      () => ({
        $convert: {
          input: addAny(),
          to: random.choose(['int', 'string', 'bool', 18, 'array']),
          ...random.maybe(50, { onError: 'error' }),
          ...random.maybe(50, { onNull: 'null' }),
        },
      }),
      () => ({ $mergeObjects: random.repeat(0, 3, addDocument) }),
      () => this.makeCall('$objectToArray $bsonSize', addDocument()),
      () => ({ $arrayToObject: this.addOperand(random.repeat(0, 2, generatePair)) }),
      () => this.makeCall('$getField $unsetField', { field, input: addDocument() }),
      () => ({ $setField: { field, input: addDocument(), value: addAny() } }),
      () => ({
        $switch: {
          branches: random.repeat(1, 2, () => ({ case: addAny(), then: addAny() })),
          ...random.maybe(50, { default: addAny() }),
        },
      }),
    );
  }
}

/**
 * Returns stages that replace a document by the result of one operator.
 * @param {Random} random
 */
export function generateCallStages(random) {
  const generator = new CallGenerator(random);
  const result = random.callOne(
    () => generator.generateArithmetic(),
    () => generator.generateString(),
    () => generator.generateArray(),
    () => generator.generateDate(),
    () => generator.generateOther(),
  );
  return [{ $addFields: generator.operands }, { $project: { _id: 0, result } }];
}
