// Polls /v1/fleet and shows it. Names come from the store, so they are only ever added as text nodes.

import { clockTime, plot, shareOfAxis } from './plot.js';

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;
const SHORTEST_SPAN_MS = 30_000;
const MAX_SAMPLES = 3600;
const MAX_ROWS = 50;

/** What each state means, in the order in which the states are stacked. */
const STATES = {
  instances: {
    back: 'Listed, and heard from',
    unlisted: 'Starting, failing a check or drained',
    silent: 'Still registered, but not heard from',
    lost: 'Expired, or stopped with its whole service, and not replaced',
    stopped: 'Deregistered, and not replaced',
  },
  elections: {
    led: 'The leader is heard from',
    silent: 'The leader is silent',
    vacant: 'No candidates',
    blocked: 'A key with no lease, or a nested election, is first',
  },
};

/** The last answer of /v1/fleet. */
let answer = { stale: true };
/** The Unix time in ms at which the server started, by this machine's clock. */
let serverStart = 0;
let isReachable = true;
let samples = [];
/** Where the pointer is on the plots' time axis, from 0 to 1, if it is over one. */
let pointer;

/** @type {(id: string) => HTMLElement} */
const byId = (id) => document.getElementById(id);
/** @type {(count: number) => string} */
const number = (count) => count.toLocaleString();
/** @type {() => boolean} */
const isStale = () => answer.stale || !isReachable;
/**
 * Up to half of a service may have stopped, as in a deployment or a scale-down.
 * @type {(service: Record<string, number>) => boolean}
 */
const isShort = ({ back, stopped, expected }) => back + stopped < expected || stopped > back;

/**
 * Those that may have stopped on purpose count only between equals.
 * @type {(a: Record<string, number>, b: Record<string, number>) => number}
 */
function worstFirst(a, b) {
  const accountedFor = ({ back, stopped, expected }) => (back + Math.min(stopped, back)) / expected;
  return accountedFor(a) - accountedFor(b) || a.back / a.expected - b.back / b.expected;
}
/**
 * A report doubles the backslashes in a name.
 * @type {(item: {name: string}) => string}
 */
const nameOf = ({ name }) => name.replaceAll('\\\\', '\\');

/** @type {(tag: string, ...children: (Node | string)[]) => HTMLElement} */
function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

/** @type {(target: HTMLElement, state: string) => HTMLElement} */
function colored(target, state) {
  target.style.setProperty('--color', `var(--${state})`);
  return target;
}

/**
 * Leaves unchanged content alone, so that it stays selected and is not read aloud again.
 * @type {(id: string, ...children: (Node | string)[]) => void}
 */
function fill(id, ...children) {
  const filled = byId(id).cloneNode();
  filled.append(...children);
  if (!filled.isEqualNode(byId(id))) byId(id).replaceChildren(...filled.childNodes);
}

/** @type {(kind: string, counts: Record<string, number>) => string} */
function missing(kind, counts) {
  const states = Object.keys(STATES[kind]).slice(1);
  return states
    .filter((state) => counts[state] > 0)
    .map((state) => `${number(counts[state])} ${state}`)
    .join(', ');
}

/** @type {() => [text: string, color: string]} */
function verdict() {
  if (isStale()) return ['State unknown', 'stopped'];
  const { instances, elections, services, leaderless } = answer.report;
  if (instances.expected + elections.expected === 0) return ['Nothing is registered', 'stopped'];
  if (services.some((service) => service.back === 0)) return ['Services are empty', 'lost'];
  if (leaderless.length > 0) return ['Leaders are missing', 'lost'];
  if (services.some(isShort)) return ['Instances are missing', 'silent'];
  if (instances.stopped > 0) return [`Back, with ${number(instances.stopped)} stopped`, 'back'];
  return ['All back', 'back'];
}

/** @type {() => string[]} */
function warnings() {
  if (!isStale()) {
    return answer.report.unanswered.map(
      ({ node, reason }) => `${node} did not answer, so its clients count as silent: ${reason}`,
    );
  }
  const cause = isReachable
    ? `Waiting for the store${answer.error ? `: ${answer.error}` : ''}.`
    : 'The tidewater fleet process does not answer.';
  const last = samples.at(-1);
  return [
    last ? `${cause} The figures are from ${clockTime(serverStart + last.uptime_ms)}.` : cause,
  ];
}

/** @type {(id: string, count: number, expected: number, note: string) => void} */
function showFigure(id, count, expected, note) {
  fill(id, element('strong', number(count)), ` of ${number(expected)}`);
  fill(`${id}-note`, note || 'None missing');
}

function showFigures() {
  const { instances, elections, services } = answer.report;
  const empty = services.filter((service) => service.back === 0).length;
  const short = services.filter(isShort).length - empty;
  const note = empty + short > 0 ? `${number(empty)} empty, ${number(short)} short` : '';
  showFigure('instances', instances.back, instances.expected, missing('instances', instances));
  showFigure('services', services.length - empty, services.length, note);
  showFigure('elections', elections.led, elections.expected, missing('elections', elections));
}

function showPlots() {
  const timeOf = (sample) => serverStart + sample.uptime_ms;
  const to = Math.max(Date.now(), timeOf(samples.at(-1)));
  const recorded = Math.max(to - timeOf(samples[0]), SHORTEST_SPAN_MS);
  const from = to - Math.min(byId('span').value * 1000, recorded);
  const shown = samples.slice(
    Math.max(
      0,
      samples.findLastIndex((sample) => timeOf(sample) <= from),
    ),
  );
  const pointed =
    pointer === undefined
      ? undefined
      : shown.findLast((sample) => timeOf(sample) <= from + pointer * (to - from));
  const cursor = pointed && timeOf(pointed);
  fill('pointed', pointed ? `at ${clockTime(cursor)}` : '');

  for (const [kind, meanings] of Object.entries(STATES)) {
    const points = shown.map((sample) => ({
      time: timeOf(sample),
      followsGap: sample.follows_gap,
      counts: sample[kind],
    }));
    plot(byId(`${kind}-plot`), points, Object.keys(meanings), {
      from,
      to,
      isStale: isStale(),
      cursor,
    });
    const counts = (pointed ?? (isStale() ? undefined : answer.report))?.[kind];
    const entries = Object.entries(meanings).map(([state, title]) => {
      const entry = element('li', counts ? `${number(counts[state])} ${state}` : state);
      return Object.assign(colored(entry, state), { title });
    });
    fill(`${kind}-legend`, ...entries);
  }
}

/** @type {(...cells: (Node | string)[]) => HTMLElement} */
const row = (...cells) => element('tr', ...cells.map((cell) => element('td', cell)));

/** @type {(service: {name: string} & Record<string, number>) => HTMLElement} */
function serviceRow(service) {
  const parts = Object.keys(STATES.instances).map((state) => {
    const part = colored(element('span'), state);
    part.style.flexGrow = service[state];
    return part;
  });
  const bar = Object.assign(element('div', ...parts), { className: 'bar' });
  const back = `${number(service.back)} of ${number(service.expected)}`;
  const made = row(nameOf(service), back, bar, missing('instances', service));
  made.classList.toggle('empty', service.back === 0);
  return made;
}

/** @type {<T extends {name: string}>(id: string, items: T[], toRow: (item: T) => Node, wanted?: string) => void} */
function showRows(id, items, toRow, wanted = '') {
  const matching = items.filter((item) => nameOf(item).toLowerCase().includes(wanted));
  fill(id, ...matching.slice(0, MAX_ROWS).map(toRow));
  let note = '';
  if (matching.length > MAX_ROWS) note = `And ${number(matching.length - MAX_ROWS)} more.`;
  if (matching.length === 0) note = items.length > 0 ? 'None matches the filter.' : 'None.';
  fill(`${id}-note`, note);
}

function show() {
  const [text, color] = verdict();
  colored(byId('verdict'), color);
  fill('verdict', text);
  document.title = `${text} · Tidewater fleet`;
  document.body.classList.toggle('stale', isStale());
  fill('warning', warnings().join('\n'));
  byId('warning').hidden = warnings().length === 0;
  document.querySelector('main').hidden = !answer.report;
  if (!answer.report) return;
  showFigures();
  showPlots();
  const { services, leaderless } = answer.report;
  services.sort(worstFirst);
  showRows('service-rows', services, serviceRow, byId('filter').value.trim().toLowerCase());
  showRows('election-rows', leaderless, (it) => row(nameOf(it), STATES.elections[it.state]));
}

/** @type {(fromMs: number) => Promise<object>} */
async function fetchFleet(fromMs) {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const response = await fetch(`v1/fleet?samples_from=${fromMs}`, { signal });
  if (!response.ok) throw new Error(response.statusText);
  return response.json();
}

async function poll() {
  try {
    let next = await fetchFleet((samples.at(-1)?.uptime_ms ?? -1) + 1);
    if (samples.length > 0 && next.run !== answer.run) {
      next = await fetchFleet(0);
      samples = [];
    }
    answer = next;
    samples = [...samples, ...answer.samples].slice(-MAX_SAMPLES);
    serverStart = Date.now() - answer.uptime_ms;
    isReachable = true;
  } catch {
    isReachable = false;
  }
  setTimeout(poll, POLL_MS);
  show();
}

for (const svg of document.querySelectorAll('svg')) {
  svg.addEventListener('pointermove', (event) => {
    pointer = shareOfAxis(svg, event.clientX);
    showPlots();
  });
  svg.addEventListener('pointerleave', () => {
    pointer = undefined;
    showPlots();
  });
}
addEventListener('input', show);
addEventListener('resize', show);
poll();
