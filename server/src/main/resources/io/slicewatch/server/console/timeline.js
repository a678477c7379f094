// The steps of an instance, in order.

import { chips, dateAndClock, duration, h, pill } from './dom.js';

function describe(step) {
  if (!step.deadline) return [h('b', {}, step.event), ' from ', h('bdi', { class: 'source' }, step.source || 'an unnamed source')];
  return [h('b', {}, 'The deadline passed'), step.expected?.length > 0 && ` with no ${step.expected.join(' or ')}`];
}

/** The tone colours the last step. */
export function timeline(steps, tone = '') {
  return h('ol', { class: 'timeline' }, steps.map((step, i) => {
    const elapsed = i > 0 && step.time && steps[i - 1].time && `+${duration(new Date(step.time) - new Date(steps[i - 1].time))}`;
    const reached = steps[i - 1]?.to;
    const omitted = reached && step.from && reached !== step.from
      && h('li', { class: 'muted' }, h('span', { class: 'step' }, '⋮'), `Steps are left out here, from ${reached} to ${step.from}`);
    return [omitted, h('li', { class: i === steps.length - 1 ? tone : '' },
      h('span', { class: 'step' }, i + 1),
      h('div', {},
        h('div', {}, describe(step), step.dropped && pill('dropped', 'warn')),
        h('div', { class: 'muted facts' },
          step.time && dateAndClock(step.time), elapsed && h('span', {}, elapsed),
          step.from && h('span', {}, `${step.from} → ${step.to}`)),
        h('div', {}, chips(step.fields), step.trace && chips({ trace: step.trace })),
        step.variables && h('div', {}, h('span', { class: 'muted' }, 'The instance held '), chips(step.variables))))];
  }));
}
