// Calls a cluster's nodes over HTTP, for an emitter that has no agent.
'use strict';

const { X509Certificate } = require('node:crypto');
const { once } = require('node:events');
const fs = require('node:fs');
const http = require('node:http');
const https = require('node:https');
const { json } = require('node:stream/consumers');
const { Slews } = require('./slews');
const { latest } = require('./tags');

const ADDRESS = /^(?:\[([0-9A-Za-z:.%]+)]|([^\s:/[\]]+)):([0-9]{1,5})$/;
const TIME_TIMEOUT_MS = 500;
const BATCH_TIMEOUT_MS = 1500;
// A monotonic clock may gain or lose one part in this many against the cluster's.
const DRIFT = 800n;
// Linux lets a time daemon slew it by at most one part in this many.
const FASTEST_SLEW = 10n;

function parseAddresses(text) {
  const addresses = String(text).split(',').map((address) => address.trim());
  if (!addresses.every((address) => ADDRESS.test(address))) {
    throw new TypeError('cluster must be HOST:PORT, or several with commas between');
  }
  return addresses;
}

function readCredentials(file) {
  const text = fs.readFileSync(file, 'ascii');
  const token = /^token=([!-~]+)\s*$/m.exec(text)?.[1];
  const certificateAt = text.indexOf('-----BEGIN CERTIFICATE-----');
  if (!token || certificateAt < 0) {
    throw new Error(`${file} needs a line token=... and a certificate`);
  }
  return { token, ca: text.slice(certificateAt) };
}

const least = (a, b) => (a < b ? a : b);

/** Gives the earliest and the latest time of a moment between two readings of the clock. */
function span(readings, momentNs) {
  const [a, b] = readings.map(({ atNs, lowNs, highNs }) => {
    const awayNs = momentNs > atNs ? momentNs - atNs : atNs - momentNs;
    return { awayNs, fromNs: momentNs + lowNs - awayNs / DRIFT, untilNs: momentNs + highNs + awayNs / DRIFT };
  });
  // A dead emitter's reading has no total, unless it left word of what it had watched.
  const [before, after] = readings.map(({ slewedNs }) => slewedNs);
  const mostNs = least(a.awayNs, b.awayNs) / FASTEST_SLEW;
  const slewNs = before === undefined || after === undefined ? mostNs : least(after - before, mostNs);
  return [least(a.fromNs, b.fromNs) - slewNs, latest(a.untilNs, b.untilNs) + slewNs];
}

/** Trusts the cluster's own certificate. That proves more than a name does, and needs no wall clock. */
class PinningAgent extends https.Agent {
  constructor(ca) {
    // A resumed session would show no certificate.
    super({ keepAlive: true, ca, rejectUnauthorized: false, checkServerIdentity() {}, maxCachedSessions: 0 });
    this.pinned = new X509Certificate(ca).raw;
  }

  /** The check comes before the request is sent, at the same point as Node's own. */
  createConnection(...options) {
    const socket = super.createConnection(...options);
    return socket.prependOnceListener('secureConnect', () => {
      if (!socket.authorized && !socket.getPeerCertificate().raw?.equals(this.pinned)) {
        socket.destroy(new Error(`its certificate is not the cluster's: ${socket.authorizationError}`));
      }
    });
  }
}

/** One connection. After a failure it turns to the next node. */
class Caller {
  constructor(seeds, credentials) {
    this.seeds = seeds;
    this.nodes = seeds;
    this.node = seeds[0];
    this.credentials = credentials;
    this.failures = 0;
    this.slews = new Slews();
  }

  /** Gives the least and the most by which the cluster's time was ahead of a monotonic moment. */
  async readClock() {
    const { askedNs, answer } = await this.call('/v1/time', undefined, TIME_TIMEOUT_MS);
    const answeredNs = process.hrtime.bigint();
    const timeNs = BigInt(answer.time_ns);
    // A time has lost up to 512 ns by being read as a number.
    const errorNs = BigInt(answer.error_ns) + 512n + (answeredNs - askedNs) / DRIFT;
    const slewedNs = this.slews.atReading();
    return { atNs: askedNs, lowNs: timeNs - errorNs - answeredNs, highNs: timeNs + errorNs - askedNs, slewedNs };
  }

  async relay(batch) {
    return (await this.call('/v1/relay', batch, BATCH_TIMEOUT_MS)).answer;
  }

  async call(path, body, timeoutMs) {
    const stretch = 2 ** Math.min(3, Math.floor(this.failures / this.nodes.length));
    let status;
    try {
      const [, literal, name, port] = ADDRESS.exec(this.node);
      this.link ??= this.connect();
      const signal = AbortSignal.timeout(timeoutMs * stretch);
      const method = body ? 'POST' : 'GET';
      const request = http.request({ ...this.link, host: literal ?? name, port, path, method, signal });
      const askedNs = process.hrtime.bigint();
      const [response] = await once(request.on('error', () => {}).end(body), 'response');
      status = response.statusCode;
      const answer = await json(response);
      if (status !== 200 || answer[body ? 'position' : 'time_ns'] === undefined) {
        throw new Error(answer.error ?? 'it is not a Slicewatch node');
      }
      const named = response.headers['slicewatch-nodes'];
      this.nodes = named ? [...new Set([...this.seeds, ...named.split(',')])] : this.nodes;
      this.failures = 0;
      return { askedNs, answer };
    } catch (error) {
      const problem = `${this.node}: ${error.name === 'AbortError' ? 'timed out' : error.message || error.code}`;
      this.failures++;
      this.turnToNext();
      throw Object.assign(new Error(problem), { status });
    }
  }

  /** It reads the credentials anew, so that a token can be replaced without a restart. */
  connect() {
    if (!this.credentials) {
      return { agent: new http.Agent({ keepAlive: true }) };
    }
    const { token, ca } = readCredentials(this.credentials);
    return { agent: new PinningAgent(ca), protocol: 'https:', headers: { Authorization: `Bearer ${token}` } };
  }

  turnToNext() {
    this.close();
    this.node = this.nodes[(this.nodes.indexOf(this.node) + 1) % this.nodes.length];
  }

  close() {
    this.link?.agent.destroy();
    this.link = undefined;
  }
}

module.exports = { Caller, DRIFT, least, parseAddresses, readCredentials, span };
