// Draws a rule as a column of states. Each line of a state has an arrow to the state that it enters.
// Unlike a free layout, this stays readable with long guards, and with many lines between two states.

import { h, svg } from './dom.js';

const HEAD = 34;
const LINE = 26;
const GAP = 16;
const LANE = 20;
const CHARACTER = 7.3;
const LONGEST_LABEL = 64;

/** The line that each step took. Lines that differ only in their guards cannot be told apart, so all are marked. */
function stepsByLine(machine, steps, lastFails) {
  const taken = new Map();
  steps.forEach((step, i) => {
    const lines = machine.states.find((state) => state.name === step.from)?.lines ?? [];
    const fitting = lines.filter((line) =>
      (step.deadline ? line.events.length === 0 : line.events.includes(step.event)) && (line.to ?? step.from) === step.to);
    const alike = fitting.filter((line) => line.fails === (lastFails && i === steps.length - 1));
    for (const line of alike.length ? alike : fitting) taken.set(line, [...(taken.get(line) ?? []), i + 1]);
  });
  return taken;
}

export function diagram(machine, steps = [], lastFails = false) {
  const taken = stepsByLine(machine, steps, lastFails);
  const visited = new Set(steps.flatMap((step) => [step.from, step.to]));
  const lines = machine.states.flatMap((state) => state.lines);
  const targets = [...new Set(lines.map((line) => line.to).filter(Boolean))];
  const states = targets.includes('done') ? [...machine.states, { name: 'done', lines: [] }] : machine.states;
  const width = 56 + CHARACTER * Math.min(LONGEST_LABEL, Math.max(30, ...lines.map((line) => line.label.length)));
  const heightOf = (state) => HEAD + LINE * state.lines.length + (state.lines.length ? 6 : 0);
  const tops = new Map();
  let bottom = 2;
  for (const state of states) {
    tops.set(state.name, bottom);
    bottom += heightOf(state) + GAP;
  }

  function arrow(line, y, tone) {
    const end = tops.get(line.to) + HEAD / 2;
    const x = width + 24 + LANE * targets.indexOf(line.to);
    const turn = end > y ? 8 : -8;
    const path = `M${width} ${y}H${x - 8}q8 0 8 ${turn}V${end - turn}q0 ${turn} -8 ${turn}H${width + 3}m6 -4l-6 4l6 4`;
    return svg('path', { class: `arrow ${tone}`, d: path });
  }

  const arrows = [];
  function row(line, y) {
    const tone = taken.has(line) ? `taken ${line.fails ? 'bad' : ''}` : '';
    if (line.to) arrows[tone ? 'push' : 'unshift'](arrow(line, y, tone));
    const label = line.label.length > LONGEST_LABEL ? `${line.label.slice(0, LONGEST_LABEL - 1)}…` : line.label;
    return svg('g', { class: `line ${tone} ${line.fails ? 'fails' : ''}` },
      svg('title', {}, line.label),
      svg('rect', { x: 6, y: y - LINE / 2 + 1, width: width - 10, height: LINE - 2, rx: 5 }),
      tone && svg('circle', { cx: 21, cy: y, r: 9 }),
      tone && svg('text', { class: 'order', x: 21, y }, taken.get(line).at(-1)),
      svg('text', { x: 38, y }, label));
  }

  const boxes = states.map((state) => {
    const top = tops.get(state.name);
    return svg('g', { class: `state ${visited.has(state.name) ? 'visited' : ''}` },
      svg('rect', { x: 2, y: top, width: width - 2, height: heightOf(state), rx: state.lines.length ? 9 : HEAD / 2 }),
      svg('text', { class: 'name', x: 16, y: top + HEAD / 2 }, state.name),
      state.lines.map((line, i) => row(line, top + HEAD + LINE * (i + 0.5))));
  });
  const across = width + 16 + LANE * targets.length;
  const size = { width: across, viewBox: `0 0 ${across} ${bottom - GAP + 2}` };
  return h('div', { class: 'scroll' },
    svg('svg', { class: 'diagram', role: 'img', 'aria-label': `The states of ${machine.name}`, ...size }, arrows, boxes));
}
