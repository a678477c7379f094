// Copies of unsent events, from which an emitter without an agent finishes a dead one's work.
// docs/contributing/protocol.md describes the files, which the Python emitter shares.
'use strict';

const crypto = require('node:crypto');
const fs = require('node:fs');
const net = require('node:net');
const path = require('node:path');
const { listen } = require('./spool');
const { attempt, container, hasEnded } = require('./unheard');

const NAME = /^copy(-\d+){3}$/;
const LINE = /^(-?\d+) (-?\d+) (.*)$/s;
const SEGMENT_BYTES = 128 << 10;
const STATE_WORDS = 10;
const WATCH_WORDS = 3;
const DROPS_AT = 56;
const LACKS_EVENTS_AT = 72;

class Damaged extends Error {}

function pack(words) {
  const bytes = Buffer.alloc(8 * words.length);
  words.forEach((word, i) => bytes.writeBigInt64BE(BigInt(word), 8 * i));
  return bytes;
}

const unpack = (bytes, length) => Array.from({ length }, (_, i) => bytes.readBigInt64BE(8 * i));

/** It has the thread's ID, since a worker can end before its process. */
function ownId() {
  const [pid, , thread] = attempt(() => fs.readlinkSync('/proc/thread-self').split('/')) ?? [];
  return `${container()}-${Number(pid) === process.pid ? thread : process.pid}`;
}

/** Calls with an address for a holder's socket that is short enough in any folder. */
function withAddress(folder, holder, use) {
  const descriptor = fs.openSync(folder, 'r');
  try {
    return use(`/proc/self/fd/${descriptor}/alive-${holder}`);
  } finally {
    fs.closeSync(descriptor);
  }
}

/**
 * Lets other containers see when this thread ends, and gives what stops that. If it fails, it gives
 * null, and they leave the copy alone.
 */
function showLife(folder) {
  const listenAt = (address) => {
    // Until it listens it refuses, as a dead one does. And Node deletes this name at an exit.
    const draft = `${address}.${crypto.randomBytes(8).toString('hex')}`;
    const stop = listen(draft);
    attempt(() => fs.renameSync(draft, address));
    return stop;
  };
  return attempt(() => withAddress(folder, ownId(), listenAt));
}

function refuses(folder, holder) {
  return new Promise((resolve, reject) => {
    const probe = withAddress(folder, holder, net.connect);
    probe.on('connect', () => probe.destroy()).on('error', reject).on('close', resolve);
  }).then(
    () => false,
    (error) => error.code === 'ECONNREFUSED',
  );
}

function segments(folder) {
  const names = fs.readdirSync(folder).filter((name) => name.endsWith('.log'));
  return names.map((name) => parseInt(name, 10)).sort((a, b) => a - b);
}

/** The header goes first, so that a part is never taken for the whole. */
function removeCopy(folder) {
  attempt(() => {
    fs.rmSync(path.join(folder, 'source.json'), { force: true });
    fs.rmSync(folder, { recursive: true });
  });
}

/**
 * For the sending thread. The reading is from before every unsent event. If this fails, an earlier
 * state stays, which only makes bounds wider.
 */
function saveProgress(folder, { reading, promiseNs, toldNs, isWatched }, position) {
  const words = [reading.atNs, reading.lowNs, reading.highNs, promiseNs, toldNs, isWatched];
  attempt(() => {
    fs.writeFileSync(path.join(folder, 'state'), pack(words), { flag: 'r+' });
    const begun = segments(folder).filter((first) => first <= position);
    begun.slice(0, -1).forEach((first) => fs.unlinkSync(path.join(folder, `${first}.log`)));
  });
}

/** For the sending thread. Without this, whoever finishes the copy must assume the fastest slew. */
function noteWatch(folder, words) {
  const flag = fs.constants.O_WRONLY | fs.constants.O_CREAT;
  attempt(() => fs.writeFileSync(path.join(folder, 'watch'), pack(words), { flag, mode: 0o600 }));
}

/** The emitting thread's side of a copy. */
class OwnCopy {
  count = 0;
  segmentBytes = 0;

  constructor(parent, incarnation, source, types, suspendedNs) {
    this.folder = path.join(parent, `copy-${incarnation}-${ownId()}`);
    try {
      fs.mkdirSync(this.folder, { mode: 0o700 });
      this.state = this.open('state');
      this.log = this.open('0.log');
      this.stopListening = showLife(this.folder);
      this.put([0, 0, 0, 0, 0, 0, suspendedNs, 0, 0, 0], 0);
      fs.writeFileSync(path.join(this.folder, 'source.json'), JSON.stringify({ source, types }));
    } catch {
      this.giveUp();
    }
  }

  open(name) {
    return fs.openSync(path.join(this.folder, name), 'w', 0o600);
  }

  put(words, offset) {
    return fs.writeSync(this.state, pack(words), 0, 8 * words.length, offset) === 8 * words.length;
  }

  append(momentNs, timeNs, json) {
    if (this.log !== undefined && !attempt(() => this.write(`${momentNs} ${timeNs} ${json}\n`))) {
      this.giveUp();
    }
  }

  write(line) {
    if (this.segmentBytes >= SEGMENT_BYTES) {
      const full = this.log;
      [this.log, this.segmentBytes] = [this.open(`${this.count}.log`), 0];
      fs.closeSync(full);
    }
    const written = fs.writeSync(this.log, line);
    this.count++;
    this.segmentBytes += written;
    return written === Buffer.byteLength(line);
  }

  drop(firstNs, lastNs) {
    if (this.log !== undefined && !attempt(() => this.put([firstNs, lastNs], DROPS_AT))) {
      this.giveUp();
    }
  }

  /** Nobody may close the source from a copy that lacks events, even if it cannot be removed. */
  giveUp() {
    attempt(() => this.put([1], LACKS_EVENTS_AT));
    this.close();
    removeCopy(this.folder);
  }

  close() {
    [this.state, this.log].forEach((file) => attempt(() => fs.closeSync(file)));
    this.state = this.log = undefined;
  }
}

/** What a dead emitter left. */
class LeftCopy {
  constructor(folder, incarnation) {
    const { source, types } = JSON.parse(fs.readFileSync(path.join(folder, 'source.json'), 'utf8'));
    const state = fs.readFileSync(path.join(folder, 'state'));
    if (state.length !== 8 * STATE_WORDS || state.readBigInt64BE(LACKS_EVENTS_AT)) {
      throw new Damaged('it lacks events');
    }
    const words = unpack(state, STATE_WORDS);
    const [atNs, lowNs, highNs, promiseNs, toldNs, isWatched, suspendedNs, firstDropNs, lastDropNs] = words;
    Object.assign(this, { folder, incarnation, source, types, promiseNs, isWatched, suspendedNs });
    this.reading = atNs ? { atNs, lowNs, highNs } : undefined;
    this.drops = { firstDropNs, lastDropNs, toldNs };
    const watch = attempt(() => unpack(fs.readFileSync(path.join(folder, 'watch')), WATCH_WORDS));
    this.watch = watch?.[0] === atNs ? watch : undefined;
  }

  /** Gives the events that it has from a position on, after the position of the first. */
  read(position) {
    const firsts = segments(this.folder);
    let lines = [];
    for (const first of firsts) {
      if (first !== firsts[0] + lines.length) {
        throw new Damaged('a segment is missing');
      }
      const text = fs.readFileSync(path.join(this.folder, `${first}.log`), 'utf8');
      lines = lines.concat(text.split('\n').slice(0, -1));
    }
    const unsent = lines.slice(Math.max(0, position - firsts[0])).map((line) => LINE.exec(line));
    if (!firsts.length || position > firsts[0] + lines.length || unsent.includes(null)) {
      throw new Damaged('its end is missing, or a line is wrong');
    }
    const events = unsent.map(([, moment, time, json]) => ({ momentNs: BigInt(moment), timeNs: BigInt(time), json }));
    return [Math.max(firsts[0], position), events];
  }
}

async function takeOver(folder, incarnation, finish) {
  const taken = path.join(path.dirname(folder), `copy-${incarnation}-${ownId()}`);
  if (attempt(() => fs.renameSync(folder, taken)) === null) {
    return true;
  }
  let isDone;
  try {
    isDone = await finish(new LeftCopy(taken, incarnation));
  } catch (error) {
    // The source of a damaged one stays silent, which is a gap.
    isDone = error instanceof Damaged || error instanceof SyntaxError || error.code === 'ENOENT';
  }
  attempt(() => (isDone ? removeCopy(taken) : fs.renameSync(taken, folder)));
  return isDone;
}

/** Takes over each dead emitter's copy, by renaming it. Gives whether all were finished. */
async function finishLeftOnes(parent, finish) {
  const ownContainer = attempt(container);
  let isDone = true;
  for (const name of (attempt(() => fs.readdirSync(parent)) ?? []).filter((each) => NAME.test(each))) {
    const [incarnation, itsContainer, thread] = name.split('-').slice(1).map(BigInt);
    const folder = path.join(parent, name);
    if (itsContainer === ownContainer ? hasEnded(thread) : await refuses(folder, `${itsContainer}-${thread}`)) {
      const stopListening = showLife(folder);
      isDone = (await takeOver(folder, incarnation, finish)) && isDone;
      stopListening?.();
    }
  }
  return isDone;
}

module.exports = { OwnCopy, finishLeftOnes, noteWatch, removeCopy, saveProgress };
