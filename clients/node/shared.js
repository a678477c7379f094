// What an emitter without an agent shares with its worker thread.
'use strict';

const os = require('node:os');

/** Places in an array of 64-bit words. The emitter writes the first three, and the worker the rest. */
const WORDS = { firstDropNs: 0, lastDropNs: 1, closed: 2, toldNs: 3, sentBytes: 4, watched: 5, ended: 6 };

/** What an event takes in the buffer. */
const sizeOf = (json) => json.length + 200;

/** How long a new source may take to be watched, if the cluster answers. */
const FIRST_ANSWER_WAIT_MS = 2000;

/** Grows by the time for which the host is suspended, in steps of 10 ms. */
const suspendedNs = () => BigInt(Math.round(os.uptime() * 1000)) * 1000000n - process.hrtime.bigint();

module.exports = { FIRST_ANSWER_WAIT_MS, WORDS, sizeOf, suspendedNs };
