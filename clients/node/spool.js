// The files that an emitter writes and the agent reads. docs/clients.md describes them.
'use strict';

const crypto = require('node:crypto');
const fs = require('node:fs');
const net = require('node:net');
const path = require('node:path');

const SEGMENT_BYTES = 1 << 20;
const MAX_SOCKET_PATH_BYTES = 107;
const OFFSET_LIFETIME_NS = 100000000n;

/** Makes the folder that the agent watches. No other user may own the default. */
function clientsFolder(spoolDir) {
  const chosen = spoolDir || process.env.SLICEWATCH_SPOOL_DIR;
  const root = path.resolve(chosen || `/dev/shm/slicewatch-${process.geteuid()}`);
  fs.mkdirSync(root, { mode: 0o700, recursive: true });
  if (!chosen && fs.lstatSync(root).uid !== process.geteuid()) {
    throw new Error(`${root} belongs to another user. Set SLICEWATCH_SPOOL_DIR`);
  }
  const folder = path.join(root, 'clients');
  fs.mkdirSync(folder, { mode: 0o700, recursive: true });
  return folder;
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
    this.segment = 0;
    this.segmentBytes = 0;
    this.unwrittenDrops = null;
    this.offsetNs = BigInt(Date.now()) * 1000000n - process.hrtime.bigint();
    this.offsetUntilNs = 0n;

    if (Buffer.byteLength(this.file('alive')) > MAX_SOCKET_PATH_BYTES) {
      throw new Error(`${parent} is too long a path for a Unix socket`);
    }
    fs.mkdirSync(this.folder, { mode: 0o700 });
    this.stopListening = listen(this.file('alive'));
    this.drops = this.create('drops');
    fs.writeSync(this.drops, Buffer.alloc(16));
    this.log = this.create('0.log');
    const boot = fs.readFileSync('/proc/sys/kernel/random/boot_id', 'ascii').trim();
    const header = { version: 1, source, incarnation: name, events, boot };
    fs.writeFileSync(this.file('draft'), JSON.stringify(header));
    fs.renameSync(this.file('draft'), this.file('source.json'));
  }

  file(name) {
    return path.join(this.folder, name);
  }

  create(name) {
    return fs.openSync(this.file(name), 'w', 0o600);
  }

  /** Adds the agent's offset to a monotonic time, or the wall clock's until there is one. */
  clusterTimeNs(momentNs) {
    if (momentNs >= this.offsetUntilNs) {
      this.offsetUntilNs = momentNs + OFFSET_LIFETIME_NS;
      try {
        this.offsetNs = BigInt(fs.readFileSync(this.file('../clock'), 'ascii'));
      } catch {
        // No agent has run yet.
      }
    }
    return momentNs + this.offsetNs;
  }

  /** Writes an event to the log. If there is no room, it records a drop and returns false. */
  append(momentNs, timeNs, event) {
    const gap = this.unwrittenDrops ? `gap ${this.unwrittenDrops.join(' ')}\n` : '';
    const line = `${gap}${momentNs} ${timeNs} ${event}\n`;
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
    this.drop(momentNs);
    return false;
  }

  /** Records a drop in place, which needs no room. */
  drop(momentNs) {
    this.unwrittenDrops = [this.unwrittenDrops ? this.unwrittenDrops[0] : momentNs, momentNs];
    const bytes = Buffer.alloc(16);
    this.unwrittenDrops.forEach((ns, i) => bytes.writeBigInt64BE(ns, 8 * i));
    fs.writeSync(this.drops, bytes, 0, bytes.length, 0);
  }

  hasRoom() {
    if (this.segmentBytes < SEGMENT_BYTES) {
      return true;
    }
    const following = this.segment + 1;
    if (fs.existsSync(this.file(`${following - this.mostSegments}.log`))) {
      return false;
    }
    const full = this.log;
    this.log = this.create(`${following}.log`);
    this.segment = following;
    this.segmentBytes = 0;
    fs.closeSync(full);
    return true;
  }

  isWatched() {
    return fs.existsSync(this.file('watched'));
  }

  /** The agent closes the source once nobody listens on its socket. */
  close() {
    fs.closeSync(this.log);
    fs.closeSync(this.drops);
    this.stopListening();
  }
}

module.exports = { Spool, clientsFolder };
