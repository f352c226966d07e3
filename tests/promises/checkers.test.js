// Each checker reports a history that breaks its promise, and accepts the nearest legal history.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkHistory } from './checkers.js';
import { keyCounts } from './history.js';

const buildVersion = (events, key = 0) => ({
  ...{ _id: key, key, events },
  ...{ count: events.length, last: events.at(-1) },
});
const buildInsert = (event, fields) => ({ action: 'insert', event, existed: false, ...fields });
const buildAppend = (event, fields) => ({ action: 'append', event, existed: true, ...fields });
const buildRead = (events, fields) => ({
  action: 'read',
  documents: events ? [buildVersion(events)] : [],
  ...fields,
});
const unknown = { outcome: 'unknown', existed: undefined };
const refused = { outcome: 'refused', existed: undefined };
const follower = { follower: true, causal: false };
const causalFollower = { follower: true, causal: true };

/** Completes `operations` with defaults; each runs alone unless it has its own times. */
function listBrokenPromises(operations, routerCount = 0) {
  const completed = operations.map((operation, index) => ({
    ...{ command: operation.action, collection: 'churn', keys: [0], session: 0 },
    ...{ start: 10 * index, end: (operation.start ?? 10 * index) + 5 },
    ...{ outcome: 'completed', attempts: [{ router: 0 }] },
    ...operation,
  }));
  const violations = checkHistory({ operations: completed, routerCount });
  return [...new Set(violations.map(({ promise }) => promise))];
}

const removal = { action: 'remove', targets: [1], existed: true };
const lookup = { action: 'lookup', command: 'lookup last', event: 1, documents: [] };
const twoKeys = { keys: [0, 1], documents: [buildVersion([1, 3]), buildVersion([2, 3], 1)] };
const count = { action: 'count', collection: 'permanent', keys: [] };
/** More documents than one group, as a long scan returns them. */
const scannedKeys = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
const scannedInserts = scannedKeys.slice(1).map((key) => buildInsert(100 + key, { keys: [key] }));
const buildLongScan = (...versions) => ({
  ...{ action: 'read', keys: scannedKeys },
  documents: [...versions, ...scannedKeys.slice(1).map((key) => buildVersion([100 + key], key))],
});
const ranges = { action: 'ranges', keys: [] };

/** Times are single digits, which sort as formatted cluster times do. */
const buildChange = (event, count, time, fields) => ({
  ...{ type: count === 1 ? 'insert' : 'update', collection: 'churn', key: 0 },
  ...{ event, count, time: String(time), ...fields },
});
/** The stream opens after buildInsert(1) and before every other operation. */
const buildStream = (changes, fields) => ({
  ...{ action: 'watch', collection: '', keys: [], session: 9, stream: 'a', start: 6, end: 7 },
  ...{ changes, ...fields },
});
const [second, third] = [buildChange(2, 2, 2), buildChange(3, 3, 3)];
const deletion = buildChange(undefined, undefined, 4, { type: 'delete' });
const dropChange = { type: 'drop', collection: 'churn', time: '4' };
/** Inserts of other keys by other sessions, and their changes at the times 2 to 5. */
const otherInserts = [1, 2, 3, 4].map((key) =>
  buildInsert(10 + key, { keys: [key], session: key }),
);
const buildOtherChanges = (keys) =>
  keys.map((key, rank) => buildChange(10 + key, 1, 2 + rank, { key }));
const buildCut = (before, ...documents) => ({
  ...{ action: 'roll forward', collection: '', keys: [], session: 8 },
  cut: { before: String(before), collections: { churn: documents } },
});

/** Per promise and case: a history that breaks it, and a legal one. Each follows buildInsert(1). */
const cases = {
  saved_means_majority: {
    'a lost write': [
      [buildAppend(2), buildRead([1])],
      [buildAppend(2, unknown), buildRead([1])],
    ],
    'a stale read': [
      [buildAppend(2), buildRead([1]), buildRead([1, 2])],
      [buildAppend(2, { end: 22 }), buildRead([1]), buildRead([1, 2])],
    ],
    'a rollback of a write that was read': [
      [buildAppend(2, unknown), buildRead([1, 2]), buildRead([1])],
      [buildAppend(2, unknown), buildRead([1]), buildRead([1, 2])],
    ],
    'reordered writes': [
      [buildAppend(2), buildAppend(3), buildRead([1, 3, 2])],
      [buildAppend(2, { end: 22 }), buildAppend(3), buildRead([1, 3, 2])],
    ],
    'a lost document': [
      [buildRead(null)],
      [buildRead([1]), { ...removal, ...unknown }, buildRead(null)],
    ],
    'a document that returns after its removal': [
      [removal, buildRead([1])],
      [buildRead([1]), removal, buildInsert(2), buildRead([2])],
    ],
    'a document that survives a drop': [
      [{ action: 'drop' }, buildRead([1])],
      [{ action: 'drop', ...unknown }, buildRead([1]), buildRead(null)],
    ],
    'a long scan that returns an old version': [[1], [1, 2]].map((events) => [
      ...[...scannedInserts, buildAppend(2), buildLongScan(buildVersion(events))],
    ]),
    'a long scan that returns a removed document': [[buildVersion([1])], []].map((versions) => [
      ...[...scannedInserts, buildRead([1]), removal, buildLongScan(...versions)],
    ]),
    'a long scan that skips a document': [[], [buildVersion([1])]].map((versions) => [
      ...[...scannedInserts, buildLongScan(...versions)],
    ]),
    'a second insert under a unique index': [[buildInsert(2)], [buildInsert(2, { existed: true })]],
    'a missing index entry': [
      [lookup, buildAppend(2), buildRead([1, 2])],
      [buildAppend(2), lookup, buildRead([1, 2])],
    ],
  },
  single_owner: {
    'a write applied twice': [
      [buildAppend(2), buildRead([1, 2, 2])],
      [buildAppend(2), buildRead([1, 2])],
    ],
    'a scan that returns an orphan': [
      [buildRead(null, { documents: [buildVersion([1]), buildVersion([1])] })],
      [buildRead([1])],
    ],
    'an updateOne that changes two documents': [false, true].map((multi) => [
      buildInsert(2, { keys: [1] }),
      buildAppend(3, { keys: [0, 1], multi }),
      buildRead(null, twoKeys),
    ]),
    'a failed updateMany that changes more documents than it counted': [1, 2].map((value) => [
      buildInsert(2, { keys: [1] }),
      buildAppend(3, { ...unknown, keys: [0, 1], multi: true, count: value }),
      buildRead(null, twoKeys),
    ]),
    'a wrong count': [1, 0].map((excess) => [{ ...count, count: keyCounts.permanent + excess }]),
    'a wrong count of even keys': [1, 0].map((deficit) => [
      { ...count, collection: 'large', count: keyCounts.large / 2 - deficit },
    ]),
    'a duplicate with another reply': ['b', 'a'].map((result) => [
      buildAppend(2, { attempts: [{ result: 'a' }, { result, duplicate: true }] }),
    ]),
    'a gap between ranges': ['6', '5'].map((min) => [
      {
        ...ranges,
        bounds: [
          ['$minKey', '5'],
          [min, '$maxKey'],
        ],
      },
    ]),
  },
  idempotent_replay: {
    'a doubled increment': [2, 1].map((value) => [
      buildRead(null, { documents: [{ ...buildVersion([1]), count: value }] }),
    ]),
    'members with different digests': ['unknown', 'completed'].map((outcome) => [
      { action: 'compare', keys: [], outcome },
    ]),
    'a damaged document': [true, false].map((isDamaged) => [
      buildRead(null, { documents: [{ ...buildVersion([1]), isDamaged }] }),
    ]),
    'members that diverge': [
      [1, 3],
      [1, 2],
    ].map((events) => [
      ...[buildAppend(2, unknown), buildAppend(3, unknown)],
      ...[buildRead([1, 2]), buildRead(events, follower)],
    ]),
    'a follower that ends with other documents': [null, [1]].map((events) =>
      [[1], events, [1]].map((one, index) =>
        buildRead(one, { final: true, follower: index === 1 }),
      ),
    ),
  },
  bounded_follower_reads: {
    'a session that goes backward': [0, 1].map((session) => [
      buildAppend(2, { session: 2 }),
      buildRead([1, 2], causalFollower),
      buildRead([1], { ...causalFollower, session }),
    ]),
    'a session that misses its own write': [causalFollower, follower].map((mode) => [
      buildAppend(2),
      buildRead([1], mode),
    ]),
    'a follower past the lag bound': [2300, 2100].map((start) => [
      buildAppend(2),
      buildRead([1], { ...follower, start }),
    ]),
    'a read of a write that was rolled back': [[1], [1, 2]].map((events) => [
      ...[buildAppend(2, unknown), buildRead([1, 2], follower), buildRead(events)],
    ]),
  },
  consistent_backup: {
    'a write without an earlier one of its session': [0, 1].map((session) =>
      [
        buildInsert(2),
        buildInsert(3, { keys: [1], session }),
        { command: 'restore', start: 0, end: 100, documents: [buildVersion([3], 1)] },
        { documents: [buildVersion([2]), buildVersion([3], 1)] },
      ].map((operation) => ({
        ...{ action: 'read', collection: 'permanent', keys: operation.event ? [0] : [0, 1] },
        ...operation,
      })),
    ),
  },
  change_streams: {
    'a repeated change': [[second, second], [second]].map((changes) => [
      ...[buildAppend(2), buildStream(changes)],
    ]),
    'a change that a resume repeats': [[second, third], [third]].map((changes) => [
      ...[buildAppend(2), buildAppend(3), buildStream([second])],
      buildStream(changes, { start: 50, end: 55 }),
    ]),
    'a skipped change': [[third], [second, third]].map((changes) => [
      ...[buildAppend(2, { operationTime: '2' }), buildAppend(3), buildStream(changes)],
    ]),
    'a skipped change of a write with an unknown outcome': [[], [third]].map((changes) => [
      ...[buildAppend(2), buildAppend(3, unknown), buildAppend(4)],
      buildStream([second, ...changes, buildChange(4, 4, 4)]),
    ]),
    'a change that was rolled back': [
      [1, 2],
      [1, 2, 3],
    ].map((events) => [
      ...[buildAppend(2), buildAppend(3, unknown), buildRead(events, { final: true })],
      buildStream([second, third], { final: true }),
    ]),
    'a change that another write replaced': [3, 4].map((event) => [
      ...[buildAppend(2), buildAppend(3, unknown), buildAppend(4), buildRead([1, 2, 4])],
      buildStream([second, buildChange(event, 3, 3)]),
    ]),
    'a change of a refused write': [refused, unknown].map((outcome) => [
      ...[buildAppend(2, outcome), buildStream([second])],
    ]),
    'a change from before the stream': [[buildChange(1, 1, 1)], []].map((changes) => [
      ...[buildAppend(2), buildStream([...changes, second])],
    ]),
    'a damaged change': [true, false].map((isDamaged) => [
      ...[buildAppend(2), buildStream([{ ...second, isDamaged }])],
    ]),
    "a migration's delete": [[deletion], []].map((changes) => [
      ...[buildAppend(2), buildAppend(3)],
      buildStream([second, ...changes, buildChange(3, 3, 5)]),
    ]),
    'a skipped delete': [[], [deletion]].map((changes) => [
      ...[buildAppend(2), buildRead([1, 2]), removal, buildRead(null, { final: true })],
      buildStream([second, ...changes], { final: true }),
    ]),
    'a write after the drop of its collection': [
      [{ ...dropChange, time: '1' }, second],
      [second, dropChange],
    ].map((changes) => [buildAppend(2), { action: 'drop' }, buildStream(changes)]),
    'a repeated drop': [[dropChange, dropChange], [dropChange]].map((changes) => [
      ...[{ action: 'drop' }, buildStream(changes)],
    ]),
    'a time that goes backward': [1, 3].map((time) => [
      ...[buildAppend(2), buildAppend(3), buildStream([second, buildChange(3, 3, time)])],
    ]),
    "a session's writes in another order": [1, 2].map((session) => [
      ...[otherInserts[0], { ...otherInserts[1], session }, buildStream(buildOtherChanges([2, 1]))],
    ]),
    'a write before one that its session read': [true, false].map((causal) => [
      otherInserts[0],
      buildRead(null, { keys: [1], documents: [buildVersion([11], 1)], session: 2, causal }),
      ...[otherInserts[1], buildStream(buildOtherChanges([2, 1]))],
    ]),
    'two streams with different orders': [
      [1, 3, 2, 4],
      [1, 2, 3, 4],
    ].map((keys) => [
      ...[...otherInserts, buildStream(buildOtherChanges([1, 2, 3, 4]))],
      buildStream(buildOtherChanges(keys), { stream: 'b' }),
    ]),
  },
  point_in_time_restore: {
    'a missing write from before the time': [3, 2].map((before) => [
      ...[buildAppend(2, { operationTime: '2' }), buildRead([1, 2])],
      buildCut(before, buildVersion([1])),
    ]),
    'a write that was sent after the time': [2, 3].map((before) => [
      ...[buildAppend(2, { operationTime: '2' }), buildAppend(3, { operationTime: '3' })],
      buildCut(before, buildVersion([1, 2, 3])),
    ]),
    'a write whose change has the time itself': [2, 3].map((before) => [
      ...[buildAppend(2), buildAppend(3), buildInsert(11, { keys: [1] })],
      buildStream([buildChange(2, 2, 1), buildChange(3, 3, 2), buildChange(11, 1, 3, { key: 1 })]),
      buildCut(before, buildVersion([1, 2, 3])),
    ]),
    'a deleted document': [[buildVersion([1])], []].map((documents) => [
      ...[buildRead([1]), removal, otherInserts[0]],
      buildStream([deletion, buildChange(11, 1, 5, { key: 1 })]),
      buildCut(5, ...documents),
    ]),
    'a write without an earlier one of its session': [0, 1].map((session) => [
      ...[buildAppend(2), buildRead([1, 2]), buildInsert(3, { keys: [1], session })],
      buildCut(5, buildVersion([1]), buildVersion([3], 1)),
    ]),
    'a write that was replayed twice': [
      [1, 2, 2],
      [1, 2],
    ].map((events) => [...[buildAppend(2), buildCut(5, buildVersion(events))]]),
    'a failure although the logs held the changes': [false, true].map((isTrimmed) => [
      { action: 'roll forward', keys: [], outcome: 'refused', output: 'has a gap', isTrimmed },
    ]),
    'a refusal for a drop that ended before the backup': [8, 25].map((end) => [
      { action: 'backup', keys: [], start: 10, end: 30 },
      { action: 'drop', start: 5, end },
      {
        ...{ action: 'roll forward', keys: [], outcome: 'refused' },
        output: 'the backup lacks test.churn, whose drop began before it',
      },
    ]),
    'a gap although the logs held the changes': [false, true].map((isTrimmed) => [
      { action: 'archive gap', keys: [], isTrimmed },
    ]),
  },
  complete_indexes: {
    'an index that lacks an entry': [9, 10].map((value) => [
      { action: 'index count', keys: [], count: value, expectedCount: 10 },
    ]),
    'an index that keeps a replaced value': [1, 0].map((value) => [
      { action: 'index count', keys: [], count: value, expectedCount: 0 },
    ]),
  },
  refuse_dont_guess: {
    'a refused write that is applied': [refused, unknown].map((outcome) => [
      buildAppend(2, outcome),
      buildRead([1, 2]),
    ]),
    'an internal error that reaches a client': [13388, 262].map((code) => [
      buildRead(null, { outcome: 'unknown', attempts: [{ router: 0, error: 'failed', code }] }),
    ]),
    'a scan that is killed without an index drop': [15, 25].map((end) => [
      { action: 'administer', command: 'dropIndexes', keys: [], end },
      buildRead(null, { outcome: 'unknown', attempts: [{ error: 'index dropped', code: 175 }] }),
    ]),
    'a cursor that is lost while its router runs': [1, 0].map((router) => [
      buildRead(null, { outcome: 'unknown', end: 25, attempts: [{ router, error: 'closed' }] }),
      buildRead(null, { outcome: 'unknown', attempts: [{ router: 0, error: 'lost', code: 43 }] }),
    ]),
    'code 286 although the logs held the changes': [false, true].map((isTrimmed) => [
      buildStream([], { outcome: 'unknown', attempts: [{ code: 286 }], isTrimmed }),
    ]),
    'an overload error without its label': [[], ['SystemOverloadedError']].map((labels) => [
      buildRead(null, { outcome: 'unknown', attempts: [{ code: 462, labels }] }),
    ]),
    'an overload error that leaves a write open': [[], ['NoWritesPerformed']].map((labels) => [
      buildAppend(2, {
        ...{ ...refused, retryable: false },
        attempts: [{ code: 462, labels: ['SystemOverloadedError', ...labels] }],
      }),
    ]),
    'a timeout without the retry label': [[], ['RetryableWriteError']].map((labels) => [
      buildAppend(2, { ...unknown, retryable: true, attempts: [{ code: 262, labels }] }),
    ]),
  },
};

for (const [promise, promiseCases] of Object.entries(cases)) {
  for (const [name, [broken, legal]] of Object.entries(promiseCases)) {
    test(`${promise} reports ${name}`, () => {
      assert.ok(listBrokenPromises([buildInsert(1), ...broken]).includes(promise));
      assert.deepEqual(listBrokenPromises([buildInsert(1), ...legal]), []);
    });
  }
}

test('a history without final scans fails', () => {
  assert.deepEqual(listBrokenPromises([], 1), ['refuse_dont_guess']);
});
