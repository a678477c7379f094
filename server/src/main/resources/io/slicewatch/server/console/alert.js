// One verdict: its evidence beside its rule.

import { get, verdicts, watchStatus } from './api.js';
import { diagram } from './diagram.js';
import { card, chips, count, h, notice, pill, route, table, update, verdictPill } from './dom.js';
import { gapColumns } from './gaps.js';
import { covers, watchMutes } from './mutes.js';
import { ends, isEnding, isSettled, supersedes } from './settled.js';
import { timeline } from './timeline.js';

const KEPT_STEPS = 'An instance keeps its first step, its last arrow and its last change of a variable. '
  + 'Others may lie between them, and only the failing event keeps its values.';

async function find(from, id, signal) {
  for (let cursor = from; !signal.aborted;) {
    const page = await verdicts({ from: cursor, endings: true });
    const verdict = page.found.find((each) => each.id === id);
    if (verdict) return verdict;
    if (page.next >= page.end) break;
    cursor = page.next;
  }
  throw new Error('This verdict is not stored here. It may have expired.');
}

/** Searches the log after a cursor for what supersedes or ends a verdict, and gives that, oldest first, and the log's end. */
async function findNews(verdict, after, signal) {
  const filter = verdict.suspect
    ? { verdict: 'violation', text: Object.values(verdict.binding)[0] ?? '' }
    : { verdict: 'withdrawal,resolution,acknowledgement', text: Object.values(verdict.binding)[0] ?? '' };
  let before, end;
  const news = [];
  do {
    const step = await get('/v1/verdicts/search', { ...filter, rule: verdict.rule, after, ...(before && { before }) });
    news.push(...step.found.filter((row) => supersedes(row.verdict, verdict) || (!verdict.suspect && ends(row.verdict, verdict))));
    before = step.before;
    end ??= step.end;
  } while (before && !signal.aborted);
  return { news: news.reverse(), end };
}

/** A dropped event has no states, unless the verdict is its own. It is then the last step, and its whole second is the gap. */
function wasDropped(step, verdict) {
  const isOwnGap = (gap) => gap.source === step.source && gap.until?.endsWith('.999999999Z');
  return !step.deadline && (!step.to || (step === verdict.evidence.at(-1) && !verdict.withdraws && (verdict.gaps ?? []).some(isOwnGap)));
}

const address = () => `${location.hostname}:${location.port || (location.protocol === 'https:' ? 443 : 80)}`;

const canBeSuperseded = (verdict) => verdict.suspect || verdict.verdict === 'violation';

/** Says what kind of verdict this is, and what has become of it. */
function standing(verdict, status, news, isSearched) {
  const settled = status && isSettled(verdict, status);
  const linkTo = (row, text) => h('a', { href: route('alert', { from: row.cursor, id: row.verdict.id }) }, text);
  const successor = news.find((row) => !isEnding(row.verdict));
  // The binding's later resolutions end it too, and say nothing new.
  const resolution = news.find((row) => row.verdict.verdict === 'resolution');
  const named = verdict.withdraws ?? verdict.acknowledges;
  return [
    [verdict, ...news.map((row) => row.verdict)].filter((each) => each.acknowledges).map((ending) =>
      notice([`Acknowledged${ending.by ? ` by ${ending.by}` : ''} at ${ending.acknowledged_at}. `, h('bdi', { class: 'note' }, ending.note)], 'info')),
    resolution && notice([`This violation was ${resolution.verdict.message} at ${resolution.verdict.time}. `, linkTo(resolution, 'See the resolution')], 'info'),
    isSearched && !news.length && verdict.verdict === 'violation'
      && notice(['This violation is open. To end it: ', h('code', {}, `slicewatch alerts ack ${verdict.id} --cluster ${address()} --note "…"`)]),
    successor && (verdict.suspect
      ? notice(['This suspect has been confirmed. ', linkTo(successor, 'See the violation')], 'bad')
      : notice(['This violation has been withdrawn: a late event could have averted it. ', linkTo(successor, 'See the withdrawal')], 'info')),
    !isSearched && canBeSuperseded(verdict)
      && notice(`It is not known yet whether this has since been ${verdict.suspect ? 'confirmed' : 'withdrawn'}.`),
    verdict.suspect && !successor && notice('A suspect is not a proven violation. The rule failed on the steps below, '
      + 'but missing events or another order could have saved it.'),
    named && notice([verdict.withdraws ? 'This takes back a violation. ' : 'This ends a violation. ',
      h('a', { href: route('alerts', { text: named }) }, 'See the violation')], 'info'),
    verdict.lost_events && notice(`${count(verdict.lost_events)} events were lost. This stands for every key that they could have touched.`),
    settled && notice('The gap that this waited for has ended.', 'info'),
    verdict.reason && (settled ? notice(['At the time: ', verdict.reason]) : notice(verdict.reason, 'warn')),
  ];
}

async function drawRule(verdict) {
  const machine = await get('/v1/machine', { rule: verdict.rule }).catch((error) => {
    if (error.passing) throw error;
  });
  if (!machine) return notice('This rule is no longer in force.');
  const same = machine.version === verdict.version;
  return [
    !same && notice('The rule has changed since this verdict. This is its present text.', 'warn'),
    machine.about && h('p', { class: 'muted' }, machine.about),
    diagram(machine, same ? verdict.evidence : [], verdict.verdict === 'violation' || verdict.suspect),
  ];
}

export async function showAlert(page, query, signal) {
  const from = query.get('from') ?? 0;
  const verdict = await find(from, query.get('id'), signal);
  const readAt = performance.now();
  const [kind, notices, muting, gaps] = [h('span'), h('div'), h('div'), h('div')];
  const keys = Object.entries(verdict.binding).map(([name, value]) => ['key', `${name}=${value}`]);
  const tone = verdict.verdict === 'violation' ? 'bad' : 'warn';
  page.append(
    h('div', { class: 'bar' },
      kind,
      h('h1', {}, h('bdi', {}, verdict.message || 'The cluster cannot be sure')),
      /^https?:\/\//.test(verdict.runbook) && h('a', { class: 'button', href: verdict.runbook, target: '_blank' }, 'Runbook'),
      keys.length > 0 && h('a', { class: 'button', href: route('lookup', [['rule', verdict.rule], ...keys]) }, 'Live instance')),
    h('p', { class: 'facts' },
      h('a', { href: route('rule', { name: verdict.rule }) }, verdict.rule),
      h('span', {}, chips(verdict.binding)),
      verdict.owner && pill(verdict.owner), verdict.severity && pill(verdict.severity), verdict.shadow && pill('shadow'),
      h('span', { class: 'muted' }, verdict.acknowledged_at ?? verdict.time), h('code', { class: 'muted' }, verdict.id)),
    notices,
    muting,
    verdict.acknowledges ? '' : h('div', { class: 'pair' },
      card('What happened', verdict.evidence.length
        ? [timeline(verdict.evidence.map((step) => ({ ...step, dropped: wasDropped(step, verdict) })), tone), h('footer', {}, KEPT_STEPS)]
        : notice('No step is on record.')),
      card('The path through the rule', await drawRule(verdict))),
    gaps);

  watchMutes({ at: verdict.time }, (mutes) => {
    const wasMuted = !verdict.withdraws && mutes?.get(verdict.rule)?.some((mute) => covers(mute, verdict.binding));
    if (mutes) update(muting, wasMuted && notice('A mute kept this from every destination.', 'warn'));
  }, signal);

  let status;
  const news = [];
  let searchedTo = from;
  let isSearching = false;
  let isSearched = false;
  function draw() {
    update(kind, verdictPill(verdict, news.some((row) => row.verdict.withdraws)));
    update(notices, standing(verdict, status, news, isSearched));
    update(gaps, verdict.gaps && card('The gaps that it hangs on', table(gapColumns(status), verdict.gaps)));
  }
  draw();
  watchStatus(async (latest) => {
    if (latest.askedAt > readAt) status = latest;
    draw();
    if (news.some((row) => !isEnding(row.verdict)) || isSearching || !canBeSuperseded(verdict)) return;
    isSearching = true;
    // A search that fails is made again with the next status.
    const found = await findNews(verdict, searchedTo, signal).catch(() => undefined);
    news.push(...found?.news ?? []);
    searchedTo = found?.end ?? searchedTo;
    isSearched = Boolean(found);
    isSearching = false;
    draw();
  }, signal);
}
