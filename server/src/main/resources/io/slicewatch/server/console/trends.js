// One rule's events, verdicts and lag over time, as small charts on one time axis.

import { get, sleep } from './api.js';
import { card, count, duration, h, notice, svg, update } from './dom.js';

const WIDTH = 600;
const HEIGHT = 100;
const SPANS = [['5 minutes', 5], ['hour', 60], ['6 hours', 360], ['day', 1440]];

/** It outlasts the page, so that rules can be compared. */
let minutes = 60;

const iso = (ms) => new Date(ms).toISOString();

/** It has the month and day too, if the chart has more than one day. */
const clock = (ms, { from, until }) =>
  iso(ms).slice(iso(from).slice(0, 10) === iso(until).slice(0, 10) ? 11 : 5, 19).replace('T', ' ');

const rate = (n) => (n < 10 ? n.toFixed(1) : count(n));

function chart(title, tone, trends, summary, shapes) {
  return h('figure', { class: `trend ${tone}` },
    h('figcaption', {}, h('b', {}, title), h('span', { class: 'muted' }, summary)),
    svg('svg', { role: 'img', 'aria-label': `${title}: ${summary}`, viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: 'none' }, shapes),
    h('div', { class: 'muted' }, h('time', {}, clock(trends.from, trends)), h('time', {}, `${clock(trends.until, trends)} UTC`)));
}

function bars(title, tone, trends, counts) {
  const most = Math.max(1, ...counts);
  const width = WIDTH / counts.length;
  const bucketMs = (trends.until - trends.from) / counts.length;
  const shapes = counts.flatMap((n, i) => {
    const height = Math.max(3, (HEIGHT * n) / most);
    return n ? svg('rect', { x: i * width, y: HEIGHT - height, width: width - 2, height },
      svg('title', {}, `${count(n)} in ${duration(bucketMs)} from ${clock(trends.from + i * bucketMs, trends)}`)) : [];
  });
  return chart(title, tone, trends, `${trends.partial ? 'at least ' : ''}${count(counts.reduce((a, b) => a + b))} in all`, shapes);
}

/** The line breaks where a value is not known. */
function line(title, trends, member, format) {
  const values = trends.points.map((point) => point[member]);
  const known = values.filter((value) => value !== undefined);
  const most = known.reduce((a, b) => Math.max(a, b), 0);
  const path = trends.points.map(({ time }, i) => {
    if (values[i] === undefined) return '';
    const place = `${(WIDTH * (Date.parse(time) - trends.from)) / (trends.until - trends.from)} ${HEIGHT * (1 - values[i] / (most || 1))}`;
    return values[i - 1] === undefined ? `M${place}h0` : `L${place}`;
  });
  const summary = known.length ? `last ${format(known.at(-1))}, most ${known.length < values.length ? 'at least ' : ''}${format(most)}` : 'not known yet';
  return chart(title, 'info', trends, summary, svg('path', { d: path.join('') }));
}

function charts(answer) {
  const trends = { ...answer, from: Date.parse(answer.from), until: Date.parse(answer.until) };
  return [
    bars('Violations', 'bad', trends, trends.violations),
    bars('Suspects', 'warn', trends, trends.suspects),
    bars('Drops, gaps and withdrawals', 'warn', trends, trends.other_inconclusive),
    line('Events a second', trends, 'events_per_second', rate),
    line('Lag', trends, 'lag_ms', duration),
    trends.partial && notice('There are too many verdicts to count. The newest are left out: choose a shorter time.', 'warn'),
  ];
}

export function trendsOf(rule, signal) {
  const body = h('div', { class: 'trends' });
  const trouble = h('div');
  const span = h('select', { 'aria-label': 'Time shown', change: refresh }, SPANS.map(([name, value]) => new Option(`The last ${name}`, value)));
  span.value = minutes;

  async function refresh() {
    const asked = (minutes = Number(span.value));
    try {
      const answer = await get('/v1/trends', { rule, minutes });
      if (asked === minutes) update(body, charts(answer));
      update(trouble);
    } catch (error) {
      update(trouble, notice(`The trends could not be read: ${error.message}`, 'bad'));
    }
  }

  async function follow() {
    for (; !signal.aborted; await sleep(Math.min(minutes, 30) * 1000)) {
      if (!document.hidden || !body.hasChildNodes()) await refresh();
    }
  }
  follow();
  return card('Trends', h('div', { class: 'bar' }, span), trouble, body);
}
