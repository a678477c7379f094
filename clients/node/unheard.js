// Notes by which emitters without an agent speak for one that died before its first answer.
// docs/contributing/protocol.md describes the files, which the Python emitter shares.
'use strict';

const crypto = require('node:crypto');
const fs = require('node:fs');
const path = require('node:path');
const { clockShiftNs } = require('./spool');
const { latest } = require('./tags');

const NAME = /^\d+(-\d+){4}$/;
const COVERS_NS = 100000000n;
// A longer time between two looks went by without the cluster, so no writer could be heard either.
const LONGEST_LOOK_MS = 400;
// Places in what `statusOf` gives.
const [STATE, THREADS, START] = [0, 17, 19];

const pidNamespace = () => fs.statSync('/proc/self/ns/pid', { bigint: true }).ino;

/** Gives null if the file system refuses. */
function attempt(call) {
  try {
    return call();
  } catch {
    return null;
  }
}

/** Gives the fields that follow a process's name, or none if /proc does not show it. */
function statusOf(pid) {
  const isOwnProc = attempt(() => fs.readlinkSync('/proc/self')) === String(process.pid);
  const text = isOwnProc && attempt(() => fs.readFileSync(`/proc/${pid}/stat`, 'latin1'));
  return text ? text.slice(text.lastIndexOf(')') + 2).split(' ') : [];
}

function hasEnded(pid) {
  try {
    process.kill(Number(pid), 0);
  } catch (error) {
    return error.code === 'ESRCH';
  }
  // Nobody may have waited for it yet. Its first thread can also end before the others.
  const status = statusOf(pid);
  return status[STATE] === 'Z' && status[THREADS] === '1';
}

/** Tells this PID namespace from all others. The kernel uses a namespace's number again. */
const container = () => (BigInt(statusOf(1)[START] ?? 0) << 32n) + pidNamespace();

/** Emitters share a folder if they call the same cluster alike, and their moments compare. */
function folderName(seeds, credentials) {
  const boot = fs.readFileSync('/proc/sys/kernel/random/boot_id', 'ascii').trim();
  const shiftNs = clockShiftNs();
  const key = `${seeds.join(',')} ${credentials || ''} ${boot}${shiftNs ? ` ${shiftNs}` : ''}`;
  return `unheard-${crypto.createHash('sha256').update(key).digest('hex').slice(0, 16)}`;
}

/** Says when a source that is not watched has emitted. It grows by renames. */
class OwnNote {
  firstNs = 0n;
  lastNs = 0n;

  constructor(folder, incarnation, source, types) {
    this.folder = folder;
    this.prefix = `${incarnation}-${pidNamespace()}-${process.pid}`;
    this.text = JSON.stringify({ source, types });
  }

  cover(momentNs) {
    if (momentNs > this.lastNs) {
      attempt(() => this.extend(momentNs, momentNs + COVERS_NS));
    }
  }

  extend(momentNs, lastNs) {
    const file = (...ends) => path.join(this.folder, [this.prefix, ...ends].join('-'));
    try {
      fs.renameSync(file(this.firstNs, this.lastNs), file(this.firstNs, lastNs));
    } catch {
      // This is the first, or the cluster has been told of the last.
      const draft = path.join(this.folder, `draft-${this.prefix}`);
      fs.writeFileSync(draft, this.text);
      fs.renameSync(draft, file(momentNs, lastNs));
      this.firstNs = momentNs;
    }
    this.lastNs = lastNs;
  }
}

/** What one source makes of the notes in its folder. */
class OthersNotes {
  namespace = pidNamespace();
  lookedMs = performance.now();
  /** By incarnation: how long it has been waited for, and the moment up to which it is told of. */
  waits = new Map();

  constructor(folder, incarnation) {
    this.folder = folder;
    this.incarnation = BigInt(incarnation);
  }

  /** Tells of writers that are dead or overdue. Gives the first moments of the others. */
  async settle(patienceMs, tell) {
    const passedMs = Math.min(performance.now() - this.lookedMs, LONGEST_LOOK_MS);
    const [before, awaited] = [this.waits, []];
    [this.waits, this.lookedMs] = [new Map(), performance.now()];
    for (const [file, incarnation, namespace, pid, notedNs, lastNs] of this.list()) {
      const wait = before.get(incarnation) ?? { waitedMs: -passedMs, toldNs: 0n };
      if (incarnation === this.incarnation || lastNs <= wait.toldNs) {
        continue;
      }
      wait.waitedMs += passedMs;
      const firstNs = latest(notedNs, wait.toldNs);
      const isDead = namespace === this.namespace && hasEnded(pid);
      const isDue = wait.waitedMs >= patienceMs || (isDead && !this.hasCopy(incarnation));
      const note = isDue && this.read(file);
      if (note) {
        if (await tell({ ...note, incarnation: incarnation ^ lastNs, firstNs, lastNs })) {
          attempt(() => fs.unlinkSync(file));
        }
      } else {
        awaited.push(firstNs);
      }
      this.waits.set(incarnation, note ? { waitedMs: 0, toldNs: lastNs } : wait);
    }
    return awaited;
  }

  /** Some emitter may then yet send the events themselves. */
  hasCopy(incarnation) {
    return (attempt(() => fs.readdirSync(this.folder)) ?? []).some((name) => name.startsWith(`copy-${incarnation}-`));
  }

  removeThoseOf(wanted) {
    for (const [file] of this.list().filter(([, incarnation]) => incarnation === BigInt(wanted))) {
      attempt(() => fs.unlinkSync(file));
    }
  }

  list() {
    const names = (attempt(() => fs.readdirSync(this.folder)) ?? []).filter((name) => NAME.test(name));
    return names.map((name) => [path.join(this.folder, name), ...name.split('-').map(BigInt)]);
  }

  /** Gives null if it has been renamed or told of, or is damaged. */
  read(file) {
    try {
      return JSON.parse(fs.readFileSync(file, 'utf8'));
    } catch (error) {
      if (error instanceof SyntaxError) {
        attempt(() => fs.unlinkSync(file));
      }
      return null;
    }
  }
}

module.exports = { OthersNotes, OwnNote, attempt, container, folderName, hasEnded, pidNamespace };
