// The mutes that keep verdicts from their destinations.

import { get, watchStatus } from './api.js';
import { card, chips, dateAndClock, h, pill, table } from './dom.js';

/** Calls back with each rule's mutes, by its name, or with nothing while they cannot be read. */
export function watchMutes(query, watcher, signal) {
  let isAsking = false;
  watchStatus(async () => {
    if (isAsking) return;
    isAsking = true;
    const answer = await get('/v1/rules/mutes', query).catch(() => undefined);
    isAsking = false;
    if (!signal.aborted) watcher(answer && Map.groupBy(answer.mutes, (mute) => mute.rule));
  }, signal);
}

const isForAllKeys = (mute) => !Object.keys(mute.key).length;

export const covers = (mute, binding) => Object.entries(mute.key).every(([name, value]) => binding[name] === value);

export function mutePill(mutes) {
  const until = mutes.filter(isForAllKeys).map((mute) => mute.until).sort().at(-1);
  return mutes.length > 0 && pill(until ? ['muted until ', dateAndClock(until), ' UTC'] : 'some keys muted', 'warn');
}

export const muteCard = (mutes) => mutes.length > 0 && card('Mutes', table([
  ['Keys', (mute) => (isForAllKeys(mute) ? 'all' : chips(mute.key))],
  ['Until (UTC)', (mute) => dateAndClock(mute.until)],
  ['By', (mute) => h('bdi', {}, mute.by)],
  ['Reason', (mute) => h('bdi', {}, mute.reason)],
], mutes));
