// Causal tags: times, as BigInts of nanoseconds since 1970, that their bearers come after.
'use strict';

const NONE = 0n;
const STEP = 1n << 16n;
const RFC_3339 = /^([\d-]{10})[T ]([\d:]{8})(?:\.(\d{1,9}))?(Z|[+-]\d\d:\d\d)$/i;

const latest = (...times) => times.reduce((a, b) => (a > b ? a : b));

/** Rounds a time up until its low 16 bits are a hash of the rest and of its source. */
function sign(timeNs, incarnation) {
  const signed = withSignature(timeNs, incarnation);
  return signed >= timeNs ? signed : withSignature(timeNs + STEP, incarnation);
}

function withSignature(timeNs, incarnation) {
  const high = timeNs >> 16n;
  let mixed = BigInt.asUintN(64, incarnation + high * 0x9e3779b97f4a7c15n);
  mixed = BigInt.asUintN(64, (mixed ^ (mixed >> 30n)) * 0xbf58476d1ce4e5b9n);
  mixed = BigInt.asUintN(64, (mixed ^ (mixed >> 27n)) * 0x94d049bb133111ebn);
  return (high << 16n) | (mixed >> 48n);
}

/** Gives 20 hex digits, of which the last four detect damage. */
function toText(tag) {
  return ((tag << 16n) | ((tag % 65521n) + 1n)).toString(16).padStart(20, '0');
}

/** Reads hex digits, RFC 3339 or nanoseconds. Anything else orders nothing. */
function parse(given) {
  const text = Buffer.isBuffer(given) ? given.toString() : given;
  if (typeof text !== 'string') {
    return NONE;
  } else if (/^[0-9a-f]{20}$/i.test(text)) {
    const tag = BigInt(`0x${text.slice(0, 16)}`);
    return toText(tag) === text.toLowerCase() ? tag : NONE;
  } else if (/^[0-9]{1,19}$/.test(text)) {
    return BigInt(text);
  }
  const [, date, time, fraction = '', zone] = RFC_3339.exec(text) || [];
  const ms = Date.parse(`${date}T${time}${zone}`);
  return ms > 0 ? BigInt(ms) * 1000000n + BigInt(fraction.padEnd(9, '0')) : NONE;
}

module.exports = { NONE, latest, sign, toText, parse };
