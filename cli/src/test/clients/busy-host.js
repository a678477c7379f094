// Has the Node client measure slews on a made-up host, which interrupts it at regular times.
'use strict';

const assert = require('node:assert');
const fs = require('node:fs');
const { measure } = require('../../../../clients/node/slews.js');

const CALL_NS = 500;
let host;
let ranNs = 0;
let countedNs = 0;
let reads = 0;

process.hrtime.bigint = () => {
  ranNs += CALL_NS;
  const lostNs = Math.floor(ranNs / host.lossEveryNs) * host.lossNs;
  return BigInt(Math.round((ranNs + lostNs) * (1 + host.slew)));
};

process.cpuUsage = () => {
  countedNs = ranNs += CALL_NS;
};

// A wake-up takes a while, and has the kernel bring the thread's CPU time up to date once more.
fs.readSync = (_, buffer) => {
  if (++reads % host.wakeUpEveryReads === 0) {
    countedNs = ranNs += 60e3;
  }
  return buffer.write(`${countedNs} 0 0`);
};

function sizesOn(given) {
  host = { lossEveryNs: Infinity, lossNs: 0, wakeUpEveryReads: Infinity, ...given };
  return Array.from({ length: 50 }, measure);
}

function assertCovers(given) {
  const least = Math.min(...sizesOn(given));
  assert(least >= Math.abs(given.slew), `${least} on ${JSON.stringify(given)}`);
}

for (const slew of [1 / 12, -1 / 12, 0.005, -0.005]) {
  for (const wakeUpEveryReads of [5, 500]) {
    assertCovers({ slew, wakeUpEveryReads });
  }
}
// Each loss of the core gives back what the clock has fallen behind since the last.
for (const lossEveryNs of [50e3, 250e3, 1e6]) {
  assertCovers({ slew: -1 / 12, lossEveryNs, lossNs: lossEveryNs / 11 });
}
assert.strictEqual(Math.max(...sizesOn({ slew: 0, lossEveryNs: 1e6, lossNs: 1e5, wakeUpEveryReads: 500 })), 0);
