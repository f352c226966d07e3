// Searches for a sequential order of the operations on one key that explains every reply.
//
// A document is identified by its first event, and its versions are prefixes of the longest list of
// events that any client received. A state is therefore a document and a length. The search keeps
// every possible state, with the operations that have started but are not yet ordered.
import { listVersions, pushesEvent } from './history.js';

/** @typedef {import('./history.js').Operation} Operation */
/** @typedef {import('./history.js').Version} Version */

/**
 * @typedef {object} State
 * @property {number} document Its first event, `absent` or `unobserved`.
 * @property {number} length One more than the longest observed list stands for all later versions.
 */

/**
 * @typedef {object} Step An operation's effect on one key.
 * @property {number} id
 * @property {Operation} operation
 * @property {number} start
 * @property {(state: State) => State | false} apply False if the reply is impossible in `state`.
 * @property {boolean} isReadOnly
 * @property {string} [optionalClass] Set if it may never apply; equal for interchangeable steps.
 * @property {Step} [predecessor] Must be ordered first.
 */

/** @typedef {{state: State, pending: Step[]}} Configuration */

const absent = { document: 0, length: 0 };
const unobserved = { document: -1, length: 1 };

/** The longest observed list of each document that has had one key. */
export class ObservedVersions {
  /** @type {Map<number, number[]>} */
  lists = new Map();
  /** @type {Map<number | undefined, State>} The state that each event produced. */
  states = new Map();

  /** @param {Version[]} versions */
  constructor(versions) {
    for (const { events } of versions) {
      if (events.length > this.getLength(events[0])) this.lists.set(events[0], events);
    }
    for (const [document, events] of this.lists) {
      events.forEach((event, index) => this.states.set(event, { document, length: index + 1 }));
    }
  }

  /** @param {number} document */
  getLength(document) {
    return this.lists.get(document)?.length ?? 0;
  }

  /**
   * Returns the state after pushing `event`, or false if that contradicts an observed list.
   * @param {State} state
   * @param {number | undefined} event
   */
  pushEvent(state, event) {
    const next = this.states.get(event);
    if (state === absent) return next ? next.length === 1 && next : unobserved;
    if (next) return next.document === state.document && next.length === state.length + 1 && next;
    const length = this.getLength(state.document);
    return state.length >= length && { document: state.document, length: length + 1 };
  }
}

/**
 * @param {State} state
 * @param {Version} version
 */
function matchesVersion(state, { events }) {
  return state.document === events[0] && state.length === events.length;
}

/**
 * Returns the conditions that a completed read places on the state of one key.
 * @param {Operation} operation
 * @param {Version[]} versions The documents with this key in the reply.
 * @param {ObservedVersions} observed
 * @returns {((state: State) => boolean)[]}
 */
function buildReadConditions({ action, command, event }, versions, observed) {
  if (versions.length > 0)
    return versions.map((version) => (state) => matchesVersion(state, version));
  if (action === 'read') return [(state) => state === absent];
  const match = observed.states.get(event);
  if (!match) return [];
  // After the longest observed list, a write with an unknown outcome may have replaced `last`.
  const mayBeReplaced = (/** @type {State} */ state) =>
    command === 'lookup last' &&
    (state.length > match.length || state.length === observed.getLength(match.document));
  return [
    (state) =>
      state.document !== match.document || state.length < match.length || mayBeReplaced(state),
  ];
}

/**
 * Returns an operation's effects on one key.
 * @param {Operation} operation
 * @param {Version[]} versions The documents with this key in the reply.
 * @param {ObservedVersions} observed
 * @returns {Pick<Step, 'apply' | 'isReadOnly' | 'optionalClass'>[]}
 */
function buildEffects(operation, versions, observed) {
  const { action, event, existed, outcome, targets = [], multi, keys } = operation;
  const isCompleted = outcome === 'completed';
  const requireState = (/** @type {(state: State) => boolean} */ condition) => ({
    apply: (/** @type {State} */ state) => condition(state) && state,
    isReadOnly: true,
  });
  const changeState = (/** @type {Step['apply']} */ apply, /** @type {string} */ name) => [
    { apply, isReadOnly: false, optionalClass: isCompleted ? undefined : name },
  ];

  if (action === 'read' || action === 'lookup') {
    return isCompleted ? buildReadConditions(operation, versions, observed).map(requireState) : [];
  }
  if (action === 'drop') return changeState(() => absent, 'drop');
  if (action === 'remove' && outcome !== 'refused') {
    const isTarget = (/** @type {State} */ state) => targets.includes(state.document);
    if (existed === false) return [requireState((state) => !isTarget(state))];
    return changeState((state) => {
      if (!isTarget(state)) return isCompleted && !existed && state;
      return versions.every((version) => matchesVersion(state, version)) && absent;
    }, `remove ${targets}`);
  }
  if (!pushesEvent(operation)) return [];

  const isObserved = observed.states.has(event);
  // The checker of refusals reports a refused write that is observed.
  if (outcome === 'refused' && !isObserved) return [];
  if (action === 'insert' && existed) return [requireState((state) => state !== absent)];
  if (action === 'append') {
    if (existed === false) return [requireState((state) => state === absent)];
    const mayHaveChosenOtherKey = !multi && keys.length > 1;
    if (!isObserved && (!isCompleted || mayHaveChosenOtherKey)) return [];
  }
  return changeState(
    (state) => {
      const exists = state !== absent;
      if (existed !== undefined && existed !== exists) return false;
      if (action === 'append' && !exists) return !isObserved && state;
      if (exists && (action === 'insert' || !(isCompleted || isObserved))) return false;
      return observed.pushEvent(state, event);
    },
    isObserved ? `push ${event}` : 'create',
  );
}

/**
 * Orders every read-only step that is possible now, which never excludes a solution.
 * @param {State} state
 * @param {Step[]} steps In start order, so that a predecessor comes first.
 * @returns {Configuration}
 */
function orderReads(state, steps) {
  /** @type {Step[]} */
  const pending = [];
  for (const step of steps) {
    const isBlocked = step.predecessor && pending.includes(step.predecessor);
    if (!step.isReadOnly || isBlocked || !step.apply(state)) pending.push(step);
  }
  return { state, pending };
}

/** Configurations, without those that only have fewer optional steps left than another. */
class ConfigurationSet {
  /** @type {Map<string, Configuration[]>} */
  #groups = new Map();

  /**
   * Returns false if an equivalent or more permissive configuration is present.
   * @param {Configuration} configuration
   */
  add(configuration) {
    const { state, pending } = configuration;
    const requiredIds = pending.filter((step) => !step.optionalClass).map((step) => step.id);
    const name = `${state.document} ${state.length} ${requiredIds}`;
    const group = this.#groups.get(name) ?? [];
    if (group.some((other) => pending.every((step) => other.pending.includes(step)))) return false;
    const others = group.filter((other) => !other.pending.every((step) => pending.includes(step)));
    this.#groups.set(name, [...others, configuration]);
    return true;
  }

  toArray() {
    return [...this.#groups.values()].flat();
  }
}

/**
 * Returns the configurations in which `endedStep` is ordered.
 * @param {Configuration[]} configurations
 * @param {Step} endedStep
 */
function orderStep(configurations, endedStep) {
  const [results, visited] = [new ConfigurationSet(), new ConfigurationSet()];
  const queue = configurations.map(({ state, pending }) => orderReads(state, pending));
  for (const configuration of queue) {
    const { state, pending } = configuration;
    if (!pending.includes(endedStep)) {
      results.add(configuration);
    } else if (visited.add(configuration)) {
      const triedClasses = new Set();
      for (const step of pending) {
        if (step.isReadOnly || triedClasses.has(step.optionalClass)) continue;
        if (step.optionalClass) triedClasses.add(step.optionalClass);
        const next = step.apply(state);
        if (next) queue.push(orderReads(next, pending.toSpliced(pending.indexOf(step), 1)));
      }
    }
  }
  return results.toArray();
}

/**
 * Returns the first operation on `key` that no order explains, and the states possible before it.
 * A follower read may take effect up to `followerLagMs` before its start, but in a causal session
 * only after the session's previous operation on the key.
 * @param {number} key
 * @param {Operation[]} operations In start order.
 * @param {ObservedVersions} observed
 * @param {number} followerLagMs
 */
export function findUnexplainedOperation(key, operations, observed, followerLagMs) {
  /** @type {{time: number, step: Step, isEnd: boolean}[]} */
  const timeline = [];
  /** @type {Map<number, Step>} */
  const lastSessionSteps = new Map();
  for (const operation of operations) {
    const versions = listVersions(operation, key);
    const isInSession = operation.causal ?? operation.action !== 'drop';
    const predecessor =
      operation.follower && isInSession ? lastSessionSteps.get(operation.session) : undefined;
    const earliest = operation.start - (operation.follower ? followerLagMs : 0);
    const start = Math.max(earliest, predecessor?.start ?? -Infinity);
    for (const effect of buildEffects(operation, versions, observed)) {
      const step = { ...effect, id: timeline.length, operation, start, predecessor };
      timeline.push({ time: start, step, isEnd: false });
      if (step.optionalClass) continue;
      timeline.push({ time: operation.end, step, isEnd: true });
      if (isInSession) lastSessionSteps.set(operation.session, step);
    }
  }
  timeline.sort((left, right) => left.time - right.time);

  /** @type {Configuration[]} */
  let configurations = [{ state: absent, pending: [] }];
  for (const { step, isEnd } of timeline) {
    const next = isEnd
      ? orderStep(configurations, step)
      : configurations.map(({ state, pending }) => orderReads(state, [...pending, step]));
    if (next.length === 0) {
      return { operation: step.operation, states: configurations.map(({ state }) => state) };
    }
    configurations = next;
  }
  return undefined;
}
