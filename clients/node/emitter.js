// Sends events to a Slicewatch cluster, through `slicewatch agent` on this host or directly.
'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { isMainThread } = require('node:worker_threads');
const { SpoolFolder } = require('./spool');
const tags = require('./tags');

const NAME = /^[A-Za-z]\w{0,511}$/;
const MAX_EVENT_CHARS = 256 << 10;
const MAX_KEY_CHARS = 512;
const MAX_AHEAD_NS = 1000000000n;
// Events this long before a received tag are ordered before it by their times alone.
const QUIET_NS = 20000000n;
const CHECK_EVERY_MS = 5000;
const CLOSE_WAIT_MS = 5000;

const { latest } = tags;
const openEmitters = new Set();
let isExiting = false;

// process.emitWarning waits for the next tick, which an exiting process does not have.
const warnAtOnce = (warning) => process.emit('warning', warning);

// This goes first, so that what other listeners emit is known to come too late for it.
process.prependListener('exit', () => {
  isExiting = true;
  openEmitters.forEach((emitter) => emitter._settleAtExit());
});

/** What no field can be. A plain null would pass for an absent optional one. */
const WRONG = [null];

/** A whole number that has lost digits is wrong, and so a gap, rather than taken for another. */
function asJson(value) {
  if (typeof value === 'bigint') {
    return value.toString();
  }
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? WRONG : value;
}

/** Finds, at any depth, what JSON would turn into null or refuse. */
function replacer(name, value) {
  const isLost = value === null ? this[name] !== null : typeof value === 'number' && !Number.isFinite(value);
  return isLost ? WRONG : asJson(value);
}

function plainOrNull(value) {
  try {
    return JSON.stringify(value) ?? 'null';
  } catch {
    return 'null';
  }
}

function orWrong(value) {
  try {
    return JSON.stringify(value, replacer) ?? '[null]';
  } catch {
    return '[null]';
  }
}

const join = (texts) => `{${texts.map(([name, text]) => `${orWrong(name)}:${text}`).join(',')}}`;

/** Gives an event as JSON, and whether that is whole. If not, it has what may be keys. */
function describe(event, fields, trace) {
  const members = { '@event': event ?? null, trace };
  const typeAlone = () => ({ body: join([['@event', orWrong(event)]]), isWhole: false });
  try {
    for (const name of Object.keys(fields)) {
      members[name] = asJson(fields[name]);
    }
  } catch {
    return typeAlone();
  }
  const texts = () =>
    Object.entries(members)
      .filter(([, value]) => value !== undefined)
      .map(([name, value]) => [name, orWrong(value)]);
  let body = plainOrNull(members);
  // A wrong field matters only if the rules declare it.
  body = body.includes('null') ? join(texts()) : body;
  if (body.length <= MAX_EVENT_CHARS) {
    return { body, isWhole: true };
  }
  body = join(texts().filter(([, text]) => text.length <= 6 * MAX_KEY_CHARS));
  return body.length <= MAX_EVENT_CHARS ? { body, isWhole: false } : typeAlone();
}

/** One source of events. See emitter.d.ts. */
class Emitter {
  constructor(source, { events, spoolDir, bufferBytes = 32 << 20, cluster, credentials } = {}) {
    const isName = (name) => typeof name === 'string' && NAME.test(name);
    if (!Array.isArray(events) || events.length === 0 || !events.every(isName)) {
      throw new TypeError('events must be an array of the names of event types');
    } else if (typeof source !== 'string' || Buffer.byteLength(source) > 512) {
      throw new TypeError("a source's name is a string of at most 512 bytes");
    }
    this._source = source;
    this._isDirect = cluster != null;
    const settings = { source, events: [...events], bufferBytes, warn: (problem) => this._warn(problem) };
    const direct = this._isDirect ? require('./direct').directSpools(cluster, credentials, settings) : null;
    this._folder = new SpoolFolder(spoolDir, source, settings.events, bufferBytes, direct);
    this._lastEventNs = 0n;
    this._lastNs = 0n;
    this._counts = { emitted: 0, dropped: 0 };
    this._quietUntilMs = new Map();
    this._open();
  }

  _open() {
    this._spool = this._folder.open();
    this._check = setInterval(() => this._warn(this._spool.problem()), CHECK_EVERY_MS).unref();
    openEmitters.add(this);
  }

  emit(event, fields, options) {
    const { after, trace } = options || {};
    let problem;
    try {
      problem = this._write(event, describe(event, fields, trace), tags.parse(after));
    } catch (error) {
      this._folder.dropWithoutSpool(event);
      openEmitters.add(this);
      problem = `is dropping events, because it cannot make a spool: ${error.message}`;
    }
    this._counts[problem ? 'dropped' : 'emitted']++;
    this._warn(problem);
    if (isExiting) {
      this._settleAtExit();
    } else if (this._isDirect && !isMainThread) {
      this._waitIfUnwatched();
    }
    return !problem;
  }

  /** A worker often ends with no exit listener, and perhaps with no emitter to tell of it. */
  _waitIfUnwatched() {
    if (this._spool && !this._spool.isWatched() && !this._spool.waitForFirstAnswer()) {
      this._warn('is not watched yet, so a kill is a gap only if another emitter tells', warnAtOnce);
    }
  }

  /** Returns what went wrong, if anything did. */
  _write(event, { body, isWhole }, cause) {
    if (this._spool && !this._spool.isIntact()) {
      this._release().close();
    }
    if (!this._spool) {
      this._open();
    }
    const momentNs = process.hrtime.bigint();
    const nowNs = this._nowNs(momentNs);
    const isFuture = cause.timeNs > nowNs + MAX_AHEAD_NS;
    let problem = isWhole ? null : 'dropped an event that is too large, or has no fields';
    let json = body;
    if (isFuture) {
      problem = 'dropped an event whose tag is over 1 s ahead of the cluster';
    } else if (cause.timeNs) {
      json = `${json.slice(0, -1)},"@after":"${tags.toText(cause)}"}`;
    }
    if (problem) {
      json = `${json.slice(0, -1)},"@lost":true}`;
    }
    this._lastNs = latest(nowNs, this._lastNs + 1n, isFuture ? 0n : cause.timeNs + 1n);
    this._lastEventNs = this._lastNs;
    if (!this._spool.append(momentNs, this._lastNs, json)) {
      this._spool.drop(momentNs, event);
      return 'is dropping events, because its buffer is full';
    }
    return problem;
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
    const received = tags.parse(after);
    if (received.timeNs > this._lastEventNs + QUIET_NS) {
      return tags.toText(received);
    }
    if (this._spool) {
      const nowNs = this._nowNs(process.hrtime.bigint());
      this._lastNs = latest(nowNs, this._lastNs);
    }
    const own = { timeNs: this._lastNs, giver: this._spool ? this._spool.incarnation : 0n };
    return tags.toText(received.timeNs > own.timeNs ? received : own);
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

  stats() {
    const problem = this._spool ? this._spool.problem() : this._problemAtClose();
    return { ...this._counts, watched: this.isWatched(), problem };
  }

  close(timeoutMs = CLOSE_WAIT_MS) {
    if (this._spool) {
      this._unfinished = this._release().finish(timeoutMs);
    }
    const problem = this._problemAtClose();
    this._warnOfEnd(problem);
    openEmitters.delete(this);
    return !problem;
  }

  _release() {
    const spool = this._spool;
    this._spool = null;
    clearInterval(this._check);
    return spool;
  }

  _problemAtClose() {
    return this._folder.untold ? 'has dropped events, and had no spool to tell of it' : this._unfinished ?? '';
  }

  /** An agent ends the source once the process is gone, and other listeners may still emit. */
  _settleAtExit() {
    if (this._isDirect || !this._spool) {
      this.close(this._unfinished ? 0 : CLOSE_WAIT_MS);
    } else if (!this._spool.hasAgent()) {
      this._warnOfEnd(this._spool.problem());
    }
  }

  _warnOfEnd(problem) {
    this._warn(problem && `ends, but its events may never reach the cluster: it ${problem}`, warnAtOnce);
  }

  /** Gives each kind of warning at most once a minute. */
  _warn(problem, warn = process.emitWarning) {
    const kind = problem?.split(':')[0];
    if (kind && performance.now() >= (this._quietUntilMs.get(kind) ?? 0)) {
      this._quietUntilMs.set(kind, performance.now() + 60000);
      const warning = new Error(`the source ${this._source} ${problem}`);
      warn(Object.assign(warning, { name: 'SlicewatchWarning' }));
    }
  }
}

module.exports = { Emitter };
