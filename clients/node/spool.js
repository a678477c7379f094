// The files that an emitter writes and the agent reads. docs/contributing/protocol.md describes them.
'use strict';

const crypto = require('node:crypto');
const fs = require('node:fs');
const net = require('node:net');
const path = require('node:path');
const { Lead } = require('./slews');

const SEGMENT_BYTES = 1 << 20;
const MAX_SOCKET_PATH_BYTES = 107;
const OFFSET_LIFETIME_NS = 100000000n;
// An agent that reaches its cluster renews its reading twice a second.
const AGENT_LIFETIME_NS = 5000000000n;

/** Gives how far a time namespace has put this process's monotonic clock ahead of its host's. */
function clockShiftNs() {
  const file = '/proc/self/timens_offsets';
  const [, seconds = 0, nanos = 0] = fs.existsSync(file) ? fs.readFileSync(file, 'ascii').split(/\s+/) : [];
  return BigInt(seconds) * 1000000000n + BigInt(nanos);
}

/** Listens on a Unix socket without keeping the process alive, and returns what stops that. */
function listen(socket) {
  const connections = new Set();
  const server = net.createServer((connection) => {
    connections.add(connection);
    connection.on('close', () => connections.delete(connection));
    connection.on('error', () => connection.destroy());
    connection.unref().resume();
  });
  // The agent tries again if it cannot be accepted, and a failure to listen is found below.
  server.on('error', () => {});
  server.listen({ path: socket, exclusive: true }).unref();
  if (!server.listening) {
    throw new Error(`cannot listen on ${socket}`);
  }
  return () => {
    server.close();
    connections.forEach((connection) => connection.destroy());
  };
}

/** One incarnation of a source. */
class Spool {
  constructor(parent, source, events, bufferBytes) {
    const name = crypto.randomBytes(8).toString('hex');
    this.incarnation = BigInt(`0x${name}`);
    this.folder = path.join(parent, name);
    this.mostSegments = Math.max(2, Math.floor(bufferBytes / SEGMENT_BYTES));
    this.types = new Set(events);
    this.segment = 0;
    this.segmentBytes = 0;
    this.unwrittenDrops = null;
    this.offsetNs = BigInt(Date.now()) * 1000000n - process.hrtime.bigint();
    this.offsetUntilNs = 0n;
    this.looksAgainNs = 0n;
    this.shiftNs = clockShiftNs();
    this.knowsTime = false;
    const boot = fs.readFileSync('/proc/sys/kernel/random/boot_id', 'ascii').trim();
    this.boot = boot;
    const header = JSON.stringify({ version: 3, source, incarnation: name, events, boot });
    this.header = `${header.slice(0, -1)},"shiftNs":${this.shiftNs}}`;

    if (Buffer.byteLength(this.file('alive')) > MAX_SOCKET_PATH_BYTES) {
      throw new Error(`${parent} is too long a path for a Unix socket`);
    }
    fs.mkdirSync(this.folder, { mode: 0o700 });
    try {
      this.stopListening = listen(this.file('alive'));
      this.drops = this.create('drops');
      this.writeDrops();
      this.log = this.create('0.log');
      this.writeHeader();
      this.lead = new Lead(() => this.readLead());
    } catch (error) {
      this.close();
      fs.rmSync(this.folder, { recursive: true, force: true });
      throw error;
    }
  }

  writeHeader() {
    fs.writeFileSync(this.file('draft'), this.header);
    fs.renameSync(this.file('draft'), this.file('source.json'));
  }

  has(name) {
    return fs.existsSync(this.file(name));
  }

  file(name) {
    return path.join(this.folder, name);
  }

  create(name) {
    return fs.openSync(this.file(name), 'w', 0o600);
  }

  /** Adds the agent's offset to a monotonic time, or the wall clock's until there is one. */
  clusterTimeNs(momentNs) {
    if (momentNs >= this.offsetUntilNs || (!this.knowsTime && this.isWatched())) {
      this.offsetUntilNs = momentNs + OFFSET_LIFETIME_NS;
      this.lead.refresh();
      try {
        const { isFresh, leadNs } = this.readAgent();
        this.offsetNs = BigInt(fs.readFileSync(this.file('../clock'), 'ascii')) + leadNs;
        this.knowsTime ||= isFresh || this.isWatched();
      } catch {
        // No agent has run yet.
      }
    }
    return momentNs + this.offsetNs;
  }

  /** Writes an event to the log. It returns false if there is no room. */
  append(momentNs, timeNs, event) {
    const gap = this.unwrittenDrops ? `gap ${this.unwrittenDrops.join(' ')}\n` : '';
    const line = `${gap}${momentNs}${this.lead.textAt(momentNs)} ${timeNs} ${event}\n`;
    try {
      if (this.hasRoom()) {
        const written = fs.writeSync(this.log, line);
        if (written === Buffer.byteLength(line)) {
          this.segmentBytes += written;
          this.unwrittenDrops = null;
          return true;
        }
        // Nothing may follow half a line.
        this.segmentBytes = SEGMENT_BYTES;
      }
    } catch {
      // The file system is full.
    }
    return false;
  }

  /** Records a drop in place, which needs no room. */
  drop(momentNs, event) {
    this.markType(event);
    this.unwrittenDrops = [this.unwrittenDrops ? this.unwrittenDrops[0] : momentNs, momentNs];
    this.writeDrops();
  }

  writeDrops() {
    const bytes = Buffer.alloc(16);
    this.unwrittenDrops?.forEach((ns, i) => bytes.writeBigInt64BE(ns, 8 * i));
    fs.writeSync(this.drops, bytes, 0, bytes.length, 0);
  }

  /** An empty file can be made on a full file system. */
  markType(event) {
    if (typeof event === 'string' && !this.types.has(event) && /^[A-Za-z]\w*$/.test(event)) {
      try {
        fs.closeSync(this.create(`type-${event}`));
        this.types.add(event);
      } catch {
        // The drop is still a gap for the other types.
      }
    }
  }

  hasRoom() {
    if (this.segmentBytes < SEGMENT_BYTES) {
      return true;
    }
    const following = this.segment + 1;
    if (this.has(`${following - this.mostSegments}.log`)) {
      return false;
    }
    const full = this.log;
    this.log = this.create(`${following}.log`);
    this.segment = following;
    this.segmentBytes = 0;
    fs.closeSync(full);
    return true;
  }

  /** Tells whether its log has not been deleted. */
  isIntact() {
    return fs.fstatSync(this.log).nlink > 0;
  }

  /** Looks now and then whether a cleaner or a change of user has taken its other files. */
  isInReach() {
    const nowNs = process.hrtime.bigint();
    if (nowNs < this.looksAgainNs && this.segmentBytes < SEGMENT_BYTES) {
      return true;
    }
    this.looksAgainNs = nowNs + OFFSET_LIFETIME_NS;
    return ['alive', 'drops', 'source.json'].every((name) => this.has(name));
  }

  /** Puts back what an agent needs in order to send the rest and close the source. */
  mend() {
    try {
      if (!this.has('drops')) {
        const deleted = this.drops;
        this.drops = this.create('drops');
        fs.closeSync(deleted);
        this.writeDrops();
      }
      if (!this.has('source.json')) {
        this.writeHeader();
      }
    } catch {
      // The folder is gone, or is another user's.
    }
  }

  isWatched() {
    return this.has('watched');
  }

  /** Gives whether the agent has the time, and how far its moments are ahead of these. */
  readAgent() {
    try {
      const [, readNs, , , shiftNs = this.shiftNs] = fs.readFileSync(this.file('../../reading'), 'ascii').split(' ');
      const leadNs = BigInt(shiftNs) - this.shiftNs;
      const ageNs = process.hrtime.bigint() + leadNs - BigInt(readNs);
      return { isFresh: ageNs >= 0n && ageNs < AGENT_LIFETIME_NS, leadNs };
    } catch {
      return { isFresh: false, leadNs: 0n };
    }
  }

  /** Gives what the agent last saw of the unslewed clock, if anything, and at which moment here. */
  readLead() {
    try {
      const words = fs.readFileSync(this.file('../../reading'), 'ascii').split(' ');
      const [, atNs, leadNs, doubtNs] = /^lead=(-?\d+),(-?\d+),(\d+)$/.exec(words.at(-1));
      const hereNs = Number(BigInt(atNs) - BigInt(words[4]) + this.shiftNs);
      return words[0] === this.boot ? { atNs: hereNs, leadNs, doubtNs: Number(doubtNs) } : undefined;
    } catch {
      return undefined;
    }
  }

  hasAgent() {
    return this.readAgent().isFresh && !this.has('stalled');
  }

  /** Says what keeps its events from the cluster, if anything does. */
  problem() {
    const isWatched = this.isWatched();
    if (isWatched && this.hasAgent()) {
      return '';
    } else if (this.has('stalled')) {
      return "has an agent whose batches the cluster does not take. The agent's log says why";
    }
    const state = isWatched ? 'has lost its agent' : 'has had no answer from an agent';
    return `${state}. Does \`slicewatch agent\` serve ${this.file('../..')}, and reach the cluster?`;
  }

  /** Closes it. Gives the problem, if no agent is there to send the rest. */
  finish() {
    const problem = this.hasAgent() ? '' : this.problem();
    this.close();
    return problem;
  }

  /** The agent closes the source once nobody listens on its socket. */
  close() {
    const files = [this.log, this.drops].filter((file) => file !== undefined);
    files.forEach((file) => fs.closeSync(file));
    this.stopListening?.();
    this.lead?.close();
  }
}

/** Where one source's spools go, and what it has dropped for want of one. */
class SpoolFolder {
  /** `makeSpool` takes the place of the folder, for an emitter that has no agent. */
  constructor(spoolDir, source, events, bufferBytes, makeSpool) {
    // A folder on a disk lets unsent events outlive a reboot. Shared memory is the default because
    // write-back can stall emit; that has not been measured. Choose a disk where a lost host's
    // events matter more. See journal/switches.md.
    const chosen = spoolDir || process.env.SLICEWATCH_SPOOL_DIR;
    this.root = path.resolve(chosen || `/dev/shm/slicewatch-${process.geteuid()}`);
    this.isDefault = !chosen;
    this.settings = [source, events, bufferBytes];
    this.makeSpool = makeSpool ?? (() => new Spool(this.subfolder('clients'), ...this.settings));
    this.untold = null;
  }

  /** Makes a folder in this one. No other user may own the default. */
  subfolder(name) {
    fs.mkdirSync(this.root, { mode: 0o700, recursive: true });
    if (this.isDefault && fs.lstatSync(this.root).uid !== process.geteuid()) {
      throw new Error(`${this.root} belongs to another user. Set SLICEWATCH_SPOOL_DIR`);
    }
    const folder = path.join(this.root, name);
    fs.mkdirSync(folder, { mode: 0o700, recursive: true });
    return folder;
  }

  open() {
    const spool = this.makeSpool(this);
    this.tellOfDrops(spool);
    return spool;
  }

  tellOfDrops(spool) {
    if (this.untold) {
      this.untold.types.forEach((event) => spool.drop(this.untold.firstNs, event));
      spool.drop(this.untold.lastNs);
      this.untold = null;
    }
  }

  /** Keeps it until a spool can tell of it. */
  dropWithoutSpool(event) {
    const momentNs = process.hrtime.bigint();
    this.untold ??= { firstNs: momentNs, types: new Set() };
    this.untold.lastNs = momentNs;
    this.untold.types.add(event);
  }
}

module.exports = { SpoolFolder, clockShiftNs, listen };
