// The worker thread of an emitter that has no agent. It gives events their error bounds, and sends
// each batch until the cluster has it.
'use strict';

const os = require('node:os');
const { setTimeout: sleep } = require('node:timers/promises');
const { receiveMessageOnPort, workerData } = require('node:worker_threads');
const { Caller, DRIFT, least, span } = require('./cluster');
const { finishLeftOnes, noteWatch, removeCopy, saveProgress } = require('./copies');
const { FIRST_ANSWER_WAIT_MS, WORDS, sizeOf, suspendedNs } = require('./shared');
const { latest } = require('./tags');
const { OthersNotes } = require('./unheard');

const PROMISE_EVERY_MS = 200;
const RETRY_PAUSE_MS = 100;
// How long a live emitter on this host may go unheard while this one is answered.
const UNHEARD_WAIT_MS = 20000;
const BATCH_BYTES = 256 << 10;
// The most that a tag may put an event ahead, and the widest error bound that is no gap.
const SECOND_NS = 1000000000n;
// A batch has one bound, so an event whose own is wider by over this starts another.
const SHARED_ERROR_NS = 5000000n;
const WIDE_READING_NS = 250000000n;
const MOST_READINGS = 8;
// After a stall that is longer than a failover, the cluster is slow to answer for a while.
const SHORTEST_STALL_NS = 2n * SECOND_NS;
const LONGEST_RUSH_NS = 3n * SECOND_NS;
const NARROW_READING_NS = 40000000n;
const LEAST_SUSPENSION_NS = 20000000n;

const { seeds, credentials, offset, port } = workerData;

/** Writes JSON in which a BigInt keeps all its digits. */
function exactly(value) {
  if (Array.isArray(value)) {
    return `[${value.map(exactly)}]`;
  } else if (typeof value === 'object') {
    return `{${Object.entries(value).map(([name, member]) => `"${name}":${exactly(member)}`)}}`;
  }
  return typeof value === 'bigint' ? String(value) : JSON.stringify(value);
}

function encode(header, records) {
  const text = Buffer.from(exactly(header));
  const batch = Buffer.alloc(records.reduce((sum, { bytes }) => sum + 12 + bytes.length, 4 + text.length));
  let at = batch.writeInt32BE(text.length) + text.copy(batch, 4);
  for (const { timeNs, bytes } of records) {
    at = batch.writeInt32BE(bytes.length, batch.writeBigInt64BE(timeNs, at));
    at += bytes.copy(batch, at);
  }
  return batch;
}

/** Gives what a reading would have said at the source's start. */
function beforeFirst(first, { suspendedAtStartNs, slewedAtStartNs }) {
  const sleptNs = suspendedNs() - suspendedAtStartNs;
  const stopNs = sleptNs > LEAST_SUSPENSION_NS ? sleptNs + LEAST_SUSPENSION_NS : 0n;
  return { ...first, lowNs: first.lowNs - stopNs, slewedNs: slewedAtStartNs };
}

const widthOf = (reading) => reading.highNs - reading.lowNs;

class Relay {
  /** Each event has the readings of the clock that were taken before and after it. */
  backlog = [];
  position = 0;
  promiseNs = 0n;
  collectedNs = 0n;
  /** The moment by which the last reading was answered. */
  answeredNs = 0n;
  /** When the cluster last told the time. After a stall, how narrow a reading is worth waiting for, and until when. */
  heardNs = process.hrtime.bigint();
  narrowNs = 0n;
  rushEndsNs = 0n;
  closedNs = 0n;
  problem = '';

  /** The spool is this thread's emitter's, or one that was left. Its `receive` gives the next event. */
  constructor(spool, caller) {
    const { source, incarnation, events, notesFolder } = spool;
    this.spool = spool;
    this.caller = caller;
    this.log = { name: source, incarnation, types: events, delayNs: 0, host: os.hostname() };
    this.notes = notesFolder ? new OthersNotes(notesFolder, incarnation) : null;
  }

  async run() {
    const { words } = this.spool;
    this.noteWatch();
    // A thread's first call is slow, and so says little of the time.
    await this.untilAnswered(() => this.caller.readClock());
    for (let hasEnded = false; !hasEnded; ) {
      const dueMs = performance.now() + PROMISE_EVERY_MS;
      hasEnded = await this.sendNext();
      Atomics.wait(words, WORDS.closed, 0n, this.backlog.length ? 0 : dueMs - performance.now());
    }
    Atomics.store(words, WORDS.ended, 1n);
    Atomics.notify(words, WORDS.ended);
    this.caller.close();
  }

  /** Returns whether that closed the source. */
  async sendNext() {
    const { words, notesFolder, copyFolder, isChild } = this.spool;
    const isClosed = Atomics.load(words, WORDS.closed) !== 0n;
    const [toldNs, isWatched] = [WORDS.toldNs, WORDS.watched].map((word) => Atomics.load(words, word));
    const owesOthers = Boolean(notesFolder) && !(await finishLeftOnes(notesFolder, (left) => this.finish(left)));
    const { allAfterNs, losses } = await this.collect();
    const oldest = this.backlog[0]?.readings[0] ?? this.earlier;
    const { records, errorNs, size } = this.takeBatch();
    const [next] = this.backlog;
    const restAfterNs = next ? span(next.readings, next.momentNs)[0] - 1n : allAfterNs;
    if (isClosed) {
      this.closedNs ||= this.collectedNs;
    }
    // A main thread is often the last that could tell of its workers, so its close waits.
    const isLast = isClosed && !isChild;
    const patienceMs = isLast ? FIRST_ANSWER_WAIT_MS : UNHEARD_WAIT_MS;
    const awaited = (await this.notes?.settle(patienceMs, (loss) => this.tellOf(loss))) ?? [];
    const limits = [allAfterNs, restAfterNs, ...awaited.map((momentNs) => this.spanOf(momentNs)[0] - 1n)];
    this.promiseNs = latest(this.promiseNs, limits.reduce(least));
    const triesAgain = owesOthers && this.collectedNs < this.closedNs + 2n * SECOND_NS;
    const lingers = isLast && (triesAgain || awaited.some((momentNs) => momentNs < this.closedNs));
    // A dead emitter's last batch may yet bring these events, and this one then counts for nothing.
    const mayBeRepeat = Boolean(this.spool.isLeft) && records.length > 0;
    if (mayBeRepeat) {
      Atomics.store(words, WORDS.toldNs, toldNs);
    }
    const closes = isClosed && !next && !lingers && !mayBeRepeat;
    if (copyFolder) {
      saveProgress(copyFolder, { reading: oldest, promiseNs: this.promiseNs, toldNs, isWatched }, this.position);
      this.savedReading = oldest;
    }
    await this.deliver({ records, losses }, errorNs, closes);
    this.notes?.removeThoseOf(this.log.incarnation);
    if (copyFolder && closes) {
      removeCopy(copyFolder);
    }
    Atomics.add(words, WORDS.sentBytes, BigInt(size));
    this.report('');
    Atomics.store(words, WORDS.watched, 1n);
    Atomics.notify(words, WORDS.watched);
    if (lingers && !next) {
      await sleep(RETRY_PAUSE_MS);
    }
    return closes;
  }

  /** Sends what a dead emitter left, and closes its source. It throws at the first failure. */
  async finish(left) {
    const { source, incarnation, types: events, suspendedNs: suspendedAtStartNs, reading, promiseNs } = left;
    const words = new BigInt64Array(new SharedArrayBuffer(8 * Object.keys(WORDS).length));
    Object.entries({ ...left.drops, closed: 1n }).forEach(([name, value]) => Atomics.store(words, WORDS[name], value));
    const other = new Relay({ source, incarnation, events, suspendedAtStartNs, words, isLeft: true }, this.caller);
    const question = { log: other.log, from: -1, next: -1, errorNs: 0, promiseNs: 0, mostImpliedNs: 0 };
    const known = (await this.caller.relay(encode({ ...question, losses: [], closes: false }, []))).position;
    const [position, unsent] = left.read(known);
    const lastNs = unsent.map(({ momentNs }) => momentNs).reduce((a, b) => latest(a, b), left.drops.lastDropNs);
    const slewedNs = left.watch && this.caller.slews.before(left.watch, lastNs);
    Object.assign(other, { position, reading: reading && { ...reading, slewedNs }, promiseNs });
    other.spool.slewedAtStartNs = slewedNs;
    unsent.reverse();
    other.spool.receive = () => unsent.pop();
    // The cluster forgets a source only long after its end.
    for (let hasEnded = known < 0 && left.isWatched; !hasEnded; ) {
      hasEnded = await other.sendNext();
    }
    this.notes.removeThoseOf(incarnation);
    return true;
  }

  spanOf(momentNs) {
    return span([this.reading, this.reading], momentNs);
  }

  /**
   * Opens and closes a source of the other's name and types, which has only that gap.
   * Gives false if the token is limited to other types, so that another process must do it.
   */
  async tellOf(loss) {
    const log = { ...this.log, name: loss.source, incarnation: loss.incarnation, types: loss.types };
    const fromNs = latest(0n, this.spanOf(loss.firstNs)[0]);
    const losses = [{ cause: 'DIED', fromNs, untilNs: this.spanOf(loss.lastNs)[1] + SECOND_NS }];
    const header = { log, from: 0, next: 0, errorNs: 0, promiseNs: 0, mostImpliedNs: 0, losses, closes: true };
    return (await this.untilAnswered(() => this.caller.relay(encode(header, [])), 403)) !== null;
  }

  /** Takes what has been emitted. Gives a time that all else is after, and the drops. */
  async collect() {
    const { words, receive } = this.spool;
    const cutNs = process.hrtime.bigint();
    const lastNs = Atomics.load(words, WORDS.lastDropNs);
    const firstNs = Atomics.load(words, WORDS.firstDropNs);
    const hasDrops = lastNs > Atomics.exchange(words, WORDS.toldNs, lastNs);
    // Events go on while a reading is waited for, and the host may be suspended after them.
    const [readings, olderReadings] = [[], []];
    const around = (momentNs) => (momentNs >= this.answeredNs ? readings : olderReadings);
    for (let received; (received = receive()); ) {
      const { type, momentNs, timeNs, json } = received;
      if (type) {
        this.log.types.push(type);
      } else {
        // If it was stamped before the last collection, its emit was still under way then.
        const atNs = latest(momentNs, this.collectedNs);
        this.backlog.push({ momentNs: atNs, timeNs, json, readings: around(atNs) });
      }
    }
    const after = await this.readClock();
    const last = this.reading ?? beforeFirst(after, this.spool);
    readings.push(last, after);
    olderReadings.push(this.earlier ?? last, after);
    const untilNs = span(readings, latest(lastNs, this.collectedNs))[1] + SECOND_NS;
    const losses = hasDrops ? [{ cause: 'OVERFLOW', fromNs: span(around(firstNs), firstNs)[0], untilNs }] : [];
    [this.earlier, this.reading, this.answeredNs] = [last, after, process.hrtime.bigint()];
    this.collectedNs = cutNs;
    return { allAfterNs: span(readings, cutNs)[0] - 1n, losses };
  }

  /** Gives times and events, their error bound, and their size in the buffer. */
  takeBatch() {
    const records = [];
    let [firstErrorNs, errorNs, size, batchBytes] = [0n, 0n, 0, 0];
    for (const event of this.backlog) {
      const [earliestNs, latestNs] = span(event.readings, event.momentNs);
      // Until the first reading it goes by the wall clock, which may be anything.
      const isPlausible = event.timeNs >= earliestNs - SECOND_NS && event.timeNs <= latestNs + SECOND_NS;
      const timeNs = latest(isPlausible ? event.timeNs : (earliestNs + latestNs) / 2n, this.promiseNs + 1n);
      const ownNs = latest(timeNs - earliestNs, latestNs - timeNs);
      const isUnlike = ownNs > 2n * firstErrorNs + SHARED_ERROR_NS || ownNs > SECOND_NS !== errorNs > SECOND_NS;
      if (records.length && (isUnlike || batchBytes >= BATCH_BYTES)) {
        break;
      }
      firstErrorNs = records.length ? firstErrorNs : ownNs;
      errorNs = latest(errorNs, ownNs);
      records.push({ timeNs, bytes: Buffer.from(event.json) });
      size += sizeOf(event.json);
      batchBytes += records.at(-1).bytes.length;
    }
    this.backlog.splice(0, records.length);
    return { records, errorNs, size };
  }

  async deliver({ records, losses }, errorNs, closes) {
    const { log, promiseNs } = this;
    const next = this.position + records.length;
    for (let from = this.position; ; ) {
      const batch = encode({ log, from, next, errorNs, promiseNs, mostImpliedNs: 0, losses, closes }, records);
      const receipt = await this.untilAnswered(() => this.caller.relay(batch), records.length > 0 ? 413 : null);
      if (receipt?.position === next) {
        this.position = next;
        return this.warnOf(receipt);
      } else if (this.spool.isLeft && receipt?.position > from) {
        throw new Error("the dead emitter's last batch has arrived meanwhile");
      } else if (receipt) {
        // The lane was restored from an old copy, and what it lacks is not kept here.
        from = receipt.position;
      } else {
        port.postMessage({ warning: "dropped events that are too large for the nodes' memory" });
      }
      const untilNs = process.hrtime.bigint() + Atomics.load(offset, 0) + SECOND_NS;
      [records, losses] = [[], [{ cause: 'OVERFLOW', fromNs: 0, untilNs }]];
    }
  }

  warnOf(receipt) {
    if (receipt.malformed) {
      port.postMessage({ warning: `has wrong events, which are gaps: ${receipt.problem}` });
    }
    if (receipt.refused) {
      port.postMessage({ warning: 'has events that are late or over 1 s ahead, which are gaps' });
    }
  }

  /** A wide reading would make a gap, so other nodes are asked before one is used. */
  async readClock() {
    let reading = await this.untilAnswered(() => this.caller.readClock());
    for (let taken = 1; taken < MOST_READINGS && widthOf(reading) > WIDE_READING_NS; taken++) {
      // A node's first reading also spans the making of the connection.
      if (taken % 2 === 0) {
        this.caller.turnToNext();
      }
      reading = await this.untilAnswered(() => this.caller.readClock());
    }
    reading = await this.outwaitRush(reading);
    const offsetNs = Atomics.load(offset, 0);
    if (offsetNs < reading.lowNs || offsetNs > reading.highNs) {
      Atomics.store(offset, 0, (reading.lowNs + reading.highNs) / 2n);
    }
    Atomics.store(offset, 1, 1n);
    return reading;
  }

  /** The first readings after a stall are loose, and one would bound its whole backlog. */
  async outwaitRush(first) {
    const stallNs = process.hrtime.bigint() - this.heardNs;
    if (stallNs > SHORTEST_STALL_NS) {
      this.rushEndsNs = this.heardNs + stallNs + least((stallNs - SHORTEST_STALL_NS) / 2n, LONGEST_RUSH_NS);
      this.narrowNs = NARROW_READING_NS + (2n * stallNs) / DRIFT;
    }
    let best = first;
    while (widthOf(best) > this.narrowNs && process.hrtime.bigint() < this.rushEndsNs) {
      await sleep(RETRY_PAUSE_MS);
      const next = await this.untilAnswered(() => this.caller.readClock());
      best = widthOf(next) < widthOf(best) ? next : best;
    }
    this.heardNs = process.hrtime.bigint();
    return best;
  }

  /** Gives null after a refusal with the status `final`. */
  async untilAnswered(call, final = null) {
    for (;;) {
      try {
        return await call();
      } catch (failure) {
        if (!this.spool.isLeft) {
          this.report(`is waiting for the cluster: ${failure.message}`);
        } else if (failure.status !== final) {
          throw failure;
        }
        if (failure.status === final) {
          return null;
        }
      }
      this.noteWatch();
      if (this.caller.failures % this.caller.nodes.length === 0) {
        await sleep(RETRY_PAUSE_MS);
      }
    }
  }

  noteWatch() {
    if (this.spool.copyFolder) {
      noteWatch(this.spool.copyFolder, this.caller.slews.since(this.savedReading));
    }
  }

  report(problem) {
    if (problem !== this.problem) {
      this.problem = problem;
      port.postMessage({ problem });
    }
  }
}

const receive = () => receiveMessageOnPort(port)?.message;
new Relay({ ...workerData, receive, slewedAtStartNs: 0n }, new Caller(seeds, credentials)).run();
