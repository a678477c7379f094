// The steps of an instance, in order.

import { chips, clock, duration, h } from './dom.js';

function describe(step) {
  if (!step.deadline) return [h('b', {}, step.event), ' from ', h('bdi', { class: 'source' }, step.source || 'an unnamed source')];
  return [h('b', {}, 'The deadline passed'), step.expected?.length > 0 && ` with no ${step.expected.join(' or ')}`];
}

/** The tone colours the last step. */
export function timeline(steps, tone = '') {
  return h('ol', { class: 'timeline' }, steps.map((step, i) => {
    const elapsed = i > 0 && step.time && steps[i - 1].time && `+${duration(new Date(step.time) - new Date(steps[i - 1].time))}`;
    return h('li', { class: i === steps.length - 1 ? tone : '' },
      h('span', { class: 'step' }, i + 1),
      h('div', {},
        h('div', {}, describe(step)),
        h('div', { class: 'muted facts' },
          step.time && clock(step.time), elapsed && h('span', {}, elapsed),
          step.from && h('span', {}, `${step.from} → ${step.to}`)),
        h('div', {}, chips(step.fields), step.trace && chips({ trace: step.trace }))));
  }));
}
