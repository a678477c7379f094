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
const VOLUME_IS_FULL = ['ENOSPC', 'EDQUOT'];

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
      // The cluster would obey some such members. No rule can declare a field of such a name.
      if (!name.startsWith('@')) {
        members[name] = asJson(fields[name]);
      }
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
    this._isGuessing = true;
    this._waitsAtExit = true;
    this._spool = null;
    // Those that were closed, and were still sending when the wait for them ended.
    this._closing = [];
    try {
      this._open();
    } catch (error) {
      if (!VOLUME_IS_FULL.includes(error.code)) {
        throw error;
      }
      this._opensOnUse = true;
      this._warn(this._failure);
    }
  }

  /** The new spool comes before the old one's end, so that the agent keeps rules waiting for it. */
  _open() {
    let spool;
    try {
      spool = this._folder.open();
    } catch (error) {
      this._failure = `cannot make a spool: ${error.message}`;
      throw error;
    }
    this._release()?.close();
    this._failure = '';
    this._spool = spool;
    this._check = setInterval(() => this._warn(this.stats().problem), CHECK_EVERY_MS).unref();
    openEmitters.add(this);
  }

  /** Makes a spool, unless it has one that it can go on with. */
  _ensureSpool() {
    const isIntact = this._spool?.isIntact();
    if (isIntact && (this._isDirect || this._spool.isInReach())) {
      return;
    }
    this._spool?.mend();
    try {
      this._open();
    } catch (error) {
      // Until it has another, the old one can at least tell of drops.
      if (!isIntact) {
        this._release()?.close();
        throw error;
      }
    }
  }

  _tryToOpen() {
    try {
      this._ensureSpool();
    } catch {
      // The problem in stats() says why.
    }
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
      if (this._spool && !this._tellOfDrops()) {
        // The stack may have no room for that until it has unwound.
        process.nextTick(() => this._tellOfDrops());
      }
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

  /** An error, such as a stack's overflow, may have left the spool whole. Gives whether it told. */
  _tellOfDrops() {
    try {
      if (this._spool?.isIntact()) {
        this._folder.tellOfDrops(this._spool);
      }
    } catch {
      // The next emit tries again.
    }
    return !this._folder.untold;
  }

  /** A worker often ends with no exit listener, and perhaps with no emitter to tell of it. */
  _waitIfUnwatched() {
    if (this._spool && !this._spool.isWatched() && !this._spool.waitForFirstAnswer()) {
      this._warn('is not watched yet, so a kill is a gap only if another emitter tells', warnAtOnce);
    }
  }

  /** Returns what went wrong, if anything did. */
  _write(event, { body, isWhole }, cause) {
    this._ensureSpool();
    this._folder.tellOfDrops(this._spool);
    const momentNs = process.hrtime.bigint();
    const nowNs = this._nowNs(momentNs);
    const isFuture = cause.timeNs > nowNs + MAX_AHEAD_NS;
    let problem = isWhole ? null : 'dropped an event that is too large, or has no fields';
    let json = body;
    // A guess of the time cannot show a tag to be wrong, so the cluster decides.
    if (isFuture && !this._isGuessing) {
      problem = 'dropped an event whose tag is over 1 s ahead of the cluster';
    } else if (cause.timeNs) {
      json = `${json.slice(0, -1)},"@after":"${tags.toText(cause)}"}`;
    }
    if (problem) {
      json = `${json.slice(0, -1)},"@lost":true}`;
    }
    this._lastNs = latest(nowNs, latest(this._lastNs, isFuture ? 0n : cause.timeNs) + 1n);
    this._lastEventNs = this._lastNs;
    if (!this._spool.append(momentNs, this._lastNs, json)) {
      this._spool.drop(momentNs, event);
      return 'is dropping events, because its buffer is full';
    }
    return problem;
  }

  _nowNs(momentNs) {
    const nowNs = this._spool.clusterTimeNs(momentNs);
    const endsGuess = this._isGuessing && this._spool.knowsTime;
    this._isGuessing = !this._spool.knowsTime;
    if (this._lastNs > nowNs + (endsGuess ? 1n : 2n) * MAX_AHEAD_NS) {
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
    const own = this._ownTag();
    return tags.toText(received.timeNs > own.timeNs ? received : own);
  }

  _ownTag() {
    const nowNs = this._spool ? this._nowNs(process.hrtime.bigint()) : 0n;
    if (this._spool && this._isGuessing) {
      // Later events may get earlier times, once the cluster's is known.
      return { timeNs: this._lastEventNs, giver: tags.oneEventOf(this._spool.incarnation) };
    }
    this._lastNs = latest(nowNs, this._lastNs);
    return { timeNs: this._lastNs, giver: this._spool ? this._spool.incarnation : 0n };
  }

  isWatched() {
    if (this._spool || this._opensOnUse) {
      this._tryToOpen();
    }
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
    const watched = this.isWatched();
    const problem = this._spool ? this._failure || this._spool.problem() : this._problemAtClose() || this._failure;
    return { ...this._counts, watched, problem };
  }

  close(timeoutMs = CLOSE_WAIT_MS) {
    const deadlineMs = performance.now() + timeoutMs;
    this._opensOnUse = false;
    if (this._folder.untold) {
      // There may be room by now for a spool, which tells of what was dropped without one.
      this._tryToOpen();
    }
    const spools = [...this._closing, this._release()].filter(Boolean);
    if (spools.length) {
      const problems = spools.map((spool) => spool.finish(Math.max(0, deadlineMs - performance.now())));
      this._unfinished = problems.find(Boolean);
      this._closing = spools.filter((_, index) => this._isDirect && problems[index]);
    }
    const problem = this._problemAtClose();
    this._warnOfEnd(problem);
    if (!this._closing.length) {
      openEmitters.delete(this);
    }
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
      this._waitsAtExit = this.close(this._waitsAtExit ? CLOSE_WAIT_MS : 0);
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
