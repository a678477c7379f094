// The list of verdicts, newest first. The node searches its log, so a filter finds every stored one.

import { get, sleep, watchStatus } from './api.js';
import { card, chips, count, dateAndClock, h, notice, offer, pill, route, table, update, verdictPill } from './dom.js';
import { Passers } from './passers.js';
import { ends, isSettled } from './settled.js';

const SHOWN = 200;
const MOST_OPEN = 5000;
const POLL_MS = 700;
const TYPING_MS = 250;
const NO_END = '2200-01-01T00:00:00Z';

/** It outlasts the page, so that coming back from an alert does not set the list moving. */
let isLive = true;

/** The list that was left for an alert while it stood still, and how far down it was. */
let left;

const teamOf = (rule) => rule.slice(0, Math.max(0, rule.indexOf('.')));

/** What a field for a date and time holds, taken as UTC, or an empty text. */
const timeIn = (field) => field.value && new Date(field.valueAsNumber).toISOString();

const isViolation = (row) => row.verdict.verdict === 'violation';

const link = ({ cursor, verdict }) => route('alert', { from: cursor, id: verdict.id });

const columns = (withdrawn, status) => [
  ['Time (UTC)', ({ verdict }) => dateAndClock(verdict.time)],
  ['Verdict', ({ verdict, readAt, hasEnded }) => [
    verdictPill(verdict, withdrawn.has(verdict.id)),
    hasEnded && !withdrawn.has(verdict.id) && pill('ended', 'info'),
    status?.askedAt > readAt && isSettled(verdict, status) && pill('gap ended'),
    verdict.shadow && pill('shadow')]],
  ['Rule', (row) => h('a', { href: link(row) }, row.verdict.rule)],
  ['Keys', ({ verdict }) => chips(verdict.binding)],
  ['Message', ({ verdict }) => h('bdi', {}, verdict.note || verdict.message || verdict.reason)],
];

/** One filter's matches in an unbroken stretch of the log, which reaches from `before` to `end`. */
class Matches {
  rows = [];
  wanted = SHOWN;
  before;
  end;
  status;
  passers = new Passers((range) => this.search(range));

  constructor(filter) {
    this.filter = filter;
  }

  get isSearching() {
    return this.end === undefined || (this.before !== undefined && this.rows.length < this.wanted);
  }

  /** Whether more are stored than the page can show. */
  get isCut() {
    return this.rows.length >= this.wanted + (this.before === undefined ? 1 : 0);
  }

  get shown() {
    return this.isCut ? this.passers.among(this.rows.slice(0, this.wanted)) : this.rows;
  }

  /** Violations come with their withdrawals, or a withdrawn one would seem to stand. */
  async search(range) {
    const kinds = this.filter.verdict === 'violation' && { verdict: 'violation,withdrawal' };
    const step = await get('/v1/verdicts/search', { ...this.filter, ...kinds, limit: SHOWN, ...range });
    return { ...step, found: step.found.map((row) => ({ ...row, readAt: performance.now() })) };
  }

  /** Searches one step further back. */
  async addOlder() {
    const step = await this.search(this.before ? { before: this.before } : {});
    await this.markEnded(step.found);
    this.rows.push(...step.found);
    this.before = step.before;
    this.end ??= step.end;
  }

  /** Adds what has been stored since, and tells whether there was any. A storm replaces the rows. */
  async addNewer(signal) {
    const first = await this.search({ after: this.end });
    let { found, before } = first;
    while (before && found.length < this.wanted && !signal.aborted) {
      const step = await this.search({ after: this.end, before });
      found = [...found, ...step.found];
      before = step.before;
    }
    const endings = await this.search({ after: this.end, verdict: 'withdrawal,resolution,acknowledgement', text: '', until: NO_END });
    this.end = first.end;
    this.rows = before ? found : [...found, ...this.rows];
    this.before = before ?? this.before;
    this.dropBeyondWanted();
    await this.takeEndings(endings);
    return found.length + endings.found.length > 0;
  }

  /** Marks the rows that have ended, or drops them from a list of open ones. After many it asks afresh. */
  async takeEndings({ found, before }) {
    for (const row of [...this.rows, ...this.passers.found].filter(isViolation)) {
      row.hasEnded ||= found.some((later) => ends(later.verdict, row.verdict));
    }
    if (this.filter.verdict !== 'open') {
      if (before) await this.markEnded(this.rows);
    } else if (before) {
      [this.rows, this.passers, this.before, this.end] = [[], new Passers(this.passers.search)];
    } else {
      this.rows = this.rows.filter((row) => !row.hasEnded);
      this.passers.found = this.passers.found.filter((row) => !row.hasEnded);
    }
  }

  /** Asks which of some rows' violations are still open. If the node cannot tell, none is marked. */
  async markEnded(rows) {
    const violations = rows.filter((row) => isViolation(row) && !row.hasEnded);
    if (this.filter.verdict === 'open' || !violations.length) return;
    const open = new Set();
    for (let before = violations[0].cursor + 1; before;) {
      const step = await this.search({ verdict: 'open', after: violations.at(-1).cursor, before }).catch(() => undefined);
      // One entry of a storm may hold thousands.
      if (!step || open.size > MOST_OPEN) return;
      step.found.forEach((row) => open.add(row.verdict.id));
      before = violations.some((row) => !open.has(row.verdict.id)) && step.before;
    }
    for (const row of violations) row.hasEnded = !open.has(row.verdict.id);
  }

  async addPassers() {
    return this.isCut && this.passers.step(this.rows.slice(0, this.wanted));
  }

  /** Cuts between two entries of the log, where a search can go on. */
  dropBeyondWanted() {
    const last = this.rows[this.wanted - 1]?.cursor;
    if (this.rows.at(-1)?.cursor < last) {
      this.rows = this.rows.filter((row) => row.cursor >= last);
      this.before = String(last);
    }
  }
}

function draw(list, matches) {
  const { rows, shown, wanted, before, isSearching } = matches;
  const withdrawn = new Set([...rows, ...shown].map((row) => row.verdict.withdraws));
  const open = (row) => ({
    class: 'link',
    'data-key': row.verdict.id,
    click: () => {
      if (getSelection().isCollapsed) location.hash = link(row);
    },
  });
  const older = () => {
    matches.wanted += SHOWN;
    draw(list, matches);
  };
  const none = Object.keys(matches.filter).length ? 'No stored verdict matches.' : 'No verdicts here.';
  update(list,
    rows.length ? table(columns(withdrawn, matches.status), shown, open) : notice(isSearching ? 'Searching…' : `${none} New ones appear as they come.`),
    rows.length ? h('footer', {},
      `The newest ${count(shown.length)}${isSearching ? ', and searching on…' : ''}`,
      (before !== undefined || rows.length > wanted) && h('button', { click: older }, 'Older')) : '');
}

async function follow(matches, list, trouble, isFollowing, signal) {
  draw(list, matches);
  watchStatus((status) => {
    matches.status = status;
    draw(list, matches);
  }, signal);
  for (let polledAt = performance.now(); !signal.aborted; await sleep(matches.isSearching ? 0 : 100)) {
    try {
      let changed = matches.isSearching;
      if (changed) await matches.addOlder();
      changed = (await matches.addPassers()) || changed;
      if ((isFollowing() || trouble.hasChildNodes()) && performance.now() - polledAt > POLL_MS) {
        if (isFollowing()) changed = (await matches.addNewer(signal)) || changed;
        else await matches.search({ after: matches.end, limit: 1 });
        polledAt = performance.now();
      } else if (!changed) {
        continue;
      }
      if (signal.aborted) return;
      trouble.replaceChildren();
      if (changed) draw(list, matches);
    } catch (error) {
      if (signal.aborted) return;
      update(trouble, notice(`This list may be out of date: ${error.message}`, 'bad'));
      await sleep(1000);
    }
  }
}

export function showFeed(page, query, signal) {
  let searching = new AbortController();
  let typing;
  let matches;
  const list = h('div', { class: 'verdicts' });
  const trouble = h('div', { role: 'status' });
  const typed = () => {
    clearTimeout(typing);
    typing = setTimeout(search, TYPING_MS);
  };
  const text = h('input', { type: 'search', 'aria-label': 'Filter', placeholder: 'Text, or name=value name=value', input: typed });
  const kind = h('select', { 'aria-label': 'Verdict', change: search },
    new Option('All verdicts', ''), new Option('Violations', 'violation'), new Option('Open violations', 'open'),
    new Option('Suspects', 'suspect'),
    new Option('Withdrawals', 'withdrawal'), new Option('Inconclusive', 'inconclusive'),
    new Option('Endings', 'resolution,acknowledgement'));
  const rules = h('select', { 'aria-label': 'Rule', change: search });
  const teams = h('select', { 'aria-label': 'Team', change: chooseTeam });
  const [since, until] = [0, 1].map(() => h('input', { type: 'datetime-local', change: typed }));
  let inForce = [];
  const live = h('input', { type: 'checkbox', change: () => (isLive = live.checked) });
  live.checked = isLive;
  page.append(h('div', { class: 'bar' }, h('h1', {}, 'Alerts'), text, teams, rules, kind,
    h('label', {}, 'Since (UTC)', since), h('label', {}, 'Until', until), h('label', {}, live, 'Live')), trouble, card('', list));

  function offerChoices(team, rule) {
    offer(teams, 'All teams', inForce.map(teamOf), team);
    teams.hidden = teams.length < 2;
    offer(rules, 'All rules', inForce.filter((name) => !team || teamOf(name) === team), rule);
  }

  function chooseTeam() {
    rules.value = '';
    offerChoices(teams.value, '');
    search();
  }

  /** The filter goes into the address, so that it can be shared and survives going back. */
  function search() {
    if (signal.aborted) return;
    const given = Object.entries({ team: teams.value, since: timeIn(since), until: timeIn(until),
      rule: rules.value, verdict: kind.value, text: text.value.trim() });
    const filter = Object.fromEntries(given.filter(([, value]) => value));
    history.replaceState(null, '', route('alerts', filter));
    searching.abort();
    searching = new AbortController();
    const resumed = JSON.stringify(left?.matches.filter) === JSON.stringify(filter) && left;
    left = undefined;
    matches = resumed ? resumed.matches : new Matches(filter);
    follow(matches, list, trouble, () => live.checked && !document.hidden, AbortSignal.any([signal, searching.signal]));
    if (resumed) scrollTo(0, resumed.scrollY);
  }

  signal.addEventListener('abort', () => {
    const isForAlert = location.hash.startsWith('#/alert?');
    left = isForAlert && !live.checked ? { matches, scrollY } : undefined;
  });
  text.value = query.get('text') ?? '';
  kind.value = query.get('verdict') ?? '';
  since.valueAsNumber = Date.parse(query.get('since'));
  until.valueAsNumber = Date.parse(query.get('until'));
  offerChoices(query.get('team') ?? '', query.get('rule') ?? '');
  watchStatus((status) => {
    inForce = status.rules.map((rule) => rule.name);
    offerChoices(teams.value, rules.value);
  }, signal);
  search();
}
