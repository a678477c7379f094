// The columns of a table of gaps.

import { dateAndClock, h } from './dom.js';
import { hasEnded, isOpen } from './settled.js';

function gapEnd(gap, status) {
  if (gap.until) return dateAndClock(gap.until);
  if (gap.cause !== 'silent' || !status) return 'not known then';
  if (isOpen(gap, status)) return 'still open';
  return hasEnded(gap, status) ? 'has ended since' : 'not known';
}

export const gapColumns = (status) => [
  ['Source', (gap) => h('bdi', {}, gap.source)],
  ['Cause', (gap) => gap.cause],
  ['From (UTC)', (gap) => (gap.from ? dateAndClock(gap.from) : 'the start')],
  ['Until', (gap) => gapEnd(gap, status)],
  ['Gap', (gap) => h('code', {}, gap.id)],
];
