// Finds live instances by their keys.

import { get, watchStatus } from './api.js';
import { card, chips, h, notice, pill, route } from './dom.js';
import { timeline } from './timeline.js';

function describe(instance) {
  return card('',
    h('p', { class: 'facts' },
      pill(instance.state, 'info'), h('span', {}, chips(instance.binding)), h('span', {}, chips(instance.variables)),
      instance.overflowed && pill('overflowed', 'warn'),
      h('span', { class: 'muted' }, instance.deadline ? `Deadline ${instance.deadline}` : 'No deadline')),
    timeline(instance.evidence));
}

export async function showLookup(page, query, signal) {
  const rule = query.get('rule');
  const keys = query.getAll('key');
  const rules = h('select', { 'aria-label': 'Rule', change: () => (location.hash = route('lookup', { rule: rules.value })) });
  const form = h('form', { class: 'bar' }, h('h1', {}, 'Look up'), rules);
  page.append(form);
  watchStatus((status) => {
    if (rules.length) return;
    rules.append(new Option('Choose a rule', ''), ...status.rules.map((each) => new Option(each.name)));
    rules.value = rule ?? '';
  }, signal);
  if (!rule) return page.append(card('', notice('Choose a rule, and give a key, to see its live state and deadline.')));

  const { parameters } = await get('/v1/machine', { rule });
  const inputs = parameters.map((name) =>
    h('input', { name, 'aria-label': name, placeholder: name, value: keys.find((key) => key.startsWith(`${name}=`))?.slice(name.length + 1) }));
  form.append(...inputs, h('button', { class: 'primary' }, 'Find'));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const given = inputs.filter((input) => input.value).map((input) => ['key', `${input.name}=${input.value}`]);
    const target = route('lookup', [['rule', rule], ...given]);
    if (target === location.hash) dispatchEvent(new HashChangeEvent('hashchange'));
    else location.hash = target;
  });
  if (!keys.length) return;

  const found = await get('/v1/instances', [['rule', rule], ...keys.map((key) => ['key', key])]);
  page.append(...found.instances.map(describe));
  if (!found.instances.length) page.append(card('', notice('No live instance has these keys. It has ended, or never began.')));
  if (found.more) page.append(notice('There are more. Give another key to narrow them down.'));
}
