// Emits as ClientsTest asks, and is then killed. Usage: scripted.js SCRIPT PREFIX
'use strict';

const assert = require('node:assert');
const { once } = require('node:events');
const { Emitter } = require('slicewatch');

const [script, prefix] = process.argv.slice(2);
const options = { events: ['lend', 'give_back'], bufferBytes: 2 << 20 };
const emitter = new Emitter(prefix, options);
const lend = (book) => emitter.emit('lend', { book: `${prefix}-${book}` });
const giveBack = (book, fine = 0n, after) =>
  emitter.emit('give_back', { book: `${prefix}-${book}`, fine }, { after });

async function main() {
  await emitter.waitUntilWatched(60000);
  if (script === 'mistakes') {
    ['kept', 'returned', 'bad-fine', 'future-tag', 'bad-tag'].forEach(lend);
    giveBack('returned', 0, emitter.tag());
    giveBack('bad-fine', 2 ** 60);
    assert(!giveBack('future-tag', 0, '2100-01-01T00:00:00.5+01:00'));
    giveBack('bad-tag', 0, '0123456789abcdef0000');
    emitter.close();
    lend('kept-after-close');
  } else {
    console.log('watched');
    await once(process.stdin, 'data');
    lend('dropped');
    while (giveBack('filler'));
    assert(!giveBack('dropped'));
  }
  // Node prints warnings in its next tick.
  await new Promise(setImmediate);
  console.log('done');
  process.kill(process.pid, 'SIGKILL');
}

main();
