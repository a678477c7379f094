// Causal tags, and their text forms. A tag has two BigInts: a time in nanoseconds since 1970 that its
// bearer comes after, and a giver, which says whose events it follows, or is 0. One that was read from
// hex digits may keep them as its text.
'use strict';

const NONE = Object.freeze({ timeNs: 0n, giver: 0n });
const RFC_3339 = /^([\d-]{10})[T ]([\d:]{8})(?:\.(\d{1,9}))?(Z|[+-]\d\d:\d\d)$/i;

const latest = (a, b) => (a > b ? a : b);
const hex = (value, digits) => value.toString(16).padStart(digits, '0');

/** Gives the giver of a tag that follows only the source's event with exactly its time. */
const oneEventOf = (incarnation) => BigInt.asUintN(64, ~incarnation);

/** Gives hex digits: 16 of the time, 16 of the giver if there is one, and 4 to detect damage. */
function toText({ timeNs, giver, text }) {
  return text ?? hex(timeNs, 16) + (giver ? hex(giver, 16) : '') + hex(check(timeNs, giver), 4);
}

const check = (timeNs, giver) => Number((timeNs + giver) % 65521n) + 1;

/** Reads hex digits, a time, or TIME@SOURCE. Anything else orders nothing. */
function parse(given) {
  const text = Buffer.isBuffer(given) ? given.toString() : given;
  if (typeof text !== 'string') {
    return NONE;
  } else if (/^([0-9a-f]{20}|[0-9a-f]{36})$/i.test(text)) {
    const timeNs = BigInt(`0x${text.slice(0, 16)}`);
    const giver = BigInt(`0x0${text.slice(16, -4)}`);
    const tag = { timeNs, giver, text: giver ? text.toLowerCase() : undefined };
    return check(timeNs, giver) === parseInt(text.slice(-4), 16) ? tag : NONE;
  }
  const [, time = text, name] = /^([^@]*)@(.+)$/s.exec(text) || [];
  const timeNs = parseTime(time);
  return timeNs ? { timeNs, giver: name ? named(name) : 0n } : NONE;
}

/** Gives the FNV-1a hash of a source's name. */
function named(name) {
  const add = (hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  return Buffer.from(name).reduce(add, 0xcbf29ce484222325n);
}

/** Reads RFC 3339 or nanoseconds, and gives 0 for anything else. */
function parseTime(text) {
  if (/^[0-9]{1,19}$/.test(text)) {
    return BigInt(text);
  }
  const [, date, time, fraction = '', zone] = RFC_3339.exec(text) || [];
  const ms = Date.parse(`${date}T${time}${zone}`);
  return ms > 0 ? BigInt(ms) * 1000000n + BigInt(fraction.padEnd(9, '0')) : 0n;
}

module.exports = { NONE, latest, oneEventOf, toText, parse };
