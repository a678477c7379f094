// A buffer in memory, for an emitter that has no agent. A worker thread relays it to the cluster,
// so a busy event loop holds no rule up, and the rest can be sent while the process exits.
'use strict';

const crypto = require('node:crypto');
const path = require('node:path');
const { MessageChannel, Worker, isMainThread, receiveMessageOnPort } = require('node:worker_threads');
const { parseAddresses, readCredentials } = require('./cluster');
const { OwnCopy } = require('./copies');
const { FIRST_ANSWER_WAIT_MS, WORDS, sizeOf, suspendedNs } = require('./shared');
const { OwnNote, folderName } = require('./unheard');

/** One incarnation of a source. */
class DirectSpool {
  constructor({ bufferBytes, warn, ...settings }, folder) {
    // It travels as a JSON number.
    this.incarnation = crypto.randomBytes(8).readBigUInt64BE() >> 11n;
    this.types = new Set(settings.events);
    this.offset = settings.offset;
    this.bufferBytes = BigInt(bufferBytes);
    this.writtenBytes = 0n;
    this.warn = warn;
    this.lastProblem = '';
    this.answerDueMs = performance.now() + FIRST_ANSWER_WAIT_MS;
    this.words = new BigInt64Array(new SharedArrayBuffer(8 * Object.keys(WORDS).length));
    const { port1, port2: port } = new MessageChannel();
    this.port = port1.on('message', (news) => this.hear(news));
    this.port.unref();
    try {
      const shared = folder.subfolder(folderName(settings.seeds, settings.credentials));
      this.note = new OwnNote(shared, this.incarnation, settings.source, settings.events);
      this.copy = new OwnCopy(shared, this.incarnation, settings.source, settings.events, suspendedNs());
    } catch {
      // An emitter without an agent also runs where no folder can be written.
    }
    const own = { incarnation: Number(this.incarnation), notesFolder: this.note?.folder, isChild: !isMainThread };
    own.copyFolder = this.copy?.folder;
    const workerData = { ...settings, ...own, words: this.words, port, suspendedAtStartNs: suspendedNs() };
    // The worker must not preload the application's modules, which may make an emitter.
    const env = { ...process.env, NODE_OPTIONS: '' };
    new Worker(path.join(__dirname, 'relay.js'), { workerData, transferList: [port], execArgv: [], env })
      .on('error', (error) => this.hear({ problem: `has lost the thread that sends: ${error.message}` }))
      .unref();
  }

  hear({ problem = this.lastProblem, warning }) {
    this.lastProblem = problem;
    if (warning) {
      this.warn(warning);
    }
  }

  clusterTimeNs(momentNs) {
    this.knowsTime = Atomics.load(this.offset, 1) !== 0n;
    return momentNs + Atomics.load(this.offset, 0);
  }

  append(momentNs, timeNs, json) {
    if (!this.isWatched()) {
      this.note?.cover(momentNs);
    }
    if (this.writtenBytes - Atomics.load(this.words, WORDS.sentBytes) >= this.bufferBytes) {
      return false;
    }
    this.writtenBytes += BigInt(sizeOf(json));
    try {
      this.copy?.append(momentNs, timeNs, json);
      this.port.postMessage({ momentNs, timeNs, json });
    } catch (error) {
      // The positions of the two may differ now.
      this.copy?.giveUp();
      throw error;
    }
    return true;
  }

  drop(momentNs, type) {
    if (typeof type === 'string' && !this.types.has(type) && /^[A-Za-z]\w{0,511}$/.test(type)) {
      this.types.add(type);
      this.copy?.giveUp();
      this.port.postMessage({ type });
    }
    if (Atomics.load(this.words, WORDS.lastDropNs) <= Atomics.load(this.words, WORDS.toldNs)) {
      Atomics.store(this.words, WORDS.firstDropNs, momentNs);
    }
    Atomics.store(this.words, WORDS.lastDropNs, momentNs);
    this.copy?.drop(Atomics.load(this.words, WORDS.firstDropNs), momentNs);
  }

  isIntact() {
    return true;
  }

  isWatched() {
    return Atomics.load(this.words, WORDS.watched) !== 0n;
  }

  /** Blocks until it is watched, but only in its first seconds. Gives whether it is. */
  waitForFirstAnswer() {
    Atomics.wait(this.words, WORDS.watched, 0n, Math.max(0, this.answerDueMs - performance.now()));
    return this.isWatched();
  }

  problem() {
    for (let news; (news = receiveMessageOnPort(this.port)); ) {
      this.hear(news.message);
    }
    return this.lastProblem || (this.isWatched() ? '' : 'has had no answer from the cluster');
  }

  /** Sends the rest and closes the source. Gives what kept it from that, if anything did. */
  finish(timeoutMs) {
    this.copy?.close();
    Atomics.store(this.words, WORDS.closed, 1n);
    Atomics.notify(this.words, WORDS.closed);
    const hasEnded = Atomics.wait(this.words, WORDS.ended, 0n, timeoutMs) !== 'timed-out';
    if (hasEnded) {
      this.copy?.stopListening?.();
    }
    const problem = this.problem() || 'is still waiting for the cluster';
    return hasEnded ? '' : problem;
  }
}

/** Checks the settings, and returns what starts an incarnation. */
function directSpools(cluster, credentials, settings) {
  const seeds = parseAddresses(cluster);
  const chosen = credentials || process.env.SLICEWATCH_CREDENTIALS;
  const file = chosen && path.resolve(chosen);
  if (file) {
    readCredentials(file);
  }
  // The cluster's time less the moment, and whether that is more than the wall clock's guess.
  const offset = new BigInt64Array(new SharedArrayBuffer(16));
  offset[0] = BigInt(Date.now()) * 1000000n - process.hrtime.bigint();
  return (folder) => new DirectSpool({ ...settings, seeds, credentials: file, offset }, folder);
}

module.exports = { directSpools };
