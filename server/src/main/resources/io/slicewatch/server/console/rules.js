// The rules with their counts, and one rule in full.

import { get, watchStatus } from './api.js';
import { diagram } from './diagram.js';
import { card, chips, count, duration, h, notice, pill, route, table, update } from './dom.js';
import { muteCard, mutePill, watchMutes } from './mutes.js';
import { isPartial, partialNotices, total } from './partial.js';
import { trendsOf } from './trends.js';

const SHOWN = 300;

const counted = (counts) =>
  chips(Object.fromEntries(Object.entries(counts).filter(([, n]) => n > 0).map(([name, n]) => [name, count(n)])));

const UNKNOWN_MUTES = 'The mutes cannot be read now.';

const described = (rule, status, mutes) =>
  ({ ...rule, isBlind: status.blind_rules.includes(rule.name), mutes: mutes?.get(rule.name) ?? [] });

function flags(rule) {
  return [
    rule.isBlind && pill('blind', 'bad'),
    rule.in_doubt && !rule.isBlind && pill('some keys in doubt', 'warn'),
    rule.suspended && pill(`suspended: ${rule.suspended}`, 'bad'),
    mutePill(rule.mutes),
    rule.waits_for && pill(`waits for ${rule.waits_for}`, 'warn'),
    rule.partial && pill('partly counted', 'warn'),
    !rule.partial && !rule.suspended && rule.matches === 0 && rule.instances === 0 && pill('no match since its shards started', 'warn'),
    rule.undeclared_types.length > 0 && pill(`no source declares ${rule.undeclared_types.join(', ')}`, 'warn'),
    rule.shadow && pill('shadow'),
  ].filter(Boolean);
}

const COLUMNS = [
  ['Rule', (rule) => [h('a', { href: route('rule', { name: rule.name }) }, rule.name), flags(rule), h('div', { class: 'muted' }, rule.about)]],
  ['By state', (rule) => counted(rule.instances_by_state)],
  ['Instances', (rule) => total(rule.instances, rule.partial), true],
  ['Matches', (rule) => (rule.suspended ? '–' : total(rule.matches, rule.partial)), true],
  ['Steps a second', (rule) => total(rule.steps_per_second, rule.partial), true],
  ['Lag', (rule) => total(rule.lag_ms, rule.partial, duration), true],
];

export function showRules(page, query, signal) {
  let status, mutes;
  const [list, trouble] = [h('div'), h('div')];
  const text = h('input', { type: 'search', 'aria-label': 'Filter', placeholder: 'Name', input: filter });
  text.value = query.get('text') ?? '';
  page.append(h('div', { class: 'bar' }, h('h1', {}, 'Rules'), text), card('', list), trouble);

  function filter() {
    history.replaceState(null, '', route('rules', text.value ? { text: text.value } : {}));
    draw();
  }

  function draw() {
    if (!status) return;
    const rules = status.rules.map((rule) => described(rule, status, mutes));
    if (!rules.length) {
      return update(list, isPartial(status, 'rules') ? partialNotices(status)[0] : notice('No rules yet. Load some with "slicewatch rules apply".'));
    }
    const found = rules.filter((rule) => rule.name.toLowerCase().includes(text.value.trim().toLowerCase()));
    found.sort((a, b) => flags(b).length - flags(a).length);
    update(list,
      partialNotices(status),
      table(COLUMNS, found.slice(0, SHOWN), (rule) => ({ 'data-key': rule.name })),
      h('footer', {}, `${count(Math.min(found.length, SHOWN))} of ${count(rules.length)}. Matches are counted since each shard last started or moved.`));
  }
  watchStatus((latest) => {
    status = latest;
    draw();
  }, signal);
  watchMutes({}, (latest) => {
    mutes = latest;
    update(trouble, !mutes && notice(UNKNOWN_MUTES));
    draw();
  }, signal);
}

export async function showRule(page, query, signal) {
  const machine = await get('/v1/machine', { rule: query.get('name') });
  const readAt = performance.now();
  const facts = h('p', { class: 'facts' });
  const body = h('div', { class: 'pair' });
  const muting = h('div');
  let drawn, mutes;
  function draw(latest) {
    if (latest.text !== drawn) body.replaceChildren(card('Text', h('pre', { class: 'scroll' }, latest.text)), card('States', diagram(latest)));
    drawn = latest.text;
  }
  draw(machine);
  page.append(
    h('div', { class: 'bar' },
      h('h1', {}, machine.name),
      h('a', { class: 'button', href: route('alerts', { rule: machine.name }) }, 'Alerts'),
      h('a', { class: 'button', href: route('instances', { rule: machine.name }) }, 'Instances'),
      h('a', { class: 'button', href: route('lookup', { rule: machine.name }) }, 'Look up a key')),
    facts,
    muting,
    body,
    trendsOf(machine.name, signal));
  watchMutes({}, (latest) => {
    mutes = latest;
    update(muting, mutes ? muteCard(mutes.get(machine.name) ?? []) : notice(UNKNOWN_MUTES));
  }, signal);
  watchStatus((status) => {
    const rule = status.rules.find((each) => each.name === machine.name);
    if (rule) update(facts, `Instances: ${total(rule.instances, rule.partial)}`, counted(rule.instances_by_state), flags(described(rule, status, mutes)));
    else update(facts, isPartial(status, 'rules') ? partialNotices(status)[0] : status.askedAt > readAt && notice('This rule is no longer in force.', 'warn'));
    if (rule) get('/v1/machine', { rule: machine.name }).then(draw, () => {});
  }, signal);
}
