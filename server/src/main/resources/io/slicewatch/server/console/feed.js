// The live list of verdicts. It keeps the newest few thousand, and skips ahead in a storm.

import { sleep, verdicts, watchStatus } from './api.js';
import { card, chips, clock, count, h, notice, pill, route, table, verdictPill } from './dom.js';

const KEPT = 5000;
const SHOWN = 200;
const PAGES_AT_ONCE = 8;
const FIRST_STRETCH = 200;

/** What has been read, for one choice of rule. It outlives the page, so going back is instant. */
let feed;

async function readOlder(from) {
  const start = Math.max(0, from.oldest - from.stretch);
  const older = [];
  let pages = 0;
  for (let cursor = start; cursor < from.oldest && pages++ < PAGES_AT_ONCE; ) {
    const page = await verdicts({ ...from.query, from: cursor });
    older.push(...page.found);
    cursor = page.next;
  }
  const known = new Set(from.kept.map((verdict) => verdict.id));
  from.kept = [...from.kept, ...older.reverse().filter((verdict) => !known.has(verdict.id))].slice(0, KEPT);
  from.skipped ||= pages > PAGES_AT_ONCE;
  from.oldest = start;
  from.stretch *= older.length < SHOWN ? 4 : 1;
}

async function follow(from, signal, changed) {
  for (let behind = 0; !signal.aborted; await sleep(behind ? 0 : 300)) {
    try {
      const page = await verdicts({ ...from.query, from: from.next, wait_ms: 5000 });
      if (signal.aborted) return;
      const known = new Set(from.kept.map((verdict) => verdict.id));
      from.kept = [...page.found.reverse().filter((verdict) => !known.has(verdict.id)), ...from.kept].slice(0, KEPT);
      behind = page.next < page.end ? behind + 1 : 0;
      from.skipped ||= behind > PAGES_AT_ONCE;
      from.next = behind > PAGES_AT_ONCE ? page.end : page.next;
      if (page.found.length) changed();
    } catch {
      await sleep(1000);
    }
  }
}

const link = (verdict) => route('alert', { from: verdict.cursor, id: verdict.id });

const COLUMNS = [
  ['Time (UTC)', (verdict) => clock(verdict.time)],
  ['Verdict', (verdict) => [verdictPill(verdict), verdict.shadow && pill('shadow')]],
  ['Rule', (verdict) => h('a', { href: link(verdict) }, verdict.rule)],
  ['Keys', (verdict) => chips(verdict.binding)],
  ['Message', (verdict) => h('bdi', {}, verdict.message || verdict.reason)],
];

function matches(verdict, kind, text) {
  const words = [verdict.id, verdict.message, verdict.owner, verdict.severity, ...Object.values(verdict.binding)];
  return (!kind || verdict.verdict === kind) && words.join('\n').toLowerCase().includes(text.trim().toLowerCase());
}

export async function showFeed(page, query, signal) {
  const rule = query.get('rule') ?? '';
  const list = h('div', {}, notice('Reading verdicts…'));
  let shown = SHOWN;
  const text = h('input', { type: 'search', 'aria-label': 'Filter', placeholder: 'Key, message, owner or ID', input: draw });
  const kind = h('select', { 'aria-label': 'Verdict', change: draw },
    new Option('All verdicts', ''), new Option('Violations', 'violation'), new Option('Inconclusive', 'inconclusive'));
  const rules = h('select', { 'aria-label': 'Rule', change: () => (location.hash = route('alerts', { rule: rules.value })) });
  const live = h('input', { type: 'checkbox', checked: '', change: draw });
  const bar = h('div', { class: 'bar' }, h('h1', {}, 'Alerts'), text, rules, kind, h('label', {}, live, 'Live'));
  page.append(bar, card('', list));
  watchStatus((status) => {
    if (rules.length === status.rules.length + 1) return;
    rules.replaceChildren(new Option('All rules', ''), ...status.rules.map((each) => new Option(each.name)));
    rules.value = rule;
  }, signal);

  function draw() {
    if (!feed) return;
    const found = feed.kept.filter((verdict) => matches(verdict, kind.value, text.value));
    const more = async () => {
      shown += SHOWN;
      if (found.length < shown) await readOlder(feed);
      draw();
    };
    const open = (verdict) => ({ class: 'link', click: () => (location.hash = link(verdict)) });
    const hasMore = found.length > shown || (feed.oldest > 0 && feed.kept.length < KEPT);
    list.replaceChildren(
      found.length ? table(COLUMNS, found.slice(0, shown), open) : notice('No verdicts here. New ones appear as they come.'),
      h('footer', {},
        `${count(found.length)} of the newest ${count(feed.kept.length)}`,
        feed.skipped && '. Some of a storm are left out; "slicewatch alerts" lists them all',
        hasMore && h('button', { click: more }, 'Older')));
  }

  if (feed?.rule !== rule) {
    feed = undefined;
    const { next } = await verdicts({ from: 'end' });
    const fresh = { rule, query: rule ? { rule } : {}, kept: [], next, oldest: next, stretch: FIRST_STRETCH };
    await readOlder(fresh);
    if (signal.aborted) return;
    feed = fresh;
  }
  draw();
  follow(feed, signal, () => live.checked && draw());
}
