// Finds live instances by their keys.

import { get, watchStatus } from './api.js';
import { card, chips, dateAndClock, h, notice, offer, pill, route, table, update } from './dom.js';
import { gapColumns } from './gaps.js';
import { timeline } from './timeline.js';

/** Choosing a rule draws the page anew, and the list must keep the focus for the next arrow key. */
let wasChosen = false;

/** So does a look-up. This is the place in the form of the control that had the focus, or -1. */
let submittedFrom = -1;

function describe(instance) {
  return card('',
    h('p', { class: 'facts' },
      pill(instance.state, 'info'), h('span', {}, chips(instance.binding)), h('span', {}, chips(instance.variables)),
      instance.in_doubt && pill('in doubt', 'warn'), instance.old_text && pill('old text'),
      instance.overflowed && pill('overflowed', 'warn'),
      h('span', { class: 'muted' }, instance.deadline ? `Deadline ${instance.deadline}` : 'No deadline')),
    timeline(instance.evidence));
}

function results(found) {
  if (found.suspended) return notice(`The rule is suspended, because ${found.suspended}. So the state of these keys is not known.`, 'bad');
  const missing = found.missing_keys.join(' and ');
  const none = found.in_doubt || missing ? 'The accepted events leave no live instance with these keys.' : 'No live instance has these keys. It has ended, or had not begun by then.';
  return [
    notice(found.as_of ? ['The rule has been judged up to ', dateAndClock(found.as_of), ' UTC. Later events do not show yet.'] : 'The rule is not judging these keys now.'),
    found.instances.map(describe),
    !found.instances.length && found.as_of && card('', notice(none)),
    found.in_doubt && card('In doubt',
      notice(`A gap may have changed this${missing && `, for some ${missing}`}.`, 'warn'), table(gapColumns(), found.gaps)),
    missing && notice(`Only all keys together show whether a gap hides an instance. To tell for one, also give ${missing}.`),
    found.more && notice('There are more. Give another key to narrow them down.'),
  ];
}

export async function showLookup(page, query, signal) {
  const rule = query.get('rule');
  const keys = query.getAll('key');
  const rules = h('select', { 'aria-label': 'Rule', change: choose });
  const form = h('form', { class: 'bar' }, h('h1', {}, 'Look up'), rules);
  page.append(form);
  if (wasChosen) rules.focus();
  wasChosen = false;
  const focused = submittedFrom;
  submittedFrom = -1;

  function choose() {
    wasChosen = true;
    location.hash = route('lookup', { rule: rules.value });
  }
  watchStatus((status) => {
    offer(rules, 'Choose a rule', status.rules.map((each) => each.name), rule ?? '');
  }, signal);
  if (!rule) return page.append(card('', notice('Choose a rule, and give a key, to see its live state and deadline.')));

  const { parameters } = await get('/v1/machine', { rule });
  const inputs = parameters.map((name) =>
    h('input', { name, 'aria-label': name, placeholder: name, value: keys.find((key) => key.startsWith(`${name}=`))?.slice(name.length + 1) }));
  form.append(...inputs, h('button', { class: 'primary' }, 'Find'));
  const control = form.elements[focused];
  control?.focus();
  control?.setSelectionRange?.(control.value.length, control.value.length);
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    submittedFrom = [...form.elements].indexOf(document.activeElement);
    const given = inputs.filter((input) => input.value).map((input) => ['key', `${input.name}=${input.value}`]);
    const target = route('lookup', [['rule', rule], ...given]);
    if (target === location.hash) dispatchEvent(new HashChangeEvent('hashchange'));
    else location.hash = target;
  });
  if (!keys.length && parameters.length) return;

  const look = () => get('/v1/instances', [['rule', rule], ...keys.map((key) => ['key', key])]);
  const list = h('div');
  const trouble = h('div', { role: 'status' });
  page.append(trouble, list);
  if (keys.some((key) => /=\s|\s$/.test(key))) page.append(notice('A key here starts or ends with a blank, which counts as part of it.', 'warn'));
  const refresh = () => look().then((found) => {
    update(list, results(found));
    update(trouble);
  }, (error) => update(trouble, notice(`${list.hasChildNodes() ? 'This may be out of date: ' : ''}${error.message}`, 'bad')));
  await refresh();
  watchStatus(refresh, signal);
}
