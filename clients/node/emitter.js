// Sends events to a Slicewatch cluster, through `slicewatch agent` on this host.
'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { Spool, clientsFolder } = require('./spool');
const tags = require('./tags');

const NAME = /^[A-Za-z]\w{0,511}$/;
const MAX_EVENT_CHARS = 256 << 10;
const MAX_AHEAD_NS = 1000000000n;
// Signing a tag moves the source's time on a little, so one that is this far ahead does not sign.
const MAX_SIGNING_LIFT_NS = 2000000n;
// Events this long before a received tag are ordered before it by their times alone.
const QUIET_NS = 20000000n;
const UNWATCHED_WARNING_MS = 5000;

const latest = (...times) => times.reduce((a, b) => (a > b ? a : b));

/** A whole number that has lost digits is left out, and so a gap, rather than taken for another. */
function asJson(value) {
  if (typeof value === 'bigint') {
    return value.toString();
  }
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? null : value;
}

function describe(event, fields, trace) {
  try {
    const members = { '@event': event, trace };
    for (const name of Object.keys(fields)) {
      members[name] = asJson(fields[name]);
    }
    const body = JSON.stringify(members);
    return typeof event === 'string' && body.length <= MAX_EVENT_CHARS ? body : null;
  } catch {
    return null;
  }
}

/** One source of events. See emitter.d.ts. */
class Emitter {
  constructor(source, { events, spoolDir, bufferBytes = 32 << 20 } = {}) {
    const isName = (name) => typeof name === 'string' && NAME.test(name);
    if (!Array.isArray(events) || events.length === 0 || !events.every(isName)) {
      throw new TypeError('events must be an array of the names of event types');
    } else if (typeof source !== 'string' || Buffer.byteLength(source) > 512) {
      throw new TypeError("a source's name is a string of at most 512 bytes");
    }
    this._source = source;
    this._openSpool = () => new Spool(clientsFolder(spoolDir), source, events, bufferBytes);
    this._spool = this._openSpool();
    this._lastEventNs = 0n;
    this._lastNs = 0n;
    this._quietUntilNs = 0n;
    setTimeout(() => {
      if (this._spool && !this.isWatched()) {
        this._warn('is not watched yet. Is `slicewatch agent` running on this host?');
      }
    }, UNWATCHED_WARNING_MS).unref();
  }

  emit(event, fields, options) {
    const { after, trace } = options || {};
    let problem;
    try {
      problem = this._write(describe(event, fields, trace), tags.parse(after));
    } catch (error) {
      problem = `lost an event, and cannot tell the agent: ${error.message}`;
    }
    if (problem) {
      this._warn(problem);
    }
    return !problem;
  }

  /** Returns what went wrong, if anything did. */
  _write(body, causeNs) {
    this._spool = this._spool || this._openSpool();
    const momentNs = process.hrtime.bigint();
    if (body === null) {
      this._spool.drop(momentNs);
      return 'dropped an event that is too large, or cannot be written as JSON';
    }
    const nowNs = this._nowNs(momentNs);
    const isFuture = causeNs > nowNs + MAX_AHEAD_NS;
    let json = body;
    if (isFuture) {
      json = `${body.slice(0, -1)},"@lost":true}`;
    } else if (causeNs !== tags.NONE) {
      json = `${body.slice(0, -1)},"@after":"${tags.toText(causeNs)}"}`;
    }
    this._lastNs = latest(nowNs, this._lastNs + 1n, isFuture ? 0n : causeNs + 1n);
    this._lastEventNs = this._lastNs;
    if (!this._spool.append(momentNs, this._lastNs, json)) {
      return 'is dropping events, because its buffer is full';
    }
    return isFuture ? 'dropped an event whose tag is over 1 s ahead of the cluster' : null;
  }

  _nowNs(momentNs) {
    const nowNs = this._spool.clusterTimeNs(momentNs);
    if (this._lastNs > nowNs + 2n * MAX_AHEAD_NS) {
      // That time came from a wall clock that has proved wrong.
      this._lastNs = nowNs;
      this._lastEventNs = nowNs;
    }
    return nowNs;
  }

  tag(after) {
    const receivedNs = tags.parse(after);
    if (receivedNs > this._lastEventNs + QUIET_NS) {
      return tags.toText(receivedNs);
    }
    if (this._spool) {
      const nowNs = this._nowNs(process.hrtime.bigint());
      if (this._lastNs - nowNs <= MAX_SIGNING_LIFT_NS) {
        this._lastNs = tags.sign(latest(nowNs, this._lastNs), this._spool.incarnation);
      }
    }
    return tags.toText(latest(this._lastNs, receivedNs));
  }

  isWatched() {
    return this._spool !== null && this._spool.isWatched();
  }

  async waitUntilWatched(timeoutMs = 2000) {
    const deadlineMs = performance.now() + timeoutMs;
    while (!this.isWatched() && performance.now() < deadlineMs) {
      await sleep(10);
    }
    return this.isWatched();
  }

  close() {
    if (this._spool) {
      this._spool.close();
      this._spool = null;
    }
  }

  _warn(problem) {
    if (process.hrtime.bigint() >= this._quietUntilNs) {
      this._quietUntilNs = process.hrtime.bigint() + 60000000000n;
      process.emitWarning(`the source ${this._source} ${problem}`, 'SlicewatchWarning');
    }
  }
}

module.exports = { Emitter };
