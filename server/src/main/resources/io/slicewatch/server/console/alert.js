// One verdict: its evidence beside its rule.

import { get, verdicts } from './api.js';
import { diagram } from './diagram.js';
import { card, chips, h, notice, pill, route, table, verdictPill } from './dom.js';
import { timeline } from './timeline.js';

const PAGES_SEARCHED = 20;

async function find(from, id) {
  for (let cursor = from, pages = 0; pages < PAGES_SEARCHED; pages++) {
    const page = await verdicts({ from: cursor });
    const verdict = page.found.find((each) => each.id === id);
    if (verdict) return verdict;
    if (page.next >= page.end) break;
    cursor = page.next;
  }
  throw new Error('This verdict is not stored here. It may have expired.');
}

const GAP_COLUMNS = [
  ['Source', (gap) => h('bdi', {}, gap.source)],
  ['Cause', (gap) => gap.cause],
  ['From', (gap) => gap.from ?? 'the start'],
  ['Until', (gap) => gap.until ?? 'still open'],
  ['Gap', (gap) => h('code', {}, gap.id)],
];

async function drawRule(verdict) {
  const machine = await get('/v1/machine', { rule: verdict.rule }).catch(() => undefined);
  if (!machine) return notice('This rule is no longer in force.');
  const same = machine.version === verdict.version;
  return [
    !same && notice('The rule has changed since this verdict. This is its present text.', 'warn'),
    machine.about && h('p', { class: 'muted' }, machine.about),
    diagram(machine, same ? verdict.evidence : [], verdict.verdict === 'violation'),
  ];
}

export async function showAlert(page, query) {
  const verdict = await find(query.get('from') ?? 0, query.get('id'));
  const keys = Object.entries(verdict.binding).map(([name, value]) => ['key', `${name}=${value}`]);
  const tone = verdict.verdict === 'violation' ? 'bad' : 'warn';
  page.append(
    h('div', { class: 'bar' },
      verdictPill(verdict),
      h('h1', {}, h('bdi', {}, verdict.message || 'The cluster cannot be sure')),
      /^https?:\/\//.test(verdict.runbook) && h('a', { class: 'button', href: verdict.runbook, target: '_blank' }, 'Runbook'),
      keys.length > 0 && h('a', { class: 'button', href: route('lookup', [['rule', verdict.rule], ...keys]) }, 'Live instance')),
    h('p', { class: 'facts' },
      h('a', { href: route('rule', { name: verdict.rule }) }, verdict.rule),
      h('span', {}, chips(verdict.binding)),
      verdict.owner && pill(verdict.owner), verdict.severity && pill(verdict.severity), verdict.shadow && pill('shadow'),
      h('span', { class: 'muted' }, verdict.time), h('code', { class: 'muted' }, verdict.id)),
    verdict.withdraws ? h('p', {}, h('a', { href: route('alerts', { text: verdict.withdraws }) }, 'The violation that this withdraws')) : '',
    verdict.reason ? notice(verdict.reason, 'warn') : '',
    h('div', { class: 'pair' },
      card('What happened', verdict.evidence.length ? timeline(verdict.evidence, tone) : notice('No step is on record.')),
      card('The path through the rule', await drawRule(verdict))),
    verdict.gaps ? card('The gaps that it hangs on', table(GAP_COLUMNS, verdict.gaps)) : '');
}
