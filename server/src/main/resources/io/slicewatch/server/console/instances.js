// Lists a rule's live instances by state and age, the oldest first.

import { get, watchStatus } from './api.js';
import { card, chips, count, dateAndClock, duration, h, notice, offer, pill, route, table, update } from './dom.js';
import { isGoingBack } from './places.js';

const PAGE = 100;

const AGES = [['Any age', ''], ['Over 1 minute', 60e3], ['Over 10 minutes', 600e3], ['Over 1 hour', 3600e3], ['Over 1 day', 86400e3], ['Over 7 days', 7 * 86400e3]];

/** A filter draws the page anew. This is the label of the one that must keep the focus. */
let changed;

/** The last list that had grown past one page, for going back to it. */
let long;

function columns(rule, asOf) {
  const lookup = (instance) => route('lookup', [['rule', rule], ...Object.entries(instance.binding).map((key) => ['key', key.join('=')])]);
  return [
    ['Keys', (instance) => h('a', { href: lookup(instance) }, chips(instance.binding), !Object.keys(instance.binding).length && 'The whole trace')],
    ['State', (instance) => [pill(instance.state, 'info'), instance.in_doubt && pill('in doubt', 'warn'), instance.old_text && pill('old text'),
      instance.overflowed && pill('overflowed', 'warn')]],
    ['Variables', (instance) => chips(instance.variables)],
    ['Since', (instance) => dateAndClock(instance.since)],
    ['Deadline', (instance) => (instance.deadline ? dateAndClock(instance.deadline) : 'None')],
    ['Age', (instance) => duration(Math.max(0, new Date(asOf) - new Date(instance.since))), true],
  ];
}

export async function showInstances(page, query, signal) {
  const [rule, state, age] = ['rule', 'state', 'older_than_ms'].map((name) => query.get(name) ?? '');
  const go = (changes) => {
    changed = document.activeElement?.ariaLabel;
    const wanted = Object.entries({ rule, state, older_than_ms: age, ...changes });
    location.hash = route('instances', wanted.filter(([, value]) => value));
  };
  const rules = h('select', { 'aria-label': 'Rule', change: () => go({ rule: rules.value, state: '' }) });
  const states = h('select', { 'aria-label': 'State', change: () => go({ state: states.value }) });
  const ages = h('select', { 'aria-label': 'Age', change: () => go({ older_than_ms: ages.value }) }, AGES.map(([text, ms]) => new Option(text, ms)));
  if (!AGES.some(([, ms]) => String(ms) === age)) ages.append(new Option(`Over ${duration(Number(age))}`, age));
  ages.value = age;
  page.append(h('div', { class: 'bar' }, h('h1', {}, 'Instances'), rules, states, ages));
  [rules, states, ages].find((select) => select.ariaLabel === changed)?.focus();
  changed = undefined;
  watchStatus((status) => {
    offer(rules, 'Choose a rule', status.rules.map((each) => each.name), rule);
    offer(states, 'Any state', Object.keys(status.rules.find((each) => each.name === rule)?.instances_by_state ?? {}), state);
  }, signal);
  if (!rule) return page.append(card('', notice('Choose a rule, to see what it is waiting for now.')));

  const list = h('div');
  const trouble = h('div', { role: 'status' });
  let instances = [];
  let asOf;
  let isReading = false;

  /** Reads one more page. A long search answers with empty pages until it has ended. */
  async function read(from) {
    let cursor = from;
    let found;
    do {
      found = await get('/v1/instances', { rule, limit: PAGE, older_than_ms: age || 0, ...(state && { state }), ...(cursor && { cursor }) });
      cursor = found.next;
    } while (cursor && !found.instances.length && !signal.aborted);
    instances = [...(from ? instances : []), ...found.instances];
    // Rows of the first page may have ended since, so the list keeps that page's time.
    asOf = from ? asOf : found.as_of;
    long = from && { address: String(query), instances, asOf, found };
    draw(found);
  }

  function draw(found) {
    update(trouble);
    update(list, found.suspended ? notice(`The rule is suspended, because ${found.suspended}.`, 'bad') : results(found));
  }

  function readOnClick(cursor) {
    if (isReading) return;
    isReading = true;
    read(cursor).catch((error) => {
      update(trouble, notice(error.message, 'bad'));
      trouble.scrollIntoView({ block: 'nearest' });
    }).finally(() => { isReading = false; });
  }

  const results = (found) => [
    found.in_doubt && notice('Events may be missing, and so may instances.', 'warn'),
    card('', instances.length ? table(columns(rule, asOf), instances) : notice('No live instance is in that state and that old.')),
    h('footer', {},
      found.as_of ? [`${count(instances.length)} listed, as of `, dateAndClock(asOf ?? found.as_of), found.as_of === asOf ? ' UTC. ' : ' UTC or, on later pages, since. '] : 'The rule has judged nothing yet. ',
      h('button', { click: () => readOnClick() }, 'Refresh'), ' ',
      found.next && h('button', { click: () => readOnClick(found.next) }, 'Show more')),
  ];

  if (isGoingBack && long?.address === String(query)) {
    ({ instances, asOf } = long);
    draw(long.found);
  } else {
    await read();
  }
  page.append(list, trouble);
}
