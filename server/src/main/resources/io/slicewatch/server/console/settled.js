// What has become of a verdict since it was stored. The verdict itself never changes.

/** A lane lists at most this many sources in the status. */
const SOURCES_A_LANE = 200;

export const isOpen = (gap, status) => status.sources.some((source) => source.gap === gap.id && source.state !== 'dismissed');

/** Whether a gap that was open is known to have ended. The status must be newer than the verdict. */
export function hasEnded(gap, status) {
  return status.ready && status.sources.length < SOURCES_A_LANE && !isOpen(gap, status);
}

/** Whether the verdict waited for silent sources, and none of their gaps is still open. */
export function isSettled(verdict, status) {
  const open = (verdict.gaps ?? []).filter((gap) => !gap.until && gap.cause === 'silent');
  return open.length > 0 && open.every((gap) => hasEnded(gap, status));
}

export const isEnding = (verdict) => verdict.verdict === 'resolution' || verdict.verdict === 'acknowledgement';

/** Pads a time to nine places, so that two compare as texts. */
const exact = (time) => time.replace(/(?:\.(\d+))?Z$/, (_, places = '') => `.${places.padEnd(9, '0')}`);

/** Whether one verdict's step came before another's: by time, then by source, incarnation and sequence, with a deadline last. */
function isBefore(first, second) {
  if (exact(first.time) !== exact(second.time)) return exact(first.time) < exact(second.time);
  const [one, other] = [first, second].map((verdict) => verdict.evidence?.at(-1)?.source);
  if (one === undefined || other === undefined) return one !== undefined;
  if (one !== other) return one < other;
  if (!first.sequence || !second.sequence) return false;
  const [own, others] = [first, second].map((verdict) => BigInt.asIntN(64, BigInt(`0x${verdict.incarnation}`)));
  return own === others ? BigInt(first.sequence) < BigInt(second.sequence) : own < others;
}

/** Whether a verdict takes a violation off the list of open ones. */
export function ends(later, violation) {
  return later.withdraws === violation.id || later.acknowledges === violation.id
    || (later.verdict === 'resolution' && later.rule === violation.rule && isBefore(violation, later)
      && JSON.stringify(later.binding) === JSON.stringify(violation.binding));
}

/** Whether the later verdict withdraws this violation, or is the violation that a gap had held back as this suspect. */
export function supersedes(later, verdict) {
  return later.withdraws === verdict.id
    || (verdict.suspect && verdict.gaps?.length > 0 && later.verdict === 'violation' && later.rule === verdict.rule && later.time === verdict.time
      && JSON.stringify(later.binding) === JSON.stringify(verdict.binding));
}
