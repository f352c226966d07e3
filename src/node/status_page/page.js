// The read-only status page. Text from the cluster reaches the document only as text nodes and
// attribute values, never as markup.

/**
 * @typedef {object} Member
 * @property {string} name
 * @property {string} role
 * @property {string} [shard]
 * @property {string} state
 * @property {string} [address]
 * @property {string} [failure_domain]
 * @property {number} [lag_ms]
 * @property {string} [waiting_for]
 * @property {number} [rebuild_copied_bytes]
 * @property {number} [rebuild_total_bytes]
 * @typedef {{id: number, name: string, is_draining: boolean, operations_per_second?: number, document_bytes?: number}} Shard
 * @typedef {{min: string, operations_per_second: number, is_moving: boolean, range_counts: Record<string, number>}} Column
 * @typedef {{collection: string, min: string, max: string, donor_id: number, recipient_id: number, reason: string}} Migration
 * @typedef {{set: string, dead_member: string, spare: string}} Replacement
 * @typedef {{severity: string, message: string}} Problem
 * @typedef {{name: string} & Record<(typeof historyColumns)[number], number[]>} ShardHistory
 * @typedef {object} Placement
 * @property {{name: string, incarnation: number}[]} collections
 * @property {Shard[]} shards
 * @property {Migration[]} migrations
 * @property {{unix_ms: number, collection: string, donor: string, recipient: string, reason: string, outcome: string}[]} recent_migrations
 * @property {boolean} is_balancer_enabled
 * @property {{incarnation: number, range_count: number, columns: Column[]}} [key_space]
 */

const refreshIntervalMs = 2000;
// A figure is out of date after this long. It allows for a request that waits for a silent node.
const maxAgeMs = 5000;
const requestTimeoutMs = 10_000;
const historySeconds = 600;
// Bars overlap, so that a single sample is at least a pixel wide and high.
const barSeconds = 4;
const minBarHeight = 0.05;
const historyColumns = /** @type {const} */ ([
  'calls_per_second',
  'errors_per_second',
  'read_p99_ms',
  'write_p99_ms',
]);
const maxLoadHeightRem = 5;
const maxSeparatedColumnCount = 150;
const collectionSelect = /** @type {HTMLSelectElement} */ (getElement('collections'));

/** @type {Shard[]} */
let shards = [];
/** @type {{time: number, counts: Map<number, number>} | undefined} */
let previousHistogram;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {(Node | string)[]} cells */
function createRow(...cells) {
  return createElement('tr', '', ...cells.map((cell) => createElement('td', '', cell)));
}

/** @param {number | undefined} value */
function formatNumber(value) {
  return value === undefined ? '–' : Math.round(value).toLocaleString('en');
}

/** @param {number | undefined} bytes */
function formatBytes(bytes) {
  return bytes === undefined ? '–' : `${formatNumber(bytes / 2 ** 20)} MiB`;
}

/** @param {number} id */
function getShardName(id) {
  return shards.find((shard) => shard.id === id)?.name ?? `#${id}`;
}

/**
 * Steps by the golden angle, so that shards with neighbouring identifiers differ most.
 * @param {number} id
 */
function getShardColor(id) {
  return `oklch(${[0.62, 0.72, 0.8][id % 3]} 0.13 ${id * 137.5 + 110})`;
}

/** @param {string} path */
async function fetchResource(path) {
  // Unlike a relative URL, this leaves out any credentials in the page's own URL.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/**
 * @param {Column} column
 * @param {number} peakLoad
 */
function createColumn(column, peakLoad) {
  const load = createElement('div', 'load');
  load.style.height = `${(maxLoadHeightRem * column.operations_per_second) / peakLoad}rem`;
  const owners = createElement('div', 'owners');
  const lines = [
    `from ${column.min}`,
    `${formatNumber(column.operations_per_second)} operations/s`,
  ];
  for (const [id, rangeCount] of Object.entries(column.range_counts)) {
    const owner = createElement('div', '');
    owner.style.flex = String(rangeCount);
    owner.style.background = getShardColor(Number(id));
    owners.append(owner);
    lines.push(`${getShardName(Number(id))}: ${rangeCount} range${rangeCount > 1 ? 's' : ''}`);
  }
  const element = createElement('div', column.is_moving ? 'column moving' : 'column', load, owners);
  element.title = lines.join('\n');
  return element;
}

/** @param {Placement} placement */
function renderKeySpace({ collections, key_space: keySpace }) {
  // Replacing the options would close the list while the user has it open.
  const incarnations = collections.map(({ incarnation }) => incarnation).join();
  if (collectionSelect.dataset.incarnations !== incarnations) {
    collectionSelect.dataset.incarnations = incarnations;
    collectionSelect.replaceChildren(
      ...collections.map(({ name, incarnation }) => new Option(name, String(incarnation))),
    );
    collectionSelect.value = String(keySpace?.incarnation);
  }
  const columns = keySpace?.columns ?? [];
  const peakLoad = Math.max(1, ...columns.map((column) => column.operations_per_second));
  getElement('range-count').textContent = `Ranges: ${formatNumber(keySpace?.range_count)}`;
  const container = getElement('key-space');
  container.classList.toggle('sparse', columns.length <= maxSeparatedColumnCount);
  container.replaceChildren(...columns.map((column) => createColumn(column, peakLoad)));
}

async function refreshPlacement() {
  const selected = collectionSelect.value;
  /** @type {Placement} */
  const placement = await (await fetchResource(`placement.json?${selected}`)).json();
  if (collectionSelect.value !== selected) return;
  shards = placement.shards;
  renderKeySpace(placement);
  getElement('balancer').textContent = placement.is_balancer_enabled ? 'on' : 'off';
  // The sum is unknown if any shard's rate is.
  const rate = shards.reduce((sum, shard) => sum + (shard.operations_per_second ?? NaN), 0);
  getElement('cluster-rate').textContent = formatNumber(Number.isNaN(rate) ? undefined : rate);
  getElement('recent-migrations').replaceChildren(
    ...placement.recent_migrations.map(
      ({ unix_ms, collection, donor, recipient, reason, outcome }) =>
        createRow(
          new Date(unix_ms).toISOString().slice(0, 19).replace('T', ' '),
          collection,
          donor,
          recipient,
          reason,
          outcome,
        ),
    ),
  );
  getElement('migrations').replaceChildren(
    ...placement.migrations.map(({ collection, min, max, donor_id, recipient_id, reason }) =>
      createRow(collection, min, max, getShardName(donor_id), getShardName(recipient_id), reason),
    ),
  );
}

/** @param {Member} member */
function createMember(member) {
  const facts = [member.state];
  if (member.lag_ms !== undefined) facts.push(`lag ${formatNumber(member.lag_ms)} ms`);
  if (member.rebuild_total_bytes) {
    facts.push(
      `${formatBytes(member.rebuild_copied_bytes)} of ${formatBytes(member.rebuild_total_bytes)}`,
    );
  }
  if (member.waiting_for) facts.push(`waiting for ${member.waiting_for}`);
  const text = `${member.name}: ${facts.join(', ')}`;
  const element = createElement('span', `member ${member.state}`, text);
  element.title = [member.address, member.failure_domain].filter(Boolean).join(', in ');
  return element;
}

/** @param {string} text */
function createPlacementFigure(text) {
  const element = createElement('span', '', text);
  element.dataset.source = 'placement';
  return element;
}

/**
 * @param {string} name
 * @param {Member[]} members
 */
function createReplicaSetRow(name, members) {
  const shard = shards.find((candidate) => candidate.name === name);
  const swatch = createElement('span', 'swatch');
  if (shard) swatch.style.background = getShardColor(shard.id);
  return createRow(
    createElement('span', '', swatch, shard?.is_draining ? `${name} (draining)` : name),
    createPlacementFigure(formatNumber(shard?.operations_per_second)),
    createPlacementFigure(formatBytes(shard?.document_bytes)),
    createElement('div', '', ...members.map(createMember)),
  );
}

/** @param {Member[]} nodes */
function formatServingCount(nodes) {
  const members = nodes.filter(({ role }) => role !== 'spare');
  const serving = members.filter(({ state }) => state === 'primary' || state === 'follower');
  return `${serving.length} of ${members.length}`;
}

/** @param {Member[]} nodes */
function renderFailureDomains(nodes) {
  const getDomain = (/** @type {Member} */ node) =>
    node.failure_domain ?? node.address?.replace(/:\d+$/, '') ?? '';
  getElement('failure-domains').replaceChildren(
    ...[...new Set(nodes.map(getDomain))].sort().map((domain) => {
      const placed = nodes.filter((node) => getDomain(node) === domain);
      const spares = placed.filter(({ role }) => role === 'spare');
      return createRow(
        domain,
        formatServingCount(placed),
        formatNumber(placed.filter(({ state }) => state === 'primary').length),
        spares.map(({ name }) => name).join(', '),
      );
    }),
  );
}

async function refreshMembers() {
  /** @type {{cluster_id: string, problems: Problem[], nodes: Member[], replacements: Replacement[]}} */
  const status = await (await fetchResource('status.json')).json();
  const nodes = status.nodes.filter(({ role }) => role !== 'spare');
  getElement('cluster-id').textContent = status.cluster_id;
  getElement('member-count').textContent = formatServingCount(nodes);
  renderFailureDomains(status.nodes);
  getElement('replacements').replaceChildren(
    ...status.replacements.map(({ set, dead_member, spare }) => createRow(set, dead_member, spare)),
  );
  const getSetName = (/** @type {Member} */ member) => member.shard ?? 'config';
  getElement('replica-sets').replaceChildren(
    ...[...new Set(nodes.map(getSetName))].map((name) =>
      createReplicaSetRow(
        name,
        nodes.filter((member) => getSetName(member) === name),
      ),
    ),
  );
  return status.problems;
}

/**
 * Returns the cumulative counts of data commands by upper bound in seconds.
 * @param {string} metrics
 */
function parseHistogram(metrics) {
  const commands = 'find|getMore|insert|update|delete|findAndModify|aggregate|count|distinct';
  const pattern = `^waybill_command_duration_seconds_bucket{command="(?:${commands})",le="(.+)"} (.+)$`;
  /** @type {Map<number, number>} */
  const counts = new Map();
  for (const [, label, count] of metrics.matchAll(new RegExp(pattern, 'gm'))) {
    const bound = label === '+Inf' ? Infinity : Number(label);
    counts.set(bound, (counts.get(bound) ?? 0) + Number(count));
  }
  return counts;
}

async function refreshLatency() {
  const counts = parseHistogram(await (await fetchResource('metrics')).text());
  const previous = previousHistogram;
  previousHistogram = { time: performance.now(), counts };
  if (!previous || counts.size === 0) return;
  const getIncrease = (/** @type {number} */ bound) =>
    Math.max(0, (counts.get(bound) ?? 0) - (previous.counts.get(bound) ?? 0));
  const total = getIncrease(Infinity);
  const p99 = Math.min(...[...counts.keys()].filter((bound) => getIncrease(bound) >= 0.99 * total));
  const seconds = (previousHistogram.time - previous.time) / 1000;
  getElement('router-rate').textContent = formatNumber(total / seconds);
  getElement('router-p99').textContent = total > 0 ? `≤ ${(p99 * 1000).toFixed(2)} ms` : '–';
}

/**
 * Returns one bar per sample, with the present at the right edge.
 * @param {number[]} ages
 * @param {number[]} values
 * @param {number} peak
 * @param {string} className
 */
function createChart(ages, values, peak, className) {
  const namespace = 'http://www.w3.org/2000/svg';
  const chart = document.createElementNS(namespace, 'svg');
  chart.setAttribute('class', `chart ${className}`);
  chart.setAttribute('viewBox', `${-historySeconds} -1 ${historySeconds} 1`);
  chart.setAttribute('preserveAspectRatio', 'none');
  const bars = values.map((value, index) => {
    const height = value > 0 ? Math.max(value / peak, minBarHeight) : 0;
    return `M${-ages[index]} 0v${-height}h${-barSeconds}V0z`;
  });
  const title = document.createElementNS(namespace, 'title');
  title.textContent = `Peak: ${Math.max(0, ...values)}`;
  const path = document.createElementNS(namespace, 'path');
  path.setAttribute('d', bars.join(''));
  chart.append(title, path);
  return chart;
}

/** @returns {Promise<Problem[]>} */
async function refreshHistory() {
  /** @type {{ages_s: number[], shards: ShardHistory[]}} */
  const { ages_s: ages, shards: histories } = await (await fetchResource('history.json')).json();
  const peaks = historyColumns.map((column) =>
    Math.max(...histories.map((history) => Math.max(...history[column]))),
  );
  const rows = histories.map((history) => {
    const cells = historyColumns.map((column, index) => {
      const value = history[column].at(-1) ?? 0;
      const latency = value > 0 ? value.toFixed(2) : '–';
      const text = column.endsWith('_ms') ? latency : formatNumber(Math.ceil(value));
      const chart = createChart(ages, history[column], peaks[index], column);
      return createElement('span', '', chart, createElement('span', '', text));
    });
    return createRow(history.name, ...cells);
  });
  getElement('shard-history').replaceChildren(...rows);
  return histories
    .filter((history) => history.errors_per_second.at(-1))
    .map(({ name }) => ({ severity: 'critical', message: `calls to ${name} are failing` }));
}

/** @returns {Promise<Problem[]>} */
async function refreshRouters() {
  /** @type {{routers: Member[]}} */
  const { routers } = await (await fetchResource('routers.json')).json();
  getElement('routers').replaceChildren(...routers.map(createMember));
  return routers
    .filter(({ state }) => state !== 'running')
    .map(({ name }) => ({ severity: 'warning', message: `${name} is unreachable` }));
}

/** One resource that the page polls. Elements name it in `data-source`. */
class Source {
  /** @type {Problem[]} */
  problems = [];
  /** @type {number | undefined} When the last request succeeded. */
  updateTime;
  error = '';

  /**
   * @param {string} name
   * @param {() => Promise<Problem[] | void>} refresh
   */
  constructor(name, refresh) {
    this.name = name;
    this.refresh = refresh;
  }

  getAgeMs() {
    return performance.now() - (this.updateTime ?? 0);
  }

  isStale() {
    return this.error !== '' || this.getAgeMs() > maxAgeMs;
  }

  async poll() {
    for (;;) {
      if (!document.hidden) await this.update();
      await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
    }
  }

  async update() {
    try {
      this.problems = (await this.refresh()) ?? [];
      this.updateTime = performance.now();
      this.error = '';
    } catch (error) {
      this.error = /** @type {Error} */ (error).message.trim();
    }
    renderProblems();
  }
}

const placementSource = new Source('placement', refreshPlacement);
const sources = [
  new Source('status', refreshMembers),
  new Source('history', refreshHistory),
  new Source('routers', refreshRouters),
  new Source('metrics', refreshLatency),
  placementSource,
];

/** Lists what is wrong, and marks every figure whose source has stopped answering. */
function renderProblems() {
  for (const element of document.querySelectorAll('[data-source]')) {
    const source = sources.find(({ name }) => name === element.getAttribute('data-source'));
    element.classList.toggle('stale', source?.isStale());
  }
  const staleSources = sources.filter((source) => source.isStale());
  const problems = sources.flatMap((source) => (source.isStale() ? [] : source.problems));
  if (staleSources.length > 0) {
    const seconds = Math.round(Math.max(...staleSources.map((source) => source.getAgeMs())) / 1000);
    const cause = staleSources.find(({ error }) => error)?.error ?? 'this node has not answered';
    const message = `Out of date: the dimmed figures are up to ${seconds} s old; ${cause}`;
    problems.unshift({ severity: 'critical', message });
  }
  const items = ['critical', 'warning'].flatMap((level) =>
    problems
      .filter(({ severity }) => severity === level)
      .map(({ message }) => createElement('li', level, message)),
  );
  if (items.length === 0 && sources.every(({ updateTime }) => updateTime !== undefined)) {
    items.push(createElement('li', 'healthy', 'No problems'));
  }
  // Replacing equal items would clear the user's selection, and be read aloud again.
  const list = getElement('problems');
  if (list.textContent !== items.map((item) => item.textContent).join('')) {
    list.replaceChildren(...items);
  }
}

collectionSelect.addEventListener('change', () => placementSource.update());
document.addEventListener('visibilitychange', renderProblems);
setInterval(renderProblems, refreshIntervalMs / 4);
await Promise.all(sources.map((source) => source.poll()));
