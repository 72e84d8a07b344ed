// Draws counts by state over time, as stacked areas in an SVG element.

/** @typedef {Record<string, number>} Counts Counts by state, and their sum as `expected`. */
/** @typedef {{time: number, followsGap: boolean, counts: Counts}} Point `time` is Unix ms. */
/** @typedef {{from: number, to: number, isStale: boolean, cursor?: number}} Frame */

const MARGIN = { left: 58, right: 8, top: 10, bottom: 24 };
const TIME_STEPS_SECONDS = [5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600];
const LABEL_WIDTH = 90;
const LABEL_HEIGHT = 40;

/** @type {(parent: Element, tag: string, attributes: object, text?: string) => void} */
function add(parent, tag, attributes, text = '') {
  const shape = document.createElementNS(parent.namespaceURI, tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  parent.append(shape);
}

/**
 * The smallest of 1, 2, 5, 10, 20 and so on that is at least `least`.
 * @type {(least: number) => number}
 */
function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(Math.max(least, 1)));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= least);
}

/**
 * Splits the points where the fleet's state was unknown, so that no area spans such a time.
 * @type {(points: Point[]) => Point[][]}
 */
function unbrokenRuns(points) {
  const runs = [];
  for (const point of points) {
    if (point.followsGap || runs.length === 0) runs.push([]);
    runs.at(-1).push(point);
  }
  return runs;
}

/**
 * How far along the time axis a pointer is, from 0 to 1.
 * @type {(svg: Element, clientX: number) => number}
 */
export function shareOfAxis(svg, clientX) {
  const { left, width } = svg.getBoundingClientRect();
  return (clientX - left - MARGIN.left) / (width - MARGIN.left - MARGIN.right);
}

/** @type {(svg: Element, points: Point[], states: string[], frame: Frame) => void} */
export function plot(svg, points, states, { from, to, isStale, cursor }) {
  const { width, height } = svg.getBoundingClientRect();
  const { left, top } = MARGIN;
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const most = Math.max(1, ...points.map((point) => point.counts.expected));
  const x = (time) => left + (Math.max(0, time - from) / (to - from)) * (right - left);
  const y = (count) => bottom - (count / most) * (bottom - top);
  svg.replaceChildren();

  const countStep = roundStep((most * LABEL_HEIGHT) / (bottom - top));
  for (let count = 0; count <= most; count += countStep) {
    add(svg, 'line', { x1: left - 4, x2: right, y1: y(count), y2: y(count) });
    add(
      svg,
      'text',
      { x: left - 8, y: y(count) + 4, 'text-anchor': 'end' },
      count.toLocaleString(),
    );
  }
  const leastSeconds = ((to - from) / 1000) * (LABEL_WIDTH / (right - left));
  const timeStep = 1000 * (TIME_STEPS_SECONDS.find((step) => step >= leastSeconds) ?? 3600);
  const lastLabel = right - LABEL_WIDTH / 4;
  for (
    let time = Math.ceil(from / timeStep) * timeStep;
    time < to && x(time) < lastLabel;
    time += timeStep
  ) {
    add(svg, 'line', { x1: x(time), x2: x(time), y1: bottom, y2: bottom + 4 });
    add(svg, 'text', { x: x(time), y: height - 6, 'text-anchor': 'middle' }, clockTime(time));
  }

  const runs = unbrokenRuns(points);
  runs.forEach((run, index) => {
    let floor = run.map(() => 0);
    for (const state of states.filter((name) => run.some((point) => point.counts[name] > 0))) {
      const ceiling = run.map((point, at) => floor[at] + point.counts[state]);
      const edge = (counts) => counts.map((count, at) => `${x(run[at].time)},${y(count)}`);
      const outline = [...edge(ceiling), ...edge(floor).reverse()].join(' ');
      add(svg, 'polygon', { points: outline, fill: `var(--${state})`, class: state });
      floor = ceiling;
    }
    const gapEnd = runs[index + 1]?.[0].time ?? (isStale ? to : undefined);
    if (gapEnd === undefined) return;
    const [start, end] = [x(run.at(-1).time), x(gapEnd)];
    add(svg, 'rect', { x: start, y: top, width: end - start, height: bottom - top, class: 'gap' });
    if (end - start > LABEL_WIDTH) {
      const middle = { x: (start + end) / 2, y: (top + bottom) / 2, 'text-anchor': 'middle' };
      add(svg, 'text', middle, 'no answer');
    }
  });
  if (cursor !== undefined) {
    add(svg, 'line', { x1: x(cursor), x2: x(cursor), y1: top, y2: bottom, class: 'cursor' });
  }
}

/** @type {(time: number) => string} */
export function clockTime(time) {
  return new Date(time).toLocaleTimeString([], { hourCycle: 'h23' });
}
